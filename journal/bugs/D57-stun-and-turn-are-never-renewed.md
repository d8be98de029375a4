# D57. A native seat on WebRTC was removed when its router changed address, or its TURN server restarted

**State:** fixed. **Found by:** a tester.

## How it showed
A guest by the link was behind NAT. Its router was down for half a second and came back with another address, and the guest was removed in 3 races of 8.
When its TURN server was restarted instead, it was removed in 3 of 3.

## Cause
What the servers had said was taken to stay true. STUN was asked only every 15 s, and a relay was asked for once in the life of a process. [D48](D48-a-new-address.md) had been tried with no NAT.

## Fix
While any connection is yet to open, an endpoint asks its servers anew every 2 s, for a relay too. A TURN server that still has the old relay refuses, and that one is kept. A new connection is given only the current addresses.
Requests to a TURN server are repeated twice a second, and not ever more seldom.

## Tests
`one_who_dials_learns_its_routers_new_address_and_offers_the_old_no_more` in `crates/webrtc/src/native/sockets/tests.rs`, and `turn_restarts` in `.ci/browsers`.
The tester's cases were run again: in nine races the guest was back within 3 s of the fault's end. Only coturn was tried.

## Cost
Up to three small requests to each server every 2 s, while a seat is missing or a spectator is being linked.
