# Bare datagrams over ICE

**This is a design, and not built.** A prototype of about 100 lines was measured: [data/bare-over-ice.patch](data/bare-over-ice.patch), against `96d1da74`. With `SK_BARE=2` in the
environment it sends bare, and `SK_ICE_S=5` sets the seconds between ICE's checks. It has no negotiation, no IPv6, one socket, and no test of outages or restarts.

## The problem

The project's figures are for plain UDP, which nobody behind a home router can use. These are real races at `96d1da74`: eight processes in namespaces, each a `Player` at 60 Hz, joined by
tun devices with the scenario's delay, jitter and loss. Bytes are whole IP packets. Each figure is of one to three runs of 12 to 30 s, on a busy virtual Xeon at 2.1 GHz. Peers that only send and
receive the same datagrams ran beside each race, and took about 0.35% of a core.

| mean seat: % of a core, upload in kbit/s | `metro` | `world` | `jitter` | `metro`, a stick |
|---|---|---|---|---|
| plain UDP | 1.8, 287 | 3.6, 352 | 4.1, 480 | 4.2, 438 |
| iroh, direct | 7.0, 521 | 9.2, 611 | 10, 806 | 9.7, 672 |
| iroh, all relayed | 10.5, 1,060 | | | 12, 1,140 |
| WebRTC, native | 7.6, 708 | 11, 1,320 | 14, 1,950 | 9.8, 861 |
| bare over ICE, read by another thread | 3.4, 310 | | | |
| **bare over ICE, read by the node's thread** | **2.1, 310** | 3.7, 388 | | 4.6, 463 |
| the same with checks every 5 s, a short report, two copies of a run, one early wake-up and batch checks | 2.0, 262 | 2.4, 324 | 2.8, 508 | 3.6, 432 |

- iroh adds 234 kbit/s: 94 of framing, about 115 of acknowledgements in packets of their own, and 25 to keep the relay's paths alive. Three quarters of its CPU is on tokio's thread, and ciphers are only 4%.
- WebRTC adds 65 bytes to each datagram, and small packets that multiply with loss and distance. By their sizes they are SCTP's.
- That overhead is what stalls a thin line. Simulated, a seat with 400 kbit/s stalls 0.02% on `metro` and 0.36% on `world`. With iroh's 69 bytes on each datagram it is 0.94% and 3.05%.

| players relayed, of one `metro` race | `iroh-relay`: % of a core, Mbit/s out | coturn, with the last row above |
|---|---|---|
| none | 1.2, 0.22 | 0.3, 0.08 |
| two | 10, 5.2 | 3.7, 1.6 |
| eight | 16, 11.1 | 4.7, 2.6 |
| 240,000 players, a tenth relayed (reasoned) | 1,800 cores, 73 Gbit/s | 490 cores, 20 Gbit/s |

Races with relayed players stalled up to 2.8% through iroh's TCP, and up to 0.2% through TURN. When the one relay was killed, a player behind a symmetric router was removed, and rated last.

## The roofline

It is reasoned from measured parts, for `metro` and 420 datagrams a second.

**Bytes.** IP and UDP are 94 kbit/s, the header and tag 27, a word of six bytes 20, and checkpoints 9. A button adds chain links (36) and each run once (30), which makes **216 kbit/s**. A stick adds
signatures (215) and values (10), which makes **375**. Neither allows for loss. One more byte in each datagram is 3.4 kbit/s, so IPv6 adds 67 and a TURN channel 13.

| % of a core | plain UDP | least |
|---|--:|--:|
| the kernel: one wake-up, and seven datagrams each way | 0.31 | 0.3 |
| Ed25519, for a button (a stick) | 0.31 (2.4) | 0.3 (1.7, in batches) |
| the session | 0.66 | 0.3, as in the simulator |
| `Player`, memory, hashes and the game | 0.48 | |
| **all** | **1.76** (4.2) | **0.9** (2.3) |

The rest is cold caches and glue, in a thread that sleeps for 16 ms. With nearly all signatures taken out, a player still took 1.55%.

## What was tried and gained nothing

| | |
|---|---|
| iroh, handed a tick's datagrams at once | no gain in bytes or CPU |
| iroh, with keep-alives every 5 s | 36 kbit/s less, but too slow to fall back on the relay |
| `sendto`, connected sockets or io_uring, for `sendmmsg` | 0.97, 0.95 and 1.08 of a bare peer's CPU. GSO needs one destination, and there are seven |
| ICE's checks once a second, with TURN candidates | 54 kbit/s for each player, and 0.4 Mbit/s at a relay that nobody needs |

