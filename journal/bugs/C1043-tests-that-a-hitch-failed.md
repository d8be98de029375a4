# C1043. Four tests that a hitch could fail

**State:** fixed. **Found by:** the gate's tests, run again and again on a busy machine, and with pauses of 0.1 to 0.7 s.

## How it showed
`a_glitch_leaves_both_states_for_comparing` failed in 1 of 30 runs. With pauses, so did the proxy of `by_hand.rs`, the second launch of `crates/c/tests/programs.rs`, and `odd_peer`.

## Cause
The first took the frame of the seat's load for that of the wrong state. But if the certificate is slow, the seat has run again from the start meanwhile, and loads that. Both states were saved all the same.

The other three read a socket that has a timeout. Linux ends such a read when its process is stopped and continued, and they took that for silence.

## Fix
The first finds the first checkpoint at which the seat's state differs, and demands both states of that frame, and a load of that frame or an earlier one. The others read on.

## What is left
Of 31 such races that had failed on cores with far too much to do, 29 pass now. In two the seat had fallen so far behind that it loaded the last frame.
`killed_paused_and_cut_off_seats_come_back` also failed once in 30 on such cores, and is unchanged. Its last seat is back with over 3.3 s to spare in 150 simulated races and 6 real ones.

## Tests
Those four.

## Cost
None.
