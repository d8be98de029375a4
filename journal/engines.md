# Bevy, C and C#

A studio's game is in an engine. Ours could be reached only by implementing `Game` in Rust, or from C over our own UDP socket, in
a loop that woke whenever the session asked.

## Bevy: which world the game runs in

`bevy_ggrs` runs the rollback schedule in the app's world, and restores that world in place. Its own list of pitfalls follows from
that: a system can read the keyboard, and an entity that a rollback brings back has lost whatever was not registered.

We run the schedule in a second world, and copy the frame to draw into the app's. The first design was not built, so this choice
rests on reasons and not on a measurement:

- Our session owns the states, and calls the game whenever it likes. With a world of its own the adapter is an ordinary `Game`, so
  `check_determinism` and replays take it as it is.
- A process that rejoins gets only bytes. Sprites have to be attached to entities as they appear in any case.
- The app's world never sees the frames in between, so an entity that survives a rollback keeps its `Entity` and its sprite.

The price is a second copy in each frame, no parents and children in the state, and no plugins in the rollback world.

A state is an `Arc` of cloned components, so the session's own copies are free. A step restores the world only if it does not
already hold that state. In a release build, with three components on each entity and one trivial system:

| entities | a step | a restore and a step |
|---|---|---|
| 100 | 8 µs | 25 µs |
| 1,000 | 55 µs | 335 µs |
| 10,000 | 0.5 ms | 3.8 ms |

The copy into the app's world is one more restore. It inserts components one at a time, and is the place to start if a game has
ten thousand moving entities. Skipping equal values would be wrong in the rollback world, since `0.0 == -0.0`.

An entity is named by the frame of its birth and its place in that frame. A plain counter would also do, but after one wrong guess
it would rename every later entity.

**Finding mistakes.** The order of a query depends on what its world has been through, and a rejoined process has been through
other things. So a loaded state is built from new entities, in the other order each time, and `check_determinism` loads on every
frame. My first try only spawned the entities in the other order. The test that expects an unsorted query to be found failed,
because a table's order is that of the last insertion of a component.

## C: the game's own transport

| | |
|---|---|
| The game pushes datagrams in | Steam's sockets have no callback, so the game would poll at each refresh. Times of arrival would be a refresh late, and a hitch would stop relays and votes. |
| **The library polls** | Two callbacks. Times of arrival are good to a millisecond, and a hitch stops nothing. |
| The library polls, with an optional `wait` | Not built. Steam has nothing to wait on, and a game with a plain socket can use ours. |

Polling is not free. In three races of four C peers on a busy machine, a peer took 1.4 to 2.0% of a core on our UDP, 3.5 to 3.9%
on a polled socket, and 1.1 to 1.5% with `one_thread`, which polls only at each refresh.

## C: first lives

A life that is used twice lets a restart pass for the process that it replaces, and an honest player would be named a cheater. In
Rust only the documentation prevents that. In C there is no argument to get wrong: the library remembers the lives that it drew,
and a join takes the roster's only if it is among them and unused.

## C#

The state is a `Span<byte>`. A generic struct was the other choice, but a struct can hold an array only with `unsafe`.

The binding is written by hand, since generated declarations would need the same wrappers on top. A test compares its functions and
members with the header. It compares names and order; the types are checked only by the races.

**Unity and IL2CPP were never run.** The nearest thing is Mono's full AOT, which CI uses for the test of exceptions. With the
attribute taken off one callback, that test fails. Nor was anything here run on Steam's sockets.
