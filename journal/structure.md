# One owner for each piece of state

## The problem

`Session` had some forty fields, and was one object in 17 files. Any of them could change any field, and they called one another in a
circle. To learn what a ruling did to the gossip, or when a peer may vote, one had to read nearly all of them. Nothing asserted
an invariant, and the documents used some forty words of their own without defining them in one place.

## The proof came first

`digest`, in `crates/bench`, prints one hash for each seeded race: of every datagram with its time, every trace, every result and
every replay. The simulator charges time for signatures, so one check more or fewer shows. The commit that made the components
(`11762d3`) gives the same 2,718 digests as its parent: 20 seeds of each scenario, the found races, and 2,000 drawn ones. The
three other commits that rewrote logic were each held to about 260. None differed, even at the first try. Commits that only moved or
renamed things were left to the compiler and the tests.

## What we chose

Ten components own the state, rules in `policy` only read it, and five files of `node` connect them. `ARCHITECTURE.md` has the map.

| question | options | choice |
|---|---|---|
| How do rules read several components? | They take each as an argument; they are methods of one struct that owns all; they take `Facts`, a borrow of all | `Facts`. Most rules read four or five components. With a borrow, the compiler is what stops a rule from changing anything. |
| Are rules methods of `Facts`? | Methods in many files, or free functions | Free functions. Methods would be the old object again, with nothing to show which file needs which. Only a few facts that many rules share are methods. |
| How does `Network` know what to send? | The node builds each datagram; the network borrows other components; it is lent a `Supply` | `Supply`, which holds only types of `protocol`. The order of sending is the network's business, and it still knows no other component. |
| How does a ruling reach everyone? | One function that edits each component, or `Enacted` | The log says once what has changed, and each component has its own `handle_ruling`. |
| Is where a peer stands stored? | An enum in a field, or derived | Derived, as `Phase` and `Role` in `policy/permits.rs`. A load or a ruling can move it back, so a stored one would go stale. `Recovery` and `Finish` store their own enums. |
| `assert!` or `debug_assert!`? | | `assert!`. A peer that would sign against its own rules had better crash, which the race survives. Each tests only this peer's conduct. |

These were weighed by reading, and only the choices were built. No assertion tripped in 1,200 searched races, 600 against three
adversaries, or 90 s of fuzzing.

## What it cost, and what we missed

Lines of `crates/sync/src` without tests, and its named constants:

| | lines | constants |
|---|--:|--:|
| the first design (`503df00`) | 9,189 | 155 |
| with the roll (`2f21d11`) | 10,545 | 171 |
| with two halves, before the components | 11,472 | 184 |
| with the components (`11762d3`) | 12,764 | 183 |
| with displays, the scheduler, tracing and the other work of the same day | 14,128 | 178 |
| after a reading for things to delete, and that hour's mends | 14,098 | 174 |
| the aim | 9,400 | 120 |

We expected the components to add a few hundred lines, and they added 1,300. Nearly all of that is boundaries: a method with a
comment where there was a field access, and the imports of more files. A search for repeated code finds one pair of six lines, so there is no
copying to take out. Getting to either aim means taking out behaviour, and measuring what that costs.

We could have got to 120 by writing numbers inline, or by packing them into structs. That hides them, so we did neither.
`tests/structure.rs` holds the count where it is, at 172 by its own way of counting. Those that several components share are in `tuning.rs`, and their
relations are checked at compile time.

A frame, a beat, a moment and a signed span of time are types. A number of frames is still an `i32`, since `Frame - Frame` is
public and the witness mixes frames, beats and refreshes in one sum. The screen's cushion still counts microseconds in an `i64`.

## A second reading, for things to delete

We then read every line again, with no change of behaviour allowed. That took out about 100 lines and 4 constants, and 328 digests
stayed the same. No function was dead. What went:

- Six methods of `Session` that only forwarded. `Session::node` and `node_mut` reach them.
- A struct behind `Recovery`'s forwarding, one that carried two arguments, and two fields of `Insight` that copied others.
- Four constants that another already stood for: being in touch, being stalled, falling back into step, and a link's memory.
- Ways in for tests, which now are with the tests. That is a move, and about 30 of the 100 lines.

The aims are missed by 4,700 lines and 54 constants. Of the 14,098 lines, 3,500 are comments and blank lines, and 700 are imports.
This is what could still go. The sizes are of whole files, rounded, and we built none of these.

| what | lines | constants | what it would cost |
|---|--:|--:|---|
| checking a replay, moved to `workbench`, its only caller | 270 | 0 | A studio's server would need the lab, and the unstable `internals`, to confirm a ranking. |
| `check_determinism`, moved | 140 | 1 | Bevy and C both use it, so it would need a crate of its own. |
| the log of why a seat was dropped | 110 | 0 | Nobody could tell a player why. |
| beats at the display's refreshes, and the cushion | 325 | 19 | The lag and stalls that `display.md` measures. |
| measuring the uplink, the downlink and each link's margin, and choosing relays | 530 | 31 | The stalls on thin and full lines that `queues.md` measures. |
| the components' boundaries | 1,300 | 0 | One object with forty fields again. |

All of them together come to 2,700 lines, so even that would not reach 9,400. The constants would come to about 120, but only by
giving up what keeps stalls short. The first two only move code, and we left them because each makes the library harder to use.

## A newcomer

Someone who had not seen the code followed a press, a late input and a rejoin from `ARCHITECTURE.md`, and added a figure to `Stats`
in five lines. They made 20 remarks. The worst were that the page told the plain case as if it were the only one: it left out inputs
taken on trust, and defined a juror wrongly. Most of the rest were one word for two things: link, report, rejoining, racing,
refresh and judge. We changed the page or the code for each. Eight methods of components changed state under
other names than `handle_*` or `poll_*`, and have since been renamed.
