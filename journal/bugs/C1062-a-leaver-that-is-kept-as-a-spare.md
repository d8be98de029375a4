# C1062. `check` flagged a leaver that was kept as a spare

**State:** fixed. **Found by:** a review of the gate's real races, in the simulator.

## How it showed
One of the 100 drawn races that the gate runs on real processes (`race-0132.toml` of seed 2) was flagged on 7 seeds of 8: a quitter "was away for 12 s, yet not removed". So that step could pass only by luck.

## Cause
Three of eight quit, and one of them was deaf and was suspended. Just a quorum of five raced to the finish.
Since [R271](R271-all-games-load-at-once.md) such a leaver is then taken back and not timed out ([protocol](../../docs/protocol.md), section 6), and its leave ranks it below all who stayed. It was so ranked in 12 races of 12, wherever its kart crossed the line.
The checker still allowed that only if the rest were *fewer* than a quorum.

## Fix
A leaver that is out in the last frame may see the race out beside just a quorum. That is looser by that one case, and a review has accepted it. It must still rank below all who stayed, and the result must come within 20 s of its leave.

## Tests
The last four cases of `a_leaver_that_is_not_removed_was_needed_to_the_end_and_ranks_below_all_who_stayed` in `crates/lab/src/check/tests.rs`. The first was flagged before, and the other three still are.

## Cost
None.
