# D400. A late confirmation of a handshake aborts a player

**State:** fixed. **Found by:** a test that failed now and then.

## How it showed
Twelve nodes that opened 396 connections at 30% loss aborted in 7 runs of 7. It does not take the setting of [D201](D201-one-hello-aborts-a-player.md).

## Cause
iroh moves to a better path as soon as the caller has its keys, and closes the first. If `HANDSHAKE_DONE` was lost, it may come again after that path's state has been dropped, and `noq-proto` expects the state.

## Fix
`crates/iroh/src/path_guard.rs` closes a dialled connection that loses its first path unconfirmed. The mesh dials again, and a guest knocks again.

## Tests
`a_handshake_may_be_confirmed_after_its_path_is_gone` in `crates/iroh/tests/odd_peer` plays those packets in order, with no dice.

## Cost
At 30% loss about 3% of new connections are dialled again. The guard wakes only when a path changes.
