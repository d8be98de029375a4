# D242. A leaver's replay did not run

**State:** fixed. **Found by:** a tester.

## How it showed
`replay` of its folder exited with 2: "holds no result".

## Cause
The rulings were saved only for a player who ended as removed.

## Fix
They are saved for every ending with no result, once there are any.

## Tests
`a_leavers_replay_runs_but_hides_no_bad_file_beside_it` in `crates/cli/tests/commands/papers.rs`.

## Cost
One more synced file as a player leaves or gives up.
