# R271. If every game loads for 12 s, all leave

**State:** open. **Found by:** a tester.

## How it showed
Every game's thread was busy for the same 12 s in mid-race. All ended `left`, with no result.

## Cause
A node takes a game that is gone for longer than the rejoin window for one that has left, whatever the others do.

## What was done
No fix was tried.

## Tests
`games_that_all_load_for_twelve_seconds_race_on` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
