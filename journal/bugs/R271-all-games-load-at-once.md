# R271. If every game loads for 12 s, all leave

**State:** fixed. **Found by:** a tester.

## How it showed
Every game's thread was busy for the same 12 s in mid-race. All ended `left`, with no result.

## Cause
A node takes a game that is gone for longer than the rejoin window for one that has left, whatever the others do.

## What was done
A busy game gives up its seat only once the race has gone on without it (`policy/ending.rs::has_game_forfeited`). At first that took a whole window of frames. A tester had a game hang for good in a standstill 7 s before the finish, and it kept its place (`a-game-hangs-in-a-standstill`). It now takes 4 s.

## Tests
The R271 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
If too many games hang for good, the race ends with no quorum after a minute, and not as deserted after 13 s.
A tester found that after a load of 12 s that all share, a game that takes 6 s longer is removed. One that hangs in a standstill 3 s before the finish kept its place in 2 races of 4 ([X12](X-no-fix.md)).
