# W17. One of two ran the race at 13 times its speed, and won

**State:** fixed in part. **Found by:** a tester.

## How it showed
A duellist signed 50 s ahead. Its rival's race was over in 1.3 s, with 92% of the frames never shown. It came last, and the result verified: 3 of 3 real races. After the last frame the same took the rival from 11 MB to 2 GB. A race that had shrunk to two was no better.

## Cause
The clock follows more of the others than can be liars, and among two that was taken to be none. But a liar of two was only ever meant to be able to deny a result.

## Fix
Among two, a clock jumps only back, and no cell of the rival's draws it on. The slower one sets the pace. A rival can still slew it by 2.4%.
The tester then had a rival send in bursts, so that the other signed 55 frames at a time unseen. No input is dropped in a duel, so its clock now runs only 8 frames into a stall. That rival can still have it skip 18% of its frames, where it was 69%, eight at a time.

## Tests
The W17 rows of `crates/lab/tests/bugs/table.rs`. The honest seat skipped 93% and 88% of its frames in the first two, and now none. `a_rival_in_a_duel_can_force_no_skipped_frames` in `known_issues.rs` there is expected to fail.

## Cost
A duel no longer makes up for a pause or an outage. With a pause of 2 s in 20, its pace is 54.8 frames a second and not 58.6, it stalls as much, and it skips 0.4% and not 6.8%. If two duellists' clocks differ by 3%, the faster one now stalls 10% of the time, and at 10% it stalls 21%, whichever is wrong. Before, the slower one was dragged along, and skipped. At 1% nothing shows. A duel at over 200 ms one way runs slow: 54 frames a second at 220 ms, and 42 at 300.

## What failed
With the clock still running 60 frames into a stall, a tester gave the rival of a slow clock a second of lag, and 53% stall. With 16 frames the stall was the same, since no cushion is so long.
