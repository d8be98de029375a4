# W620. A quitter that was resumed for the last frame won

**State:** fixed. **Found by:** a tester.

## How it showed
One of four quit while it was out, and its kart coasted over the line first. Another paused just before the end, so the log resumed the quitter. In 10 of 10 real races in which that was for the very last frame, the quitter won, and `verify` and `replay` agreed.

## Cause
The frame in which a seat *says* that its player has left was taken for the frame in which the player went. `left` was one past the last frame, and only the comparison with the crossing looked further back.
That look back had the same gap: it knew only a return whose very first input said so, and not one whose first input was dropped.

## Fix
The roll keeps `idle_since`: when the seat was put out, until an input of a player who is still there has counted. A leaver went at the earlier of that and `left`, for the ranking and for a finisher's record alike (`protocol/result.rs::left_from`).
A player who crossed the line while out, and only then left, says so once an input of its has counted again. Replays of version 5 keep the old rule.

One frame was still open: a seat that the last frame's own step readmitted had no part in it, yet was not suspended, so the finish did not wait for it. It now does (`protocol/roll.rs::out_since`).
One whose first inputs are all dropped up to the last frame keeps its place, as does one that quits or dies in the last half second.

## Tests
`a_quitter_that_is_resumed_is_last_whenever_its_first_input_counts` in `crates/protocol/src/protocol/result/tests.rs`, and the W620 row of `crates/lab/tests/bugs/table.rs`.
The model's `back_to_leave` has a quitter readmitted or resumed in each frame round the last, among 3 to 12, with a mutant for each of the two rules.

## Cost
A byte or three for each seat in a snapshot.
