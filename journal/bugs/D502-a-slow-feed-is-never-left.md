# D502. A feed at 92% of the pace is never left

**State:** fixed. **Found by:** a tester.

## How it showed
3 of 3 spectators fell 14 s behind, and had no result, since the honest racer had gone by then.

## Cause
In `spectator/inbox.rs` each frame earns 1.1 frames of time, with no bound on the sum.

## Fix
A frame earns as long as it lasts, and no more.

## Tests
`a_feed_that_is_a_little_slow_is_left_once_it_is_far_behind` in `crates/watch/tests/watch/lies.rs`.

## Cost
An honest feed is left too, each time that its race has lost 5 s for good. The spectator goes on from the same frame.
