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
the two crates have no unit tests, since one would make `cargo test` build iroh. `.ci/nat` is their test.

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

`.ci/nat` runs its races at once, in about 30 s: cone NAT, symmetric NAT, both with 5% loss, no relay, and a closed output.

- Between cones all 7 links were direct. Between symmetric NATs every link that left the home was relayed.
- When the direct path was cut in mid-race, the relay took over and all eight finished, but the side with three
  seats stalled for 11% of a 20 s race. That is the 2 s that a path has to be silent; iroh's own limit is 15 s,
  which is past the rejoin window. A shorter one was not tried.
- **A bug.** At first guests reached the host but not each other. Each had given its address before its
  endpoint had got through to the relay, so the address had no relay in it. The races still finished, with the
  session passing inputs through the host, so a test of the result alone would have passed. The tests count the
  direct and relayed links, and `Node::address` now always names the relay.

Not tested: the public relays, IPv6, and routers other than Linux's. Port mapping (UPnP) is off.
