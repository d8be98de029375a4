# D1086. A player who crashed, and never got back, can't run its own replay

**State:** fixed. **Found by:** a tester.

## How it showed
One of three was killed, and came back only after the race. `replay` of its folder exited with 2, and said that it holds no result, in 2 of 2, and in 7 of 55 races with random faults. The last release does the same.
Its inputs are all there, and run beside a rival's folder.

## Cause
`rulings.json` was saved only at an ending, from what that process has heard (`crates/net/src/keeper.rs`). The first process had no ending, and the second heard nothing.

## Fix
The rulings are saved at the start, and with the replay's next lines whenever there are more (`Keeper::handle_replay`). The file is removed once the result is saved, which has them all, so a finished folder is as it was.
A disk that refuses them is not reported and not waited for, since every rival has them too.

## Tests
`one_who_stops_as_in_a_crash_leaves_the_rulings_that_its_replay_needs` in `crates/net/tests/leaving.rs`.

## Cost
One synced file in a calm race, and at most one for each write of the replay in a troubled one.
