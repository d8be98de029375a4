# D22. A spectator that is paused for 3 s gets no feed for 35 s

**State:** fixed. **Found by:** a tester.

## How it showed

A native spectator on WebRTC that was paused for 2 to 4 s often had no feed for about 35 s. If the race ended meanwhile, it had no result.

## Cause

It dialled again from the same socket, while the feed still had its old link. A datagram went to the first connection that accepted its source, so the dead link took the new handshake.

## Fix

Every connection that accepts a datagram is given it. Each ignores what it can't decrypt.

## Tests

`an_end_that_hangs_up_and_dials_again_from_the_same_socket_is_linked_again` in `webrtc/tests/links.rs`.

## Cost

Each datagram is shown to all of an endpoint's connections, and not to half of them on average.
