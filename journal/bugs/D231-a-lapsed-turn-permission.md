# D231. After a TURN outage, native seats never use it with each other again

**State:** fixed. **Found by:** a tester.

## How it showed
A TURN server was paused for 75 s between two races, while permissions were due to be renewed. In the next race no old process reached the other home, and nobody had a result.

## Cause
We kept a list of the peers that the server had been asked to let through, and it only grew. The client's word that a permission had failed or run out was thrown away.

## Fix
Such a peer leaves the list, so the next datagram to it asks again (`crates/webrtc/src/native/sockets.rs`). Nor does a peer join the list if the request could not be made.

## Tests
`a_permission_that_an_outage_has_cost_is_asked_for_again` in `sockets/tests.rs`, on a clock of its own.

## Cost
A server that refuses an address is asked again with each of ICE's checks of it, about once a second.
