# D1086. A player who crashed, and never got back, can't run its own replay

**State:** open. **Found by:** a tester.

## How it showed
One of three was killed, and came back only after the race. `replay` of its folder exited with 2, and said that it holds no result, in 2 of 2, and in 7 of 55 races with random faults. The last release does the same.
Its inputs are all there, and run beside a rival's folder.

## Cause
`rulings.json` is saved only at an ending, from what that process has heard (`crates/net/src/keeper.rs`). The first process had no ending, and the second heard nothing.

## What was done
Nothing was built. The fix left to try is to save the rulings as they come. That adds writes in mid-race, and a file beside every result.

## Tests
`one_who_stops_as_in_a_crash_leaves_the_rulings_that_its_replay_needs` in `crates/net/tests/leaving.rs` is expected to fail.

## Cost
None.
