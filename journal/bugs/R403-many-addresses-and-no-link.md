# R403. Native seats with about ten addresses each never get a WebRTC link

**State:** fixed. **Found by:** a tester.

## How it showed
Two homes had STUN and TURN, and each machine had ten more networks, as containers make. The guest missed the start, and was ranked last. Ten IPv6 addresses did the same, and so did 24 on one machine alone.

## Cause
Every address was offered. `str0m` keeps 100 pairs of candidates and drops the worst first, which are those by STUN and TURN. Our own limits on candidates and servers were filled the same way.

## Fix
An endpoint uses three addresses of each version of IP. First come the one that reached the introducer and the one of the default route, and last those that end in `.1`, as a bridge's does (`crates/webrtc/src/native/sockets.rs`).

## Tests
`many_addresses` in `.ci/browsers`, and `a_vpn_that_comes_up_after_many_bridges_is_offered` in `sockets/tests.rs`.

## Cost
Two machines that share only a fourth network no longer meet on it, unless the introducer is there.

## What failed
The first fix took three, in the system's order. A tester's two idle bridges then kept a VPN out.
The second took six, and another tester had no link by TURN with five bridges on each side, in 6 of 6. Why was not traced.
