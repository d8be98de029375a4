# D202. A player's new address crashes its rivals

**State:** fixed. **Found by:** two testers.

## How it showed
After a change of address, or the death of a direct path, some player panicked with "one path exists" or "advance out of bounds". Once five of eight died together. `cones` in `.ci/nat` lost a bot so in 4 runs of 60.

## Cause
The setting of [D201](D201-one-hello-aborts-a-player.md). With it, `noq-proto` takes the least round trip of a connection that has no path left, and writes its request into a packet without asking whether it fits.

## Fix
The setting is gone.

## Tests
`the_other_end_may_close_the_last_path` and `a_node_never_asks_for_fewer_acknowledgements` in `crates/iroh/tests/odd_peer`. The second shows that the frame is never written: no test makes the packet that was too short. `moved` in `.ci/nat` changes an address in a real race.

## Cost
That of D201.
