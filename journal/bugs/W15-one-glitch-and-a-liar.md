# W15. A liar had an honest seat removed for one glitch

**State:** fixed. **Found by:** a tester, and the search for what the first fix broke.

## How it showed
One seat of five had one glitch, and a liar voted for its wrong state. It was removed as divergent and ranked last, in 3 of 3 real races. So it was among eight, with two liars. The last release has it too.

## Cause
With no believed certificate, a seat repaired only if nobody shared its state. Liars can share it, and can keep a certificate from being made, or from being believed in time.

## Fix
If its state has no quorum and another is at most a vote short of one, a seat makes a *rerun* (`simulation/rerun.rs`). It simulates the frames since its last sound snapshot again, on a state that is never shown,
between the usual frames. It repairs only if that comes to another state. Votes can't tell a seat whether the glitch is its own, but its own game can.
It does the same if nearly a quorum has ended the race in another frame.
Until it knows, it votes on no later checkpoint, so one glitch makes one wrong mark.

## Tests
The W15 rows of `crates/lab/tests/bugs/table.rs`, `an_even_split_of_four_that_playing_again_mends_costs_no_result_and_takes_no_sound_seat_back` in `crates/sync/tests/session/obstacles.rs`,
and those on an outvoted peer in `crates/sync/src/node/tests/recover.rs`. The checker used to excuse a sound seat's load when half of the members shared another state, and no longer does.

## Cost
In such a dispute a seat simulates each frame twice. A faulty minority can't cause that at a sound seat. A seat with a glitch and no certificate repairs only after its rerun.
With 4 ms of physics a frame at 60 Hz that cost nothing. With 7 ms, or 4.9 ms at 30 Hz, it came so late that this seat was suspended for up to 4 s, in 21 of 24 races with a liar who shared its state. None was removed, and all had a result.
`Game` has a new method, `step_aside`, which is `step` unless a game says otherwise. A trace's `rollback` leaves those steps out, since nothing that is shown or settled goes back.

## What failed
The first form took a state for its own rival, so sound seats repaired whenever a certificate was late. Fourteen rows of the table caught it.

The second had the seat load its last certified snapshot at once. In an even split the sound half then went back by about 150 frames. The search met that in three races.

Both looked only at votes on the frame of a seat's latest checkpoint. A glitch can move the last frame, and the seat then saw no rival and never repaired: `glitches-move-the-finish`, which the
search found, had no result in 8 of 20 races. It has one in all 20 now, as it had with the last release.

The rerun at first got only what a refresh had left over. With heavy physics at 30 Hz that took over 3 s, for which the next vote waited. It now gets about two frames for each new one.

To repair only once a quorum's marks have differed was not tried: in an even split no quorum says anything, so one glitch and one liar among four would leave no result.
