# D402. A stranger who skips packet numbers on several paths aborts a player

**State:** fixed. **Found by:** a tester, as a lead, and then a test.

## How it showed
A caller with a key of its own opened six paths to a racing host, and left a gap before each packet. The host aborted.

## Cause
`noq-proto` 1.6 and 1.7 list up to 64 gaps of every path in one packet, without asking whether they fit. No setting avoids that. As in [D201](D201-one-hello-aborts-a-player.md), the panic poisons a lock, and a destructor then aborts.
We had taken the library to be safe against the other end.

## Fix
No lock is poisoned on the node's thread (`crates/iroh/src/worker.rs`). A panic in a connection then ends only the task that runs it, and an honest other end dials again. [lost-paths.md](../lost-paths.md#when-it-panics-all-the-same) says how.

## Tests
`a_panic_in_one_connection_costs_no_other` in `crates/iroh/tests/odd_peer`. By hand, a real host that was made to panic 16 times in 10 s stalled for 0.11% of its race, and had the result.

## Cost
Each such panic prints a backtrace. A game must not be built with `panic = "abort"`, nor call `block_in_place` in a task of `Node::runtime`.
