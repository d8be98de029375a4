# W17. One of two ran the race at 13 times its speed, and won

**State:** fixed. **Found by:** a tester.

## How it showed
A duellist signed 50 s ahead. Its rival's race was over in 1.3 s, with 92% of the frames never shown. It came last, and the result verified: 3 of 3 real races. After the last frame the same took the rival from 11 MB to 2 GB. A race that had shrunk to two was no better.

## Cause
The clock follows more of the others than can be liars, and among two that was taken to be none. But a liar of two was only ever meant to be able to deny a result.

## Fix
Among two, a clock jumps only back, and no cell of the rival's draws it on. The slower one sets the pace. A rival can still slew it by 2.4%.

## Tests
The W17 rows of `crates/lab/tests/bugs/table.rs`. The honest seat skipped 93% and 88% of its frames, and now none.

## Cost
After a pause in a duel, the one who waited goes back by up to a second, where the other used to jump forward. With a pause of 2 s in a race of 20 s, it stalls 12.8% and not 9.2%. A duellist whose own clock runs 30% fast now stalls half of the time, and its rival doesn't.
