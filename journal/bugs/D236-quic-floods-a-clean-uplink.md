# D236. QUIC floods a clean uplink

**State:** fixed. **Found by:** a tester.

## How it showed
Three homes were 60 ms apart and 10 ms from their relay, with no loss. One home sent 14 to 18 Mbit/s in its worst second, and screens stalled for 13 to 24% of the race.

## Cause
The setting of [D201](D201-one-hello-aborts-a-player.md). `noq-proto` decides whether to send its request by the quickest path, and fills it in by the path in use. While those differ it is due at every poll, and our fixed window lets it all out.

## Fix
The setting is gone.

## Tests
`a_node_never_asks_for_fewer_acknowledgements` in `crates/iroh/tests/odd_peer`.

## Cost
That of D201.
