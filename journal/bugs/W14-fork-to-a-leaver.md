# W14. An equivocation that only a leaver sees doesn't void the race

**State:** open. **Found by:** a tester.

## How it showed
A seat left, and 0.4 s later a liar signed it a second input. In 3 of 4 real races the rest finished. `replay` then rejects that true result if it is given the leaver's file, since the seat signed two inputs. So it does
if the victim had restarted, was cut off or was killed. No racer had a wrong frame.

## Cause
A leaver ends before the search for forks has come to its last frames. `replay` blanks a cell on which two files differ.

## What was tried
Nothing yet. A leaver could show its last claims as a seat does that loads a snapshot. `replay` could try each file's own cell, and confirm the result if one leads to its hash.

## Tests
`a_fork_that_only_a_leaver_sees_voids_the_race` in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
