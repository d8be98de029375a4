# Two aborts in QUIC's library, and the guard against both

## The problem

`heavy_loss_as_connections_open_aborts_nobody` failed in 2 of 24 runs, after the mend in [promises-with-holders.md](promises-with-holders.md) had passed 3 of 3. Three runs were too few.
noq panics with its lock held, and again in a destructor, so the whole process aborts.

Lobbies open too few connections to study this. `.ci/heavy-loss` opens 396 among twelve nodes, at 30% loss, in 13 to 29 s. It showed two causes. noq 1.7 has the same code for both.

1. **A late confirmation.** iroh moves to a better path as soon as the client has its keys, and closes the first. If `HANDSHAKE_DONE` was lost, it may come again after the first path's state has been dropped, and noq expects that state. About 12 connections of 396 lose their first path so early.
2. **No path left.** Each end may close a path that is not its last, and between them close all. noq keeps such a connection for a while, and then asks for the shortest round trip of no paths. It asks only if fewer acknowledgements are configured, as [ours are](nat.md#fewer-acknowledgements).

## Options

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

## What it costs

At 30% loss about 3% of new connections are dialled again. A guest knocks again, as it does after silence. The guard wakes only when a path changes.
It has three probe timeouts in which to act, on the same thread as the connection. If noq mends both, delete `path_guard.rs` and keep the test.

## The suites, with the guard

`.ci/strangers` passed 5 of 5 runs. `.ci/nat` passed 5 of 10, on 8 cores that it shared with that suite and, in all but the first run, with compilers. Its failures were league races that did not start in time, and races that stalled for 80% or more of theirs.
`ice_lossy` failed twice there, and then passed 96 of 96, sixteen at once on the same cores with no other suite. So starvation is the likely cause. The other five tests that failed were not repeated singly.
