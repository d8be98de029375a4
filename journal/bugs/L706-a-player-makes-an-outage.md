# L706. A player could make a batch fail, which counts as an outage

**State:** fixed. **Found by:** a tester. Its effect on ratings came of the fix for [L701](L701-a-refused-paper-is-no-outage.md).

## How it showed
On PostgreSQL, free keys gave each of ten races of their own three results of 2 MB, and then sent each a fourth. The whole batch got 503, in 2 of 2.
Another race, which had one record and a silent quorum, then rated nobody.

## Cause
A batch was bounded by the number of its filings, as if each took no time. But it read and judged all of a race's papers inside the transaction, for 0.6 s a race here, and PostgreSQL ends one that is idle for 3 s.

## Fix
`counting/ledger/long.rs`. A batch takes 4 MB, the lightest filings first, and the rest go to the next.
A race that has over 256 kB of papers is read under no lock, and judged on a thread of its own. The transaction files that draft if the race's row and the length of its papers are still the same.

A budget alone was not built. One race can hold ten such results, which may be too much by itself, and on SQLite all other work waits for the transaction.

## Tests
`long_results_are_judged_outside_the_transaction` and `long_records_that_come_together_are_all_kept_and_rated` in `crates/league/tests/service/long.rs`. The transaction had 68 to 96% of the first one's time before.

## Cost
One more statement in a batch that has a race with papers. A copy drafts one race at a time, so free keys can keep another race with long papers waiting, as they can [a slow sender](L7-papers-refused-or-dropped.md).
