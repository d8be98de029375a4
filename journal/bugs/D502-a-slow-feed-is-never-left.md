# D502. A feed at 92% of the pace is never left

**State:** open. **Found by:** a tester.

## How it showed
3 of 3 spectators fell 14 s behind, and had no result, since the honest racer had gone by then.

## Cause
In `spectator/inbox.rs` each frame earns 1.1 frames of time, with no bound on the sum.

## What was done
No fix was tried.

## Tests
`feeds/a-slow-feed-is-never-left.py` in `tools/open-bugs`, expected to fail.

## Cost
None.
