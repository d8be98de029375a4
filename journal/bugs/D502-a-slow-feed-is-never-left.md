# D502. A feed at 92% of the pace is never left

**State:** open. **Found by:** a tester.

## How it showed
3 of 3 spectators fell 14 s behind, and had no result, since the honest racer had gone by then.

## Cause
In `spectator/inbox.rs` each frame earns 1.1 frames of time, with no bound on the sum.

## What was done
No fix was tried.

## Tests
`a_feed_that_is_a_little_slow_is_left_once_it_is_far_behind` in `crates/watch/tests/watch/lies.rs` is expected to fail.

## Cost
None.
