# W15. A liar had an honest seat removed for one glitch

**State:** fixed. **Found by:** a tester, and the search for what the first fix broke.

## How it showed
One seat of five had one glitch, and a liar voted for its wrong state. It was removed as divergent and ranked last, in 3 of 3 real races. So it was among eight, with two liars. The last release has it too.

A tester then found the first fix short among three, five and seven: liars who only kept back their votes had the seat removed in 8 of 8 simulated races among five. `skidline check` passed that among three.

## Cause
With no believed certificate, a seat repaired only if nobody shared its state. Liars can share it, and can keep a certificate from being made, or from being believed in time.

## Fix
If its state has no quorum and the votes for others are at most one short of one, a seat makes a *rerun* (`simulation/rerun.rs`). It simulates the frames since its last sound snapshot again, on a state that is never shown,
between the usual frames. It repairs only if that comes to another state. Votes can't tell a seat whether the glitch is its own, but its own game can.
It does the same if nearly a quorum has ended the race in another frame.
And it does so if a quorum's marks have gone against its own: liars can keep back their votes, but a removal takes two such comparisons, an interval apart.
With one wrong mark it votes on no later checkpoint until it knows, so one glitch makes no second. A seat with none votes on, so a long rerun doesn't stop its inputs.

The checker now asks for grounds when the only seat with a glitch is removed as divergent, though it and the liars are a quorum.

## Tests
The W15 rows of `crates/lab/tests/bugs/table.rs`, `an_even_split_of_four_that_playing_again_mends_costs_no_result_and_takes_no_sound_seat_back` in `crates/sync/tests/session/obstacles.rs`,
and those on an outvoted peer in `crates/sync/src/node/tests/recover.rs`. `promise_1_one_glitch_and_one_liar_among_three_are_no_ground_for_a_removal` is the checker's. It used to excuse a sound seat's load when half of the members shared another state, and no longer does.

## Cost
In such a dispute a seat simulates each frame twice. A faulty minority can't cause that at a sound seat. A seat with a glitch and no certificate repairs only after its rerun.
With 4 ms of physics a frame at 60 Hz that cost nothing. With 7 ms, or 4.9 ms at 30 Hz, it came so late that this seat was suspended for up to 4 s, in 21 of 24 races with a liar who shared its state. None was removed, and all had a result.
A seat that learns of its glitch only from marks has a second and a half for the rerun and the repair. With the karts' physics that was enough in 8 of 8 simulated races. With 2, 4 or 7 ms a frame it was suspended and came back, in 20 of 20.
No other seat was suspended. A rerun is as long as the time since the last certificate, which liars choose among five or seven, but no frame is simulated more than twice.
`Game` has a new method, `step_aside`, which is `step` unless a game says otherwise. A trace's `rollback` leaves those steps out, since nothing that is shown or settled goes back.

## What failed
The first form took a state for its own rival, so sound seats repaired whenever a certificate was late. Fourteen rows of the table caught it.

The second had the seat load its last certified snapshot at once. In an even split the sound half then went back by about 150 frames. The search met that in three races.

Both looked only at votes on the frame of a seat's latest checkpoint. A glitch can move the last frame, and the seat then saw no rival and never repaired: `glitches-move-the-finish`, which the
search found, had no result in 8 of 20 races. It has one in all 20 now, as it had with the last release.

The rerun at first got only what a refresh had left over. With heavy physics at 30 Hz that took over 3 s, for which the next vote waited. It now gets about two frames for each new one.

A seat at first held back its votes during any rerun. A tester had liars allow no certificate for 30 s and then side with a glitch: a sound seat with 2 ms of physics was suspended for its long rerun, and the race stood still (`long-rerun-of-a-sound-seat`).

To lower the threshold to the votes of the sound seats alone was not tried. Among five or seven the liars are as many, and could have had every sound seat rerun at will.

With heavy physics at 30 Hz, a seat that the quorum needs can still lose an input while it repairs, which `skidline check` flags. A tester saw that in the simulator, and not in three real races. It is `repair-at-30-hz`, a known issue under [R8](R8-steady-seat-put-out.md).

To repair only once a quorum's marks have differed was not tried: in an even split no quorum says anything, so one glitch and one liar among four would leave no result.
