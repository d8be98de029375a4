# R38. A seat got one try at a repair at the finish

**State:** fixed. **Found by:** a review.

## How it showed
The physics of two of four went wrong a second before the finish, and came right 4 s after it. Both repaired once, and there was no result, in 4 of 4 simulated races.

## Cause
A seat makes one [rerun](W15-one-glitch-and-a-liar.md) and one repair for each checkpoint (`policy/diagnosis.rs`). If its game is still wrong then, the next checkpoint gives it another try. After the last frame there is none.

## Fix
While its last state stays in dispute, a seat waits 3 s after each try, and then makes another from its last certified state (`policy/diagnosis.rs::pause`). As before, it goes back only if its own game comes to another state.

## Tests
The R38 row of `crates/lab/tests/bugs/table.rs`.

## Cost
A timer. If games differ for good at the finish, every seat simulates the frames since the last certificate again, with pauses of 3 s, until it gives up.
