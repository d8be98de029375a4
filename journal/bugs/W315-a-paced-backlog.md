# W315. A liar hid a standstill, and the seat that gave up was last

**State:** fixed. **Found by:** a review.

## How it showed
One of three heard only a liar, which kept 26 s of frames from it. Both were paused until the third had given up. The liar then fed it those frames at the clock's pace, and it signed a result with the third last, in 4 of 4.

## Cause
A seat was cleared once its inputs counted two intervals after the frame at which this peer had stood. Old frames did that as well as new ones.

## What was done
While a peer is not racing, that frame moves on with its own for each seat that it doesn't hear itself (`policy/giving_up.rs::known_only_by_old_frames`). Frames in which it races need cells that it signed afterwards, so they are new. Neither takes a clock.
To date the standstill by the others' reports would be to ask the liar.

## What is left
A liar that is a seat's only source can also feed it during the standstill, so that it sees none. That is a liar and a cut among three, who can as well time out a seat that never gave up ([X1](X-no-fix.md)).

## Tests
The W315 row of `crates/lab/tests/bugs/table.rs` failed on 20 seeds of 20, and now on none.

## Cost
After a long standstill, a seat that is out won't time out one that it has not heard since.
