# W421. A seat that was out at the finish, and dead before it, kept its place

**State:** fixed. **Found by:** a tester.

## How it showed
A seat's uplink healed 0.3 s before the last frame, and it was killed 0.1 s before. It was not removed, and its idle kart beat players who stayed, in 19 of 48 aimed races.

## Cause
The roll readmitted it just after the last frame, and counted cells that it had signed ahead. That closed its window. [W26](W26-quit-while-out-in-a-freeze.md) had allowed for such cells only in the others' marks.

## What was done
The window of a seat that is back stays open for the same 140 frames, unless it has left. If the roll times it out, the log removes it from its first suspension (`policy/proposals.rs::late_removals`), as it does one that comes back to leave.
The roll is as it was, and so is what a verifier or a replay accepts.

## Tests
`a_seat_that_is_back_just_after_the_finish_by_cells_that_it_signed_ahead_must_still_be_heard`.

## Cost
None if the seat votes on the last frame. If it is there and can't, the result comes up to 2.3 s later.
A seat that comes back after the finish, lives for up to 1.3 s and dies before it can vote is now last too. A tester saw that in 10 of 886 aimed simulated races, and no result lost.
