# D42. A spectator hung up its last link while the introducer was silent

**State:** fixed in part. **Found by:** a tester.

## How it showed
[D40](D40-spectator-hangs-up-its-last-link.md) again, with a server that was paused or cut off, and not killed. A spectator was then paused for 3 s, and was never fed again.

## Cause
D40's fix took it that a peer knows when the introducer has gone. A socket can stay quiet for 45 s.

## Fix
Each end leaves its last two idle links open, and only stops dialling them. One that is silent for 10 s is closed, so a longer pause can still cost a spectator its last link.

## Tests
`a_spectator_can_go_back_to_a_feed_that_it_left_before_the_introducer_died` in `crates/watch/src/webrtc/tests.rs`. No test shows the longer pause.

## Cost
The keep-alives of two more links at most, each 2.5 small datagrams a second.
