# C903. A trace that a power cut had emptied was taken for a broken promise

**State:** fixed for a check with no scenario. **Found by:** a tester.

## How it showed
A host of a fleet was killed, its trace was emptied, and it rejoined. `fleet gather` exited 1 with "settled an input that seat 0 did not sign", in 3 of 3.

## Cause
The checker allowed for a missing trace, and for the last lines of a process, but not for all lines of the first.

## Fix
If the first real process in a trace loaded a snapshot before it signed, the frames before it are only compared among the others, as those of a missing trace are.
Simulated races lose no lines, and are held to their traces as before.

A review found that this also excused a latecomer that never had a forerunner. So if there is a scenario, it must now have a `kill` of that seat. With none, the two can't be told apart.

Zeros in the middle of a trace are still a bad file: exit 2, with the line's number. Without that file the rest is checked.

## What is left
With a scenario, the other clauses still take such a process for its seat's first. If the kill came over 12 s into the race, they flag it as away and not removed, and for loading while healthy.
To mend that, the kill would have to stand in for the lost lines wherever the checker asks who was running. That was not tried. `a_lost_trace_breaks_no_promise_beside_a_scenario` in `check/tests/known.rs` is expected to fail.

## Tests
`promise_3_a_power_cut_may_take_all_lines_of_a_real_process` and `promise_3_a_latecomer_has_no_forerunner_to_have_signed_for_it` in `crates/lab/src/check/tests.rs`.

## Cost
Such a seat's early inputs are not compared with what it signed, unless the replays have them.
