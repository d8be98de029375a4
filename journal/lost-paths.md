# Aborts in QUIC's library

## The problem

`noq` runs a connection under a lock. If it panics there, a destructor takes the poisoned lock and panics too, and that aborts the process. No `catch_unwind` round a call can stop it, so the guard that [WebRTC has](bugs/D4-rival-panics-webrtc.md) would not do.
Four such panics were reached in races: [one by a hello](bugs/D201-one-hello-aborts-a-player.md), [two by lost paths](bugs/D202-a-new-address-crashes-rivals.md), and [one by a late confirmation](bugs/D400-a-late-confirmation-aborts-a-player.md). Version 1.7 has the same code as 1.6 for all.

## Options

| | |
|---|---|
| **Keep to the usual acknowledgements** | ends three of the four, and [a flood](bugs/D236-quic-floods-a-clean-uplink.md) |
| **Close a connection that loses its first path unconfirmed** | ends the fourth |
| Keep [fewer acknowledgements](nat.md#fewer-acknowledgements), turn batches off, and close a connection with no path | built first: 0 aborts in 400 runs at 30% loss. It left the hello and the flood, which nobody had seen yet |
| A patched copy of `noq` | each cause is a line there, but cargo's `[patch]` does not reach a game that depends on us |
| A path selector that waits for the confirmation | iroh offers one only as an unstable feature, and the other end can close the path too |

## What the usual acknowledgements cost

The first player's kbit/s up, from `HIDING=0 DELAY_MS=… LOSS=… .ci/nat cost`, one run each. [Three earlier pairs](nat.md#fewer-acknowledgements) on the far line differed by 86 to 119.

| round trip; loss | with fewer | as usual |
|---|--:|--:|
| 20 ms; none | 570 | 565 |
| 120 ms; 1% | 536 | 600 |

## Looking for more

`crates/iroh/tests/odd_peer` speaks QUIC by hand, as either end. Its search draws parameters and frames of every kind, at every stage of a handshake and from two ports. 4,000 such connections on loopback, and 2,500 through a relay by a bridge that was not kept, made nothing panic.
Reading did better. Acknowledgements are written with no look at the room left, and [that was a fifth abort](bugs/D402-gaps-on-many-paths-abort-a-player.md), which the search could not reach since it skips no packet numbers. It draws no change of keys and no early data either.

## When it panics all the same

No setting and no guard avoids the fifth, and there will be a sixth. What aborts is the poison, and not the panic.

| | |
|---|---|
| **Run the node's thread inside a destructor, while it unwinds** | A lock that is taken then is never poisoned, as the standard library documents. tokio catches the panic, and that connection just falls silent |
| A panic hook that never returns | It belongs to the game, and the lock would be held for ever |
| iroh in a process of its own | A hop for every datagram, and each panic would still cost every link |

It is an odd use of unwinding, and can go once `noq` recovers its own locks. The test would show a Rust in which it no longer works. It has been run only on Linux.
A panic in the task that reads the sockets for all connections would leave the process alive and cut off. None is known.

## The first mend, which kept fewer acknowledgements

`heavy_loss_as_connections_open_aborts_nobody` failed in 2 of 24 runs, after the mend in [promises-with-holders.md](promises-with-holders.md) had passed 3 of 3. Three runs were too few.
noq panics with its lock held, and again in a destructor, so the whole process aborts.

Lobbies open too few connections to study this. `.ci/heavy-loss` opens 396 among twelve nodes, at 30% loss, in 13 to 29 s. It showed two causes. noq 1.7 has the same code for both.

1. **A late confirmation.** iroh moves to a better path as soon as the client has its keys, and closes the first. If `HANDSHAKE_DONE` was lost, it may come again after the first path's state has been dropped, and noq expects that state. About 12 connections of 396 lose their first path so early.
2. **No path left.** Each end may close a path that is not its last, and between them close all. noq keeps such a connection for a while, and then asks for the shortest round trip of no paths. It asks only if fewer acknowledgements are configured, as [ours are](nat.md#fewer-acknowledgements).

### Options

| | runs that aborted |
|---|--:|
| as it was | 7 of 7 |
| close a dialled connection that loses its first path unconfirmed | 8 of 200, all by the second cause |
| **also close any connection that has no path left** | 0 of 400 |

Not built:
- **A patched copy of noq.** Each cause is a line there, but cargo's `[patch]` does not reach a game that depends on us.
- **A path selector that waits for the confirmation.** iroh offers one only as an unstable feature, and the other end or a timeout can close the path too.
- **The usual acknowledgements.** That ends the second cause alone, for about 110 kbit/s on far links.
- **Waiting for the confirmation before a dial returns.** It prevents nothing, and adds a round trip to every return from an outage.

### What it costs

At 30% loss about 3% of new connections are dialled again. A guest knocks again, as it does after silence. The guard wakes only when a path changes.
It has three probe timeouts in which to act, on the same thread as the connection. If noq mends both, delete `path_guard.rs` and keep the test.

### The suites, with the guard

`.ci/strangers` passed 5 of 5 runs. `.ci/nat` passed 5 of 10, on 8 cores that it shared with that suite and, in all but the first run, with compilers. Its failures were league races that did not start in time, and races that stalled for 80% or more of theirs.
`ice_lossy` failed twice there, and then passed 96 of 96, sixteen at once on the same cores with no other suite. So starvation is the likely cause. The other five tests that failed were not repeated singly.
