# W15. A liar had an honest seat removed for one glitch

**State:** fixed. **Found by:** a tester.

## How it showed
One seat of five had one glitch, and a liar voted for its wrong state. It was removed as divergent and ranked last, in 3 of 3 real races. So it was among eight, with two liars. The last release has it too.

## Cause
With no believed certificate, a seat repaired only if nobody shared its state. Liars can share it, and can keep a certificate from being made, or from being believed in time.

## Fix
It repairs if its state has no quorum and another is at most a vote short of one, which takes more votes than a minority has. If the same state comes of that, it repairs again only when it stands alone.

## Tests
The W15 rows of `crates/lab/tests/bugs/table.rs`, and `an_even_split_of_four_that_playing_again_mends_costs_no_result` in `crates/sync/tests/session/obstacles.rs`.

## Cost
If the states split evenly, the sound half also goes back to its last certified snapshot once. It can't tell that from a glitch of its own and a liar. Two glitches among four now leave a result.
But it is a rollback of about 150 frames, which the last release did not make, so it is a known issue: `even-split-with-a-liar`. No faulty minority can cause it.
What is left to try is to repair only once a quorum's marks have differed, and then to let the marks stand for the state that was played again.

## What failed
The first form took a state for its own rival, so sound seats repaired whenever a certificate was late. Fourteen rows of the table caught it.
