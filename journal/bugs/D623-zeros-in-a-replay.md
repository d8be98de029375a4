# D623. One replay with zeros in it stopped `replay`

**State:** fixed, but for zeros in the first block, which still give status 2. **Found by:** a tester.

## How it showed
The tail of a replay was overwritten with zeros, as a power cut leaves it on some file systems. `replay` exited with 2, beside good files too.

## Cause
Only an early end passed for a torn line.

## Fix
A line that breaks off into zeros is a gap, wherever it is (`replay.rs`). Any other file fills that.

## Tests
`zeros_in_a_replay_are_a_gap_that_another_file_fills` in `crates/lab/tests/saved_replays.rs`.

## Cost
None.
