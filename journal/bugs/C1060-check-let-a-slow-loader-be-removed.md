# C1060. `check` let a slow loader be removed

**State:** fixed. **Found by:** a review.

## How it showed
It passed a race in which all games loaded for 12 s and all left, and one in which the slowest was removed 4 s after the rest were back, at the finish. Both are [R271](R271-all-games-load-at-once.md).

## Cause
Any hitch of over a window was a ground for leaving and for a time-out, by the wall clock. The promise is a window in which the race goes on, or waits at the finish.

## Fix
`crates/lab/src/check/hangs.rs` counts from the frame that the game had settled to the newest input that anyone had signed when the seat was lost. Inputs are signed through the wait at the finish too, so one count covers both.
It must be a window, less a second. In 50 simulated losses of a seat it was a window and 0.2 s at the least, and mostly 3 s more, since nodes sign that far beyond their games.

It is not demanded beside a liar, or of a seat with another fault. A time-out is held to it only on a wired line, in a race with no other faults than hitches: anything else can keep a seat from being heard.

## Tests
Three in `check/tests/hangs.rs`. Every promise held in each of them before. The traces that 5b4cea25 leaves of `all-games-load-for-twelve-seconds` and `one-game-loads-for-longer` are flagged now.

## Cost
None in a race.
