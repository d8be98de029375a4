# D243. A feed that holds back leaves before it has sent the end

**State:** open. **Found by:** a tester.

## How it showed
With `--hold-back 90` and eight spectators, all of them exited 1 with no result, in 2 of 2.

## Cause
`watch/src/feeder.rs` stays for 30 s at most, even while its backlog is being acknowledged.

## What was done
No fix was tried. It could stay while a viewer gains.

## Tests
`online/held-back-feed.py` in `tools/open-bugs`, expected to fail.

## Cost
None.
