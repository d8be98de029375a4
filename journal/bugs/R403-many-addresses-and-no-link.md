# R403. Native seats with about ten addresses each never get a WebRTC link

**State:** fixed. **Found by:** a tester.

## How it showed
Two homes had STUN and TURN, and each machine had ten more networks, as containers make. The guest missed the start, and was ranked last. Ten IPv6 addresses did the same, and so did 24 on one machine alone.

## Cause
Every address was offered. `str0m` keeps 100 pairs of candidates and drops the worst first, which are those by STUN and TURN. Our own limits on candidates and servers were filled the same way.

## Fix
An endpoint uses three addresses for each version of IP, first the one that reached the introducer and the one of the default route (`crates/webrtc/src/native/sockets.rs`).

## Tests
`many_addresses` in `.ci/browsers`.

## Cost
Two machines that share only a fourth network no longer meet on it, unless the introducer is there.
