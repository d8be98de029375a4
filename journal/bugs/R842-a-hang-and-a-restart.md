# R842. Among four, a hung game and a short restart leave no result

**State:** open. **Found by:** a tester.

## How it showed
One game hung for good, and 7 s later another player crashed and was back in a second. All four nodes were alive and linked, and all ended `no_quorum`, in 4 of 4 real races. The last release does the same in the simulator.
`skidline check` calls that broken: the hung seat is not removed.

## Cause
Traced in part. The new process is admitted and resumed, and the race then stops where its marks would have to stand for the next checkpoint. So nothing more was settled.
By reading it is [R22](R22-new-process-may-not-halt.md): among four a frame needs three words, the hung node's has stopped, and the new process gives none until it has matched those of all three others.
Why it can't match the hung node's was not traced. That seat never forfeits, since the race has not gone on for a window without it.

## What was done
No fix was tried. To do without that word needs a new argument that [no settled frame is undone](W40-a-restart-undoes-a-settled-frame.md).

## Tests
`a_hung_game_and_a_restart_cost_four_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
