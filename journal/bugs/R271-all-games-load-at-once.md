# R271. If every game loads for 12 s, all leave

**State:** fixed. **Found by:** a tester.

## How it showed
Every game's thread was busy for the same 12 s in mid-race. All ended `left`, with no result.

## Cause
A node takes a game that is gone for longer than the rejoin window for one that has left, whatever the others do.

## What was done
A busy game gives up its seat only once the race has run for a window without it (`policy/ending.rs::has_game_forfeited`). So it fares as a paused process does.

## Tests
The R271 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
If too many games hang for good, the race ends with no quorum after a minute, and not as deserted after 13 s.
