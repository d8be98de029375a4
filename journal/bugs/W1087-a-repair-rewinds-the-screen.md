# W1087. In a repair, the screen went back by seconds

**State:** fixed. **Found by:** a tester.

## How it showed
After one glitch, a duellist in C with 1 ms of physics was given frames from up to 164 back to draw, for about 40 refreshes, in 3 of 3. The last release does the same. No settled frame or result was wrong.

## Cause
`Simulation::view` gave the head of the timeline, which a load takes back. Only `View::is_new` went by what had been shown. Traces go by that too, so `check` never saw it.
C and C# have no such field, and the window draws whatever it is given.

## Fix
A load that goes back keeps the last picture, and the view gives that until the head has reached it or the race is over (`simulation/timeline.rs::picture`). Every binding draws from that view.

In version 7 a view also has a `correction` and `effects`. The frames behind the still picture are guessed and rolled back like any others, and a game would have shifted what it draws by that.
So a rollback of a frame before the picture's is no correction. Effects of frames that were settled before the load are not told again.

## Tests
`a_repair_takes_the_screen_back_by_at_most_two_frames` in `crates/sync/tests/session/divergence.rs`. It went back by 150. `a_rollback_behind_a_still_picture_is_no_correction` and `a_load_repeats_no_effect_and_leaves_none_open` are in the timeline's tests.

## Cost
One more copy of the state, from such a load on.