A wrong guess was that signatures or ciphers are the cost. It is wake-ups: the same bare datagrams took 3.4% when another thread read them, and 2.1% when the node's own did.
[Fewer acknowledgements](nat.md#fewer-acknowledgements) are all that iroh could be spared.

## The design

None of this has been run, beyond what the prototype does. `Switchboard`, its letters and the introducer stay as they are. The work is in `crates/webrtc/src/native`.

### A link

Each link stays a whole `str0m` connection with its data channel, and sends the race's datagrams beside that, on the same pair of addresses. The channel goes on carrying lobbies, spectators and keep-alives.
Only the session's datagrams go bare, since only they [are encrypted](encryption.md) and authenticated by themselves. What a `Mesh` sends is bare, and what an `Endpoint` sends never is.

A bare datagram begins with the byte `0xfe`. RFC 7983 gives 0 to 3 to STUN, 20 to 63 to DTLS and 64 to 79 to TURN's channels, and a long header begins with a seat, which looks like STUN. The mark costs 3.4 kbit/s. It
is taken from any address, as on plain UDP, and the session's tag decides. `Mesh::Source` becomes the local and the remote address, and `follow` moves nothing: ICE alone says where to send, so no seat can aim another's uplink.

`str0m`'s `Rtc` does not say which pair ICE has chosen. The prototype sends a keep-alive through DTLS every 2 s and sees where it goes. Do that at every change of ICE's state too, and every 400 ms while the link is silent. If that
proves too slow, drive `str0m::ice::IceAgent` directly for native pairs, whose `NominatedSend` names the pair. That means a second kind of `Connection`, so it is not the first choice.

### Negotiation, and tabs in the same race

A native end adds `a=skidline-bare:1` to its offer or answer, which `switchboard/sdp.rs` lets through already. A link is bare if both descriptions have it. Letters are signed, so the introducer can't add or remove it. A browser never writes it, so
its links use the channel, and a native seat has both kinds in one `Mesh`. A receiver takes either form at any time, so the ends need not switch together. An older native peer is treated as a tab.

### Who reads the sockets

While a `Mesh` exists, the node's thread reads them, in `receive`, with `skidline-net`'s batches and the kernel's times of arrival. It hands bare datagrams straight to the session, and the rest to the switchboard. `wait` polls them all.
The endpoint's thread keeps the introducer and the timers. It takes the sockets back if the mesh has not read for 100 ms, or a paused game would fail ICE's checks and lose links that are sound. While a link is opening it reads
them too, so that a handshake does not take a beat for each step.

### IPv6 and several interfaces

`Sockets` binds each address already, of both versions. It must also ask STUN and TURN servers over IPv6, parse `[address]:port`, and ask a relay for an address of each version, so that a player with only IPv6 can meet one with only IPv4.
Between direct pairs prefer IPv4, which is 67 kbit/s cheaper. A machine may have dozens of addresses, so `receive` reads only the sockets that `poll` reported. It looks for new addresses once a second, and not only when it calls the introducer again.

### Restarts and new addresses

A new process dials afresh, and a link that is silent for 2 s is dialled again and kept meanwhile. That covers restarts and moves while the introducer is up. Two things are new.

- Bare datagrams must count as hearing from a peer, but only those that the session accepted, which `follow` reports. Otherwise junk from an old address keeps a dead link from being dialled again.
- With the introducer down, a player who moves is found by ICE's own checks from the new address, which reach any rival with an open port or a relay. Other seats pass on its inputs meanwhile, as they do today.

### TURN channels

Bind a channel for each peer as soon as its relayed pair succeeds, and renew it every 4 minutes, within the 5 of a permission. It adds 4 bytes, where an indication adds 36 or more. Send indications until it is bound.

### Two relays

The introducer, or a league's call, names two TURN servers in different places. Each seat holds an allocation on both, and offers both. Checking every pair often is what cost 54 kbit/s, and `str0m` has one rate for all pairs of a link. So:

- ICE checks every 5 s, which keeps each spare pair's permission and the routers' mappings alive.
- Failing over does not wait for ICE. After 250 ms without an accepted datagram from a seat, its datagrams also go through each relay, to the address at which the peer offered to be reached there. They stop when the first path
  is heard again, or ICE has chosen another. The session drops the copies by their stamps. That is within Δ, so a relay's death should suspend nobody. A seat that has died costs triple its share of upload, so the copies thin out to ten a second after 2 s.

### Credentials that expire

Use coturn's `use-auth-secret`. The user name is the time of expiry and the player's key, and the password an HMAC of that under a secret that only the relays and the issuer have. A league puts one in each call, good for
the lobby, the race's limit and ten minutes more, so that a restart needs no league. An introducer gives one out with its list of servers, good for an hour, and sends the next at half time. Anyone can enter a room, so the relay
also needs `user-quota`, `max-bps` at twice a stick's upload, and `denied-peer-ip` for private networks. A refusal goes to the player under `FOR_THE_PLAYER`, as a pair with no path does today.

### Hiding an address

A player who hides offers only relayed candidates, with no related address, and sends nothing from a socket but to its relays. In a tab that is `iceTransportPolicy: "relay"`. It can then race anyone, which ends D83. It must use only
relays that it trusts, and never one that a rival names. The introducer sees its address too.

### Blocked UDP

**TURN over TLS on port 443**, and not iroh. Such a player then needs nothing of its rivals, who see one more relayed candidate, and it can race tabs, which have `turns:` already. With iroh every seat would have to keep a second
endpoint and relay alive in case one rival needed it, at 25 kbit/s each, and a studio would run two kinds of relay. The price is TCP's stalls for that player, as with iroh's relay today, and the mending of a connection after an
outage that `crates/iroh/src/tunnel.rs` does, which has to be shared. Open it only if no allocation over UDP has come in a second. iroh stays for a ticket with no server of one's own.

### What it must pass

All of `.ci/nat` on this transport, and besides: each relay killed in turn, an expired credential, IPv6 alone against IPv4 alone, a move between two interfaces, UDP dropped, and a tab among natives. A capture of a lobby must show no bare datagram.

| mean seat: `metro` / `world` / `jitter` | goal |
|---|---|
| upload with a button, kbit/s | 285 / 330 / 510 |
| with a stick | 450 / 560 / 650 |
| CPU | a third of iroh's with a button, and 45% with a stick |
| at the relay, for each relayed player; for a race that needs none | 0.75; 0.1 Mbit/s |

Those need the last row of the first table, and not the transport alone. A second relay will add to the 0.08 Mbit/s of a race that needs none, so that goal is the likeliest to be missed.
