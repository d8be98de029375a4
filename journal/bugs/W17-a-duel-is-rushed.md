# W17. One of two ran the race at 13 times its speed, and won

**State:** fixed. **Found by:** a tester.

## How it showed
A duellist signed 50 s ahead. Its rival's race was over in 1.3 s, with 92% of the frames never shown. It came last, and the result verified: 3 of 3 real races. After the last frame the same took the rival from 11 MB to 2 GB. A race that had shrunk to two was no better.

## Cause
The clock follows more of the others than can be liars, and among two that was taken to be none. But a liar of two was only ever meant to be able to deny a result.

## Fix
Among two, a clock jumps only back, and no cell of the rival's draws it on. The slower one sets the pace. A rival can still slew it by 2.4%.
The tester then had a rival send in bursts, so that the other signed 55 frames at a time unseen. No input is dropped in a duel, so its clock now runs only 3 frames into a stall, which is one more than the screen can guess. That rival had it skip 69% of its frames, and now has it skip under 1%, with bursts of 10 to 55 frames, on a display or without.
The clock makes up for an input delay or a rollback below the default, so with those a few frames of each stall are still skipped: 19% of all, with an input delay of 2 and bursts of 20 frames.

## Tests
The W17 rows of `crates/lab/tests/bugs/table.rs`. The honest seat skipped 93% and 88% of its frames in the first two, and now none.
`a_far_duel_keeps_its_pace` and `a_rival_makes_no_screen_skip_with_a_short_input_delay` in `known_issues.rs` are expected to fail.

## Cost
A duel no longer makes up for a pause or an outage. With a pause of 2 s in 20, its pace is 54.8 frames a second and not 58.6, it stalls as much, and it skips 0.4% and not 6.8%. If two duellists' clocks differ by 3%, the faster one now stalls 10% of the time, and at 10% it stalls 21%, whichever is wrong. Before, the slower one was dragged along, and skipped. At 1% nothing shows. Those figures are from when the clock ran 8 frames into a stall.

With 3, a far duel runs slow. At 133 ms one way it keeps 60 frames a second, but 55 with 30 ms of jitter and 5% loss on top. It makes 57 at 150 ms and 48 at 180. With 8 all of those made 60, or nearly.

## What failed
With the clock still running 60 frames into a stall, a tester gave the rival of a slow clock a second of lag, and 53% stall. With 16 frames the stall was the same, since no cushion is so long.
With 8 frames the rival could still have 18% skipped, and with 4 it was 6%. With 2, an honest duel at 133 ms stalled 6% of the time.
Running on as far as the screen's cushion would have spared far duels, but left 13%: bursts make the cushion grow, and in a long stall the screen catches up with the clock all the same. Going by the rival's distance is no use, since it can feign any.
