# L706. A player can make a batch fail, which counts as an outage

**State:** open. **Found by:** a tester. Its effect on ratings came of the fix for [L701](L701-a-refused-paper-is-no-outage.md).

## How it showed
On PostgreSQL, free keys gave each of ten races of their own three results of 2 MB, and then sent each a fourth. The whole batch got 503, in 2 of 2.
Another race, which had one record and a silent quorum, then rated nobody.

## Cause
`has_news` in `counting/ledger.rs` reads and judges all of a race's results inside the transaction, for 0.6 s each. PostgreSQL ends one that is idle for 3 s.

## What was done
No fix was built. A batch could have a budget of time and of bytes, and answer the rest as busy. L701's fix stays, since that bug gave a wrong rating, and this one gives none.

## Tests
None yet.

## Cost
None.
