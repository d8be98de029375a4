# R38. A seat gets one try at a repair at the finish

**State:** open. **Found by:** a review.

## How it showed
The physics of two of four went wrong a second before the finish, and came right 4 s after it. Both repaired once, and there was no result, in 4 of 4 simulated races.

## Cause
A seat makes one [rerun](W15-one-glitch-and-a-liar.md) and one repair for each checkpoint (`policy/diagnosis.rs`). If its game is still wrong then, the next checkpoint gives it another try. After the last frame there is none.

## What was tried
Nothing yet. Trying again needs a timer, or every seat of a race whose games differ for good would simulate without a pause until it gives up.

## Tests
`games_that_come_right_after_the_finish_give_a_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
