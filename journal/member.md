# One member for every game

**The problem.** All that a player does in a league was inside `skidline join`. Another Rust game had a `BlockingClient`, with no NAT traversal, no outbox and
no rejoin. C and C# had nothing, and their parties needed open ports.

## The interface

| option | why not, or why |
|---|---|
| Bind `BlockingClient` in C | Each game would write the thread, the outbox and the rejoin again. |
| Callbacks from the library's threads | Unity's API is only for the main thread, so each game would queue them again. |
| **A polled `Member`, with its work on threads of its own** | Chosen. It is how `Party` works, and C and C# only convert its events. |

- A game may queue straight after opening, before it knows of a race to rejoin. So each order to queue carries how many calls the game has seen, and one that is behind is dropped.
- A race is noted as over by `follow`, and not when its transport is dropped. That would also happen in a panic, after which the player should rejoin.
- `Player::start` passes on a fresh saved result, for up to 11 s on the caller's thread. A member looks for that result first, and it is passed on in the background.
- A party in C meets in a room that has the invitation's name, which is a hash of its secret. So the invitation is still all that a friend needs.
- In Bevy it is a feature, since it brings an HTTP client, str0m and aws-lc. The time saved without it was not measured.

## Leaving without blocking

A leaver's vote on a checkpoint or a result needs its physics. So a drop that returns at once must run the game afterwards, on another thread.

| option | |
|---|---|
| Leave the node running without its game | It could sign no result. Near the finish, a duellist's rival [gets none](leaving.md#why-a-plain-drop-still-blocks). |
| Always move the game to a thread | A released C program may free `user` after `skidline_peer_free`, and would then run on freed memory with no warning. A Rust game may borrow, or not be `Send`, and a destructor can't ask. |
| Wait for leavers in `atexit` | It would hold up `process::exit`, which is how a second Ctrl-C ends a stay. |
| **The game says that it may be moved** | Chosen: `Leavers::adopt`, `release` in C, `RunsOnAnyThread` in C#. Bevy always does. A game that has not said so can `leave` and go on refreshing. |

Bevy has one rollback world, since a schedule is bound to the first that it runs in, so `RollbackGame::new` waited for the leavers. Games now take turns in it: each brings
its constants and runs the startup schedule again. What that costs with a large level was not measured.

## What packaging found

`.ci/packages` builds the examples as a studio does, with cargo's own debug profile. Ours turns overflow checks off in dependencies, and that hid a fault:
we asked `stun-proto` for 80 repeats of a TURN request, and it computes 2 to the power of each one's number in 32 bits. With the checks on, every seat's task that
looks up relays panicked (12 of 12). With them off, repeats 34 to 80 had no wait between them. It now asks for 33.
