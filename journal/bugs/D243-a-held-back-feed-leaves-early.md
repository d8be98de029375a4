# D243. A feed that holds back leaves before it has sent the end

**State:** open. **Found by:** a tester.

## How it showed
With `--hold-back 90` and eight spectators, all of them exited 1 with no result, in 2 of 2.

## Cause
`watch/src/feeder.rs` stays for 30 s at most, even while its backlog is being acknowledged.

## What was done
No fix was tried. It could stay while a viewer gains.

## Tests
`a_feed_that_holds_back_stays_until_it_has_sent_the_end` in `crates/watch/tests/watch/known_issues.rs` is expected to fail.

## Cost
None.
