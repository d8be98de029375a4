# C1061. `check` flagged a winner who quit while it was cut off

**State:** fixed. **Found by:** the wide search.

## How it showed
A seat's uplink was cut for 3.5 s, and it was suspended. Its kart coasted over the line first, and its player quit just after. It was heard again, and kept its place.
`check` said that it "was away for 12 s, yet not removed".

## Cause
The library was right: such a seat has a place to lose ([protocol](../../docs/protocol.md), section 11). With the quit 60 ms sooner it is removed.
The checker took a leaver for silent for good, unless it quit after the *last* frame.

## Fix
It goes by the frame in which the replays say that this kart crossed the line. That is looser, but only for a seat that quit after it and before its other faults had ended, and only from when they had.
At first a fault that had healed long before was enough, as a review found.

## Tests
`a_seat_that_is_cut_off_may_quit_once_it_has_crossed_the_line` in `crates/lab/src/check/tests.rs`. A quit one frame sooner is still flagged, and so are a cut that outlasts the window and one that was long over.

## Cost
None.
