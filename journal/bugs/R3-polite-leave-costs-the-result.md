# R3. A polite leave cost the result

**State:** fixed in part. **Found by:** a review, the search and a tester.

## How it showed
Three left while a window ran at the finish, and another crashed. With a window of 20 s, a leaver went before it closed. A duellist left while its rival was paused for 22 s. Leavers went while hung games were still members.

## Cause
The roll removed leavers after the last frame, which the log never records. And a leaver went after 19 s, needed or not, though the rest wait a minute for a quorum.

## Fix
No leave is signed after the last frame. A leaver that the rest can't spare waits as long as they do, and 79 s at most. Since it stays, a hung game's window can run meanwhile, and the rule by which that game went early is deleted.

A hung game's node signs on for up to 3.5 s, and the roll let leavers go by those inputs. The node now reports after 0.4 s that its game does not answer, and [no leaver counts on it](../when-a-leaver-may-go.md).

Two cases are open. One is the cost of [W20](W20-quit-while-out.md)'s fix: among three, one quits while it is out, and another dies at the finish. The finish needs the record of that removal first, and the two that it leaves are no quorum. Only one ruling for both would mend it, which was not tried.

The other has no fix. One of eight leaves, and three liars stop helping just afterwards. It had counted on them and goes, and four are no quorum: 3 of 3 real races of `three-liars-and-a-leaver`.
It could stay for longer, but the liars would then wait until its leave is recorded, and four of seven are no quorum either ([X2](X-no-fix.md)).

## Tests
The R3 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has the older ones' counts before and after. `a_leaver_waits_for_a_quorum_to_come_back_but_not_for_ever` in `crates/lab/tests/faults/leaving.rs`. The open cases are in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
Leaving a race that has no quorum takes a minute, and not 20 s, also if the cause is the leaver's own line. At most it takes 80 s, and as much more as the window is over 10 s. So P28 and P70 no longer hold as written. A second Ctrl-C still ends it at once.

## What failed
A leaver can't tell a dead rival from a paused one, so no rule keeps both the 20 s and the result.

## A leaver counted new processes as spare
A leaver goes after 2 s if more than a quorum of others race. It counted new processes that had yet to pass their last life's word. Those give no word, and may need the leaver's to get there.
With three such among eight, no frame became final again, and seven players had no result (`a-leaver-beside-three-new-processes`). It now leaves out those who report `is_partial`: 11 races of 60 had no result before, and none after.
