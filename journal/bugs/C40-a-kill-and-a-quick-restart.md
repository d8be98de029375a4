# C40. The checker blamed a quick restart for the lines that a kill had taken

**State:** fixed. **Found by:** a tester.

## How it showed
On a loaded machine, `a_host_that_crashes_is_run_again_and_every_race_is_gathered` failed in 3 of 13 runs, with
"settled an input that seat 3 did not sign" or "its input counted before its readmission".
Taking the last dozen `input` lines of the killed process out of a sound record gave the first of these too.

## Cause
A killed process may lose its last lines, and the checker allowed for that only up to the first frame that the next process signed.
But one that is back at once signs from frame 0, though none of that counts. Its inputs were then taken for the ones that had counted.

## Fix
A killed process's unwritten frames reach as far as anyone had signed when the next one started, plus the most extra delay,
and end where the seat was put out. In those, the other seats must still agree on its input.

## Tests
`promise_3_so_it_may_though_the_next_process_signs_the_same_frames` in `crates/lab/src/check/tests.rs`.
`promise_3_no_input_beyond_the_reach_of_a_killed_process_counts_before_a_readmission` holds the allowance to its last frame.

## Cost
In those few frames, the checker can't tell which of the two processes an input came from.
