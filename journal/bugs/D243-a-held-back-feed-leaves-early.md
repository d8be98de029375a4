# D243. A feed that holds back leaves before it has sent the end

**State:** fixed. **Found by:** a tester.

## How it showed
With `--hold-back 90` and eight spectators, all of them exited 1 with no result, in 2 of 2.

## Cause
`watch/src/feeder.rs` stays for 30 s at most, even while its backlog is being acknowledged.

## Fix
A feed stays for a spectator who has a place and lacks something, for as much longer as its backlog can be: a racer by its own hold, and a spectator by the longest hold, since it can't know what was held back above it.
A link that could carry the race live can carry the backlog in that time. To send the result first would have ended the spectator's show early.

## Tests
`a_feed_that_holds_back_stays_until_it_has_sent_the_end` in `crates/watch/tests/watch/results.rs`.

## Cost
A spectator who never acknowledges can keep a racer that holds back for that much longer, and another spectator for 150 s, where it was 30.
