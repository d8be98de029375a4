# R25. Seats that restarted one at a time stopped the race for good

**State:** fixed. **Found by:** a tester.

## How it showed
Three of five restarted, or two of three, each admitted before the next. All were then alive and linked, and nobody had a result: 14 of 40 real races, and 10 of 10 simulated ones. The last release had one.

## Cause
It came of a fix for [W4](W4-settled-frames-undone.md). A new process halts only once a quorum has told it how far the race had come, and only processes that had raced counted. In a standstill no new one ever races.

## Fix
A report says whether its sender is past its own last life's word, and those that are count. If every member has answered, all count.

## Tests
The R25 row of `crates/lab/tests/bugs/table.rs`, and the two tests of covering in `crates/sync/src/node/tests/halting.rs`.

## Cost
A bit in some reports. If all have answered, a frame that only a dead process had settled can be undone, where a liar helps or the race is of three.
