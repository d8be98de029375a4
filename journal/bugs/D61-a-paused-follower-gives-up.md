# D61. A spectator that waited for a race, and was paused for a minute, gave up as it woke

**State:** fixed. **Found by:** a tester.

## How it showed
After a pause of 70 s, 13 of 20 who had come by a `follow` link said that the server can't be reached.

## Cause
[D50](D50-a-paused-spectator-gives-up.md) again, in the `Usher`. The introducer had hung up meanwhile, and the pause counted as time without it.

## Fix
Of a gap between two polls, only 2 s count.

## Tests
`a_followers_own_pause_does_not_count` in `crates/watch/src/webrtc/tests.rs`. In the tester's case, none of ten gave up.

## Cost
A follower that is seldom run, as in a hidden tab, takes longer to give up.
