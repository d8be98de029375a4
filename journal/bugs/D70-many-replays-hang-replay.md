# D70. A rival's many files could make `replay` hang

**State:** fixed. **Found by:** a tester.

## How it showed
Once the files have two inputs of one seat, the time grew with the square of their number. 100 copies of the file of the cheater took 2.5 s, and 400 took 35 s. Those now take 0.3 s.

## Cause
For each file, a side of the fork was made from a copy of the whole race and a pass over all files.

## Fix
The sides share the race, and each holds only where its own file differs. A side that two files have is played once (`replay/merged.rs::sides`).

## Tests
`many_files_make_no_more_sides_than_there_are_and_no_copy_of_the_race` in `crates/sync/src/replay/merged/tests.rs`. It was seen to fail with each file's sides played again.

## Cost
None. Each file with a side of its own still costs one pass over the race's inputs.
