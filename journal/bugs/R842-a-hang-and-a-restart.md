# R842. Among four, a hung game and a short restart leave no result

**State:** open. **Found by:** a tester.

## How it showed
One game hung for good, and 7 s later another player crashed and was back in a second. All four nodes were alive and linked, and all ended `no_quorum`, in 4 of 4 real races. The last release does the same in the simulator.
`skidline check` calls that broken: the hung seat is not removed.

Another tester saw the like among three, in 5 of 5: a game hung 7 s before the finish, and another seat restarted 3 s after it. The last release had its result by then, with the hung game in its place.
Since the fix for [R271](R271-all-games-load-at-once.md) the result waits 10 s for that game. That race was not traced, and the fix stays: no result is better than a wrong one.
With that timing it now has a result, in which the hung game mostly keeps its place (R271). In the simulator a restart a second sooner, or a later hang, still leaves none.

## Cause
Traced in part. The new process is admitted and resumed, and the race then stops where its marks would have to stand for the next checkpoint. So nothing more was settled.
By reading it is [R22](R22-new-process-may-not-halt.md): among four a frame needs three words, the hung node's has stopped, and the new process gives none until it has matched those of all three others.
Why it can't match the hung node's was not traced. That seat never forfeits, since the race has not gone on for a window without it.

## What was done
No fix was tried. To do without that word needs a new argument that [no settled frame is undone](W40-a-restart-undoes-a-settled-frame.md).

## Tests
`a_hung_game_and_a_restart_cost_four_no_result` and `a_hung_game_and_a_restart_after_the_finish_cost_three_no_result` in `crates/lab/tests/bugs/known_issues.rs` are expected to fail.

## Cost
None.
