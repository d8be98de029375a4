# W10. An honest seat was timed out while it was heard

**State:** fixed in part. **Found by:** the search, and a review.

## How it showed
A seat whose only link was to a suspended one was removed after 3.5 s away. Another was away twice for 7 s, and back between, in a standstill. Still open: one that restarts with its only relay, and is back 50 ms inside its window.

## Cause
The first went by an old roll, so its `Presence` seemed stale. For the second, no mark is signed while the clock stands, so nobody said that it was back. In the third, a process that is not admitted can't sign a `Presence`, and a relay can't vouch for it.

## Fix
With no racer heard, a peer goes by the members' reports. A seat that was heard while the clock stood is not `unheard` in the next 60 frames. Nothing was tried for the third.

## Tests
The W10 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. The third is in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
None was seen.
