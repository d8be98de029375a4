# D201. One QUIC hello aborts a player

**State:** fixed. **Found by:** a tester.

## How it showed
A sender with no key sent one first packet to a racer's port, with a `min_ack_delay` of a second, which is legal. The process aborted in 5 runs of 5, and the result ranked that player last.

## Cause
We asked QUIC for fewer acknowledgements, which is off by default. Only then does `noq-proto` 1.6 clamp a delay between the other end's least and its own most, and it panics if those are the wrong way round.
The panic poisons the connection's lock, a destructor takes that lock, and the second panic aborts.

## Fix
The setting is gone. [lost-paths.md](../lost-paths.md) has the options, and what else was tried against the library.

## Tests
`a_hello_with_a_long_delay_for_acknowledgements_is_answered` in `crates/iroh/tests/odd_peer`, as the caller and as the one who is called, and `moved` in `.ci/nat`.

## Cost
Upload on far links: see that page.
