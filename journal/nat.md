# Through home routers

**The problem.** Friends sit behind NAT, and plain UDP between them gets nowhere. iroh punches holes and
falls back on a relay, and its identities are Ed25519 keys, so the roster already says who may connect.

## A program of its own

iroh with its default features off is 242 crates, and a clean release build of it alone took 401 s of CPU.
All of `skidline` takes 232 s. The options:

| | |
|---|---|
| in `skidline`, always | nearly triples the first `cargo run --release -- race`; an online peer has 18 MB resident, a plain one 7 |
| a feature, off by default | `cargo build --release` would give a `skidline` that can't host |
| **a second program, which `host` and `join` hand over to** | `cargo run` and `cargo test` build none of iroh; `cargo build` builds both |

The costs: `cargo run --release -- host` on a fresh clone stops with a line that says what to build, and
the two crates at first had no unit tests, since one would make `cargo test` build iroh.

## Congestion control

Two machines with three and five seats, 100 ms each way and 5% loss between them (a tun device and a small
delay program), a race of 20 s. Stall of the two players, in two races each:

| | | |
|---|---|---|
| iroh's default | 19.8% and 7.1% | 36% at one; three seats were suspended |
| a fixed window of 256 KiB | 0.08% and 0 | 0 and 0 |

The session keeps to its own upload budget, so nothing is lost by turning QUIC's off. The MTU is fixed at
1,252 bytes, which leaves 1,214 for a datagram: at QUIC's usual start of 1,200 the session's longest would not fit.

## The lobby

- Bots join as guests do, each its own process, on all the players' machines. Had the host run them all, as
  first seemed natural, the host's death would have taken the quorum with it.
- Everyone uses the host's relay. A restarted player is then still at the address on the race card, with no
  discovery service, and the card on disk is all that rejoining needs.
- A lock on each player's folder tells a crashed player's seat from that of a second player on the same machine.

## What the tests showed

`.ci/nat` began with five races, run at once in about 30 s: cone NAT, symmetric NAT, both with 5% loss, no relay, and a closed output.

- Between cones all 7 links were direct. Between symmetric NATs every link that left the home was relayed.
- When the direct path was cut in mid-race, the relay took over and all eight finished, but the side with three
  seats stalled for 11% of a 20 s race. That is the 2 s that a path has to be silent; iroh's own limit is 15 s,
  which is past the rejoin window. A shorter one was not tried.
- **A bug.** At first guests reached the host but not each other. Each had given its address before its
  endpoint had got through to the relay, so the address had no relay in it. The races still finished, with the
  session passing inputs through the host, so a test of the result alone would have passed. The tests count the
  direct and relayed links, and `Node::address` now always names the relay.

Not tested: the public relays, IPv6, and routers other than Linux's. Port mapping (UPnP) is off.

## Fewer acknowledgements

**This was undone,** since it let anyone abort a player: see [lost-paths.md](lost-paths.md).

QUIC acknowledges every second packet, and at once after a gap. Most of those go in packets of their own, about 115 kbit/s of a `metro` player's 521. No datagram is ever resent, so each end now
asks for one in 20 packets or 250 ms, and for none after a gap. `noq` holds none for over a round trip or 25 ms, whichever is longer, so near links gain nothing.

These are the first player's kbit/s up, with Ethernet's headers, from `HIDING=0 DELAY_MS=… LOSS=… .ci/nat cost`. Each pair of runs was made side by side, on a machine that was too busy for CPU figures to mean anything.

| round trip; loss on each home's line | before | after |
|---|---|---|
| 20 ms; none | 573, 572, 569 | 572, 579, 566 |
| 120 ms; 1% | 630, 621, 648 | 511, 535, 529 |

The first player stalled 0.04% in one run before, and not at all in the rest. An earlier trial on `metro` itself gave 521 and 480 kbit/s in IP packets. [ice.md](ice.md) has what else was tried, and what would do better.

## Saying the cause

A relay throttles by not reading. With five seats behind one that took 40 kB/s from each, there was no result, and the screen said that the players could not agree. A roster with IPv4 and IPv6 gave only "no quorum".

The transports now warn under one `tracing` target, `FOR_THE_PLAYER`, which the programs always print. A new `Obstacle` would have had to pass through the core, which knows of no relays or addresses, and through each binding. iroh
tells of throttling only in its log and its metrics. The metric is read, since the wording of a log may change. It is not shown in the window, and nothing sends less because of it.
