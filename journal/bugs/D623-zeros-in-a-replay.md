# D623. One replay with zeros in it stopped `replay`

**State:** fixed. **Found by:** a tester.

## How it showed
The tail of a replay was overwritten with zeros, as a power cut leaves it on some file systems. `replay` exited with 2, beside good files too.

## Cause
Only an early end passed for a torn line.

## Fix
A line that breaks off into zeros is a gap, wherever it is (`replay.rs`). Any other file fills that.
If the zeros have taken the header, nothing says which version the file is of. Its claims are then read both ways, and the result chooses. They are checked as any are.

## Tests
`zeros_in_a_replay_are_a_gap_that_another_file_fills` and `a_replay_that_has_lost_its_header_to_zeros_still_fills_a_gap` in `crates/lab/tests/saved_replays.rs`.

## Cost
None.
