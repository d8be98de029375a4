# C903. A trace that a power cut had emptied was taken for a broken promise

**State:** fixed. **Found by:** a tester.

## How it showed
A host of a fleet was killed, its trace was emptied, and it rejoined. `fleet gather` exited 1 with "settled an input that seat 0 did not sign", in 3 of 3.

## Cause
The checker allowed for a missing trace, and for the last lines of a process, but not for all lines of the first.

## Fix
If the first real process in a trace loaded a snapshot before it signed, the frames before it are only compared among the others, as those of a missing trace are.
Simulated races lose no lines, and are held to their traces as before.

Zeros in the middle of a trace are still a bad file: exit 2, with the line's number. Without that file the rest is checked.

## Tests
`promise_3_a_power_cut_may_take_all_lines_of_a_real_process` in `crates/lab/src/check/tests.rs`.

## Cost
Such a seat's early inputs are not compared with what it signed, unless the replays have them.
