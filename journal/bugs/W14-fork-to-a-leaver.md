# W14. An equivocation that only a leaver sees doesn't void the race

**State:** fixed, but for [X6](X-no-fix.md). **Found by:** a tester.

## How it showed
A seat left, and 0.4 s later a liar signed it a second input. In 3 of 4 real races the rest finished. `replay` then rejected that true result if it was given the leaver's file, since the seat signed two inputs. So it did
if the victim had restarted, was cut off or was killed. No racer had a wrong frame.

## Cause
A leaver ended before the search for forks had come to its last frames. `replay` blanked a cell on which two files differ.

## Fix
A seat that has left or is removed shows the others its claims that never stood, as one does that loads a snapshot. Where files differ, `replay` tries each file's own side, and plays the one that leads to the
result's digest. It confirms the result, and names the seat. A victim that crashes still takes its half of the proof with it.

## Tests
The W14 row of `crates/lab/tests/bugs/table.rs`. `a_seat_cannot_rewrite_its_own_inputs_with_its_own_key` in `crates/cli/tests/commands/replay.rs`, which demanded the rejection.

## Cost
A leaver's process stays for two beats more for each such claim. `Replayed` has a new field.
