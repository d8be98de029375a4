# W1087. In a repair, the screen went back by seconds

**State:** fixed. **Found by:** a tester.

## How it showed
After one glitch, a duellist in C with 1 ms of physics was given frames from up to 164 back to draw, for about 40 refreshes, in 3 of 3. The last release does the same. No settled frame or result was wrong.

## Cause
`Simulation::view` gave the head of the timeline, which a load takes back. Only `View::is_new` went by what had been shown. Traces go by that too, so `check` never saw it.
C and C# have no such field, and the window draws whatever it is given.

## Fix
A load that goes back keeps the last picture, and the view gives that until the head has reached it or the race is over (`simulation/timeline.rs::picture`). Every binding draws from that view.

## Tests
`a_repair_takes_the_screen_back_by_at_most_two_frames` in `crates/sync/tests/session/divergence.rs`. It went back by 150.

## Cost
One more copy of the state, from such a load on.
