# W211. Beside `rulings.json`, `replay` exited with 0 for damaged files

**State:** fixed. **Found by:** a tester.

## How it showed
So it did for a result that was cut short or of a later version, and for a roster of another version.

## Cause
Any error in reading the result was taken for no result, and the rulings were not held to the roster's version.

## Fix
It goes by the rulings only if there is no result file, and checks the version.

## Tests
`a_leavers_replay_runs_but_hides_no_bad_file_beside_it` in `crates/cli/tests/commands/papers.rs`.

## Cost
None known.
