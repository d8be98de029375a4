# D60. A relayed player was removed when its IPv6 stopped, though IPv4 worked throughout

**State:** fixed. **Found by:** a tester.

## How it showed
A player with `--relay-only` had reached the relay by IPv6, which was then dropped on the way. It was removed in 3 races of 3.

## Cause
[D54](D54-a-cut-behind-the-relay.md)'s fix took a dead address for a dead line. It tried only that address, and kept the old connection until that answered.

## Fix
The proxy keeps all of the relay's addresses, and tries them in turn, the one in use first. If another gets through while the connection is silent, it hangs up.

## Tests
`a_relay_whose_address_has_died_is_reached_at_its_other` in `crates/iroh/src/tunnel/tests.rs`. In three races of the tester's case, the player was back within 4.3 s.

## Cost
A sound connection that has been silent for 1.5 s is made anew if the relay's other address answers a quarter of a second sooner.
