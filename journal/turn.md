# TURN as its RFCs have it

## The problem

A studio's trial of `f667d6cb` set up twenty conditions from other projects' public reports, with coturn 4.6.1. Seven were mismatches with TURN or ICE, and one was our own relay's limit.
The wrong assumption behind most was that a relay does what ours does with the sample settings: one address, ten minutes, and never a redirect.

## Whose client

| option | |
|---|---|
| Work round `turn-client-proto` 0.7 | The trial: 114 lines, all seven mended. But that client ignores a refresh that grants under ten minutes, closes at the tenth 438, and does not say why it was refused. So a short lifetime still cost a new address and 1.1 to 1.7 s each time. It also sends requests 50 ms apart, which is 700 ms for the 14 permissions of a start, and renews every permission for ever. |
| A patched copy | Cargo's `[patch]` does not reach a game that depends on us. |
| **Our own, on its message types** | `turn.rs` and `relay.rs`, about 480 lines. Parsing, signing and checking are still `stun-types`' and `turn-types`'. |

A datagram now goes right behind the request for its permission. Permissions and channels are renewed by use, and else lapse: the old cap of 512 would have ended an address that outlives its races after about thirty of them.
So a spare pair is checked once a minute. A lost address is found by a `Refresh`, where it was by a second `Allocate`, whose 437 counted as health.

## Measured

`.ci/relays`, on loopback, at a load of three to nine times the cores. "Before" is the same tests on `358d4079`, once, with a `set_ice_servers` that does nothing.

| | before | the trial | now, each run |
|---|---|---|---|
| Granted for 9 s (the trial: 60) | fails | 1.1 to 1.7 s | the same address throughout |
| Sent on; and that relay dies | fails | races; not tried | races; 1.9, 1.9, 1.9 s |
| Three of a name's four addresses are dead | fails | races, with two | linked in 4.4, 4.3, 4.3 s |
| The name moves | fails | goes on | 2.0, 2.2, 2.2 s |
| 437 after a restart | fails | back in 2.3 to 3.4 s, as a process | linked in 0.11, 0.12, 0.12 s |
| Over 30 stale nonces | fails | a new address | the same address |
| The login has expired, and the relay restarts | no call takes a new one | about 2 s | 0.7, 0.3, 0.7 s after the new one |
| A relay denies its own address | not named | not named | named |
| Data to a rival that answers nothing | for ever | 30 s | 30 s |
| Three seats, two hidden, are linked | 429 ms | | 83, 133, 126 ms |

The address was already given back at an exit, and that test passes on the old code too. The request now goes twice. An exit whose nonce has gone stale since the last renewal, 15 s in 600, still leaves its address: only waiting for a round trip would mend that.

**Not mended:** the library did SHA-256 and hashed user names where a server offered them. Ours signs with SHA-1 alone, as coturn does. Only coturn has been tried.

## A redirect is followed unsigned

coturn answers 300 before it has looked at the login, so a client that demands a signature can't use coturn's way to share load at all.
The answer must have the request's random number of 96 bits. So only someone on the way to the relay can forge it, and over TLS nobody.

| such a forger could | but |
|---|---|
| learn a hidden player's address | It reads that in every packet already. |
| get a signed request, to guess the password from | It has seen those too. |
| have the player use its relay | That must sign its answers with the login, and would carry what the forger sees now. |
| aim requests at someone | One hop, about four small requests a second, and never from a public address to a private one or to loopback. |

## A second address only when a link needs it

Every seat held two, which at 150,000 races is 2.4 million, or 600 relays. Now it takes the second while it hides, once its own relay has carried 30 datagrams in a row, or when a link has had no path for a second.

| until all hear each other, ms | two from the start | on demand |
|---|---|---|
| the direct path is cut | 230, 315 | 229 to 300, in seven runs |
| then the relay that carries it dies | 276 | 285, 316 |
| two seats hide, and each relay dies in turn | 408, 289 | 297 to 316, in six |
| addresses at the spare, while the link is direct | 2 | 0 |

One who hides always takes two. How many rivals of a relayed player do depends on whose relay each link settles on, and was not counted in a population: it is between 1.15 and 1.7 addresses a player with 15% relayed (reasoned).
**The price** is in two faults at once: if the idle first relay has died in the last 15 s and then the direct path is cut, the spare comes after a second or more.

Two wrong guesses. A link's data mostly does not go *to* one's own relay: each end sends straight to the other's relayed address, and so counts as using a relay by what it receives. And the first form of the test killed the first relay and measured 33 ms, since the link had moved to the spare by then.

## Snapshots under a relay's limit

coturn drops the rest of a second that is over `max-bps`, inputs too. One relayed seat that served part of 4 MB froze every bystander for 336 to 633 ms.

| option | |
|---|---|
| `max-bps=1250000` | 23 to 50 ms in the trial, but a stranger can relay five times as much, and other people's relays stay as they are |
| Drop long datagrams in the TURN client | Designed, not built. Loss does not shrink a fetch's window, and a receiver could not limit what it asks for |
| **Tell the session** | coturn states its limit in the answer to `Allocate`. `Mesh::metered` names the relayed seats and what is left for snapshots |

`.ci/nat big_state`: four seats, 4 MB, one bystander hidden. Her router counts what is over the limit.

| snapshots get | over the limit | longest freeze of a seat, ms | a *hidden* seat is back with 1, 2 and 4 MB after, s |
|---|---|---|---|
| all, since the relay states no limit | some | | |
| half | none, in three runs | 32 to 86 | 11, 24, not in 44 |
| **all but 130 kbit/s for each relayed link** | none, in four runs | 58 to 166, on a busier machine | 8, 15 |
| the same, on a starved machine | | 140 to 3,442, also of seats with no relay | 15, 33, 44 |

So the aim of 100 ms is shown only for half, which was given up since it slows a relayed seat's own return by half as much again. In the starved run one race of three ended before its seat was back, so that world is not in the gate.
A state of megabytes through a relay of 2 Mbit/s is slow whatever we do. A tab's relay states nothing to its page.

## Tests that went by the machine's speed

A world had passed only where a wait of 50 s outlasted a timer of 60. All of `.ci/homes`, `.ci/relays` and `.ci/heavy-loss` were read for more.

| | now |
|---|---|
| Every wait counted 500 turns, and so grew on a slow machine. That was the cause of both known cases | It goes by the clock |
| Three outages of 7 s lasted until a shell had ended them, 3 s from a removal | The kernel ends them |
| `ice_again` and `league_again` emptied a log after the crash whose notice they then looked for there | It is emptied before |

Left as they are: each world's faults must fit into a race of a fixed length, with 10 s or more to spare. `lossy`, `lossy_direct`, `ice_lossy` and `.ci/heavy-loss` draw their loss, since [a pattern found less](join/transports.md#what-could-fail-by-chance). Of those only `ice_lossy` demands a direct link under it.
