# W9. A false position kept a returning rival out, or made every clock jump

**State:** fixed. **Found by:** a review.

## How it showed
One liar of three declared an extra delay of 20 frames. A rival that was paused for a second was then out for 88% of the race. Two of five made every honest clock jump by 4 s, so 17% of the frames were never shown.

## Cause
A suspended seat had no vote on its own clock, so half of the rest could be liars, and any extra delay was believed. The clock's floor counted racers by the roll, and liars by the log.

## Fix
No more than 10 frames are believed. Where liars can be half of the rest, a suspended seat's own clock decides, and creeps toward the earlier half. The floor counts only members.

## Tests
The W9 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
Among three, the returning clock can be early, and the third seat is then put out for a moment ([R8](R8-steady-seat-put-out.md)).
