# W20. A player who quit while it was out kept its place, and could win

**State:** fixed. **Found by:** a tester, and the search.

## How it showed
A seat quit in an outage, and another was paused for a second at the finish. The quitter was not removed in 16 of 16 real races, beat a player who stayed in 7, and won one.

## Cause
A suspended leaver goes by being called unheard. That stopped whenever the rest needed it, and after the last frame one such moment closed its window. It also came back if its coasting kart crossed the line ([W16](W16-crossed-while-out-and-left.md)).

## Fix
It is called unheard whether it is needed or not: it stays and votes, and the log resumes it if frames stand still. If that is after the last frame, its first input says that it has left, and the log removes it before the end (`policy/proposals.rs::late_removals`). Only a crossing from before the quit is a place to lose.

## Tests
The W20 rows of `crates/lab/tests/bugs/table.rs`. The first two kept the quitter on 8 seeds of 8, and now on none of 20.

## Cost
Among three, if one of the other two dies at the finish, the leaver's removal leaves no quorum. So does any leave that comes sooner. Before, there was a result, with the quitter in a place that it had not earned.
The README lists that under [R3](R3-polite-leave-costs-the-result.md), and `a_quit_while_out_and_a_death_at_the_finish_cost_three_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## What failed
At first the log resumed no such leaver. The tester then lost the result to one crash at the line, in 8 of 8 real races.

Another tester then kept the quitter's place in two ways. A seat that restarted at the finish had no roll yet, and called the leaver heard: it now goes by the log. And a pause had the log resume the leaver just before the last frame, after its kart
had coasted over the line. A seat whose first input after a return says that it has left now counts as gone from its suspension (`protocol/result.rs::left_from`). That changes the ranking rule within version 4.
So a result that was signed before this fix, with such a quitter in its place, still verifies, but `replay` no longer confirms it. Peers from before and after can't agree on such a finish.

The search then found a third way. A leaver that is cut off doesn't know that it is suspended, and went on signing its presence. One link that came back within a second of the last frame passed that on, and the rest called it heard.
A leaver's presence now names no recent frame, so it carries its word and is no sign of life. `quits-while-out-and-is-heard-through-one` kept the quitter on 20 seeds of 20, and now on none.
The wire is unchanged. An active leaver that is heard only through another seat is now called unheard while the race stands still.
