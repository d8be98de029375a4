# Bare datagrams over ICE

Between native seats a race goes as bare datagrams, on a pair of addresses that ICE has found. The first three sections are from the study before it was built, with a prototype of about 100 lines:
[data/bare-over-ice.patch](data/bare-over-ice.patch), against `96d1da74`. [What was built](#what-was-built) follows those, and [its cost](transports.md#on-an-idle-machine) is on another page.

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

## What was built

Times here are from `.ci/relays`: real endpoints and coturn 4.6.1 on loopback, so with no distance, on a machine whose load was one to two times its cores.

### A link

Each link is still a whole `str0m` connection with its data channel, which carries lobbies, parties and spectators. A native end says `a=skidline-bare:1` in its signed description, and if both do, what a `Mesh` sends goes beside the
channel with one byte in front. Only that goes bare, since only that [is encrypted](encryption.md) already. It is taken from any address, and the session's tag decides. It counts as hearing the peer only once the session has
accepted it, or junk could keep a dead link from being dialled again. On the channel one byte says whether a message is the race's or the game's, so a party can talk through its races.

The node's thread reads the sockets, with the kernel's times of arrival. The endpoint's thread takes them back during a handshake, and when the mesh has not read for 125 ms. It has to take them out of its runtime meanwhile, which would else
wake for each datagram. It was then 1.5% of a seat's samples.

### Who chooses the path

The design left that to ICE, with checks every 5 s, and covered a failure by sending copies through each relay. Reading `str0m`'s agent ended that. None of these three was built, so their figures are reasoned.

| | why not |
|---|---|
| ICE chooses | It stays on the best pair that has *ever* answered until all its retries are spent, and those must outlast a minute's outage. |
| ICE checks every pair every 5 s | With two relays a link has 12 pairs. That is about 34 kbit/s for each seat, and most of it crosses a relay that nobody needs. |
| Copies through each relay while a seat is silent | A seat whose own uplink is full hears that nobody hears it, and triples its upload. |

So `paths.rs` chooses. ICE's checks pass through it, and after a pair's first 5 s only those of the chosen pair and of better ones go out. That is 2.8 kbit/s for seven direct links, by a capture. A spare pair needs no checks, since a relay keeps its permissions and a router
lets out what goes to one. After 200 ms of silence the last check of one pair for each way round is sent again, and the link moves if another answers and its own does not. The two ends choose apart, so one may be unheard while it hears well. A second value of the first byte tells it so.

| until every seat hears every other again, with the introducer cut off | each run, ms |
|---|---|
| the direct path is cut one way | 292, 291, 292, 292 |
| one of two relays is killed, then the other | 489, 496; 326, 312; 473, 490; 359, 490 |

So a relay's death removes nobody, but can be longer than Δ, and suspend a seat for a moment. The design had hoped for less.

One run of four seats lasted 13 minutes, so past each renewal of TURN's and long past its logins. No seat went unheard for over 280 ms. At its end a cut path was left in 262 ms, and a killed relay in 329.
A tab's ICE is the browser's, so a tab whose relay dies is dialled anew: in `.ci/browsers run hidden_address` it drops out and comes back.

Data goes only on a pair whose check was answered with its number. `str0m` draws those numbers from a generator that is not cryptographic, so a rival who predicts one and can forge a source address could aim its own link's share of an uplink at a third party. Plain UDP asks less of it.

A link often opens before the relays have answered. Candidates that come later go in a letter of their own, or a direct link would have no spare, and a relay that restarts would never be used again.

### Two slow starts

Three seats, two of them hidden, were linked again and again. At first the runs took 2.3, 1.3, 1.1, 1.2 and 5.1 s. Both causes are in how links were opened before, and relays made them likelier.

| mended | then |
|---|---|
| The introducer has one tray for strangers and one for keys that the reader has written to. So an answer overtook the offer that its writer had given up, and each end was left answering the other for 5 s. | 0.3 to 3.5 s, in 19 runs |
| `str0m` takes DTLS only on a pair where its *own* check was answered, and the other end sends where *its* was. The lost packet waited for a timer of 1 or 3 s. | 0.28 to 0.46 s, in 40 runs |

### Relays

The client has since been [replaced](turn.md), and takes a second address only on demand.

- **One address at each**, asked from the socket that the system would choose. One for each network, as before, would use up a quota.
- **IPv4 only**, unless the relay has none. The design asked for both versions. But a seat with only IPv6 can ask over that for an address of IPv4, and a second would double the pairs.
- **Channels** are bound when data first goes or comes: 4 bytes, where an indication has 36.
- **Logins** are coturn's `use-auth-secret`. At an introducer the name is random, since a key costs nothing either, so there the quota for each user binds only the honest and `total-quota` is the limit.
- **Throttling** is silent in TURN. Loss alone can't tell it from a bad line, but coturn counts STUN requests apart from data. So a seat whose relay is in use sends a request and an echo to its own relayed address together, and compares. That is 3 kbit/s, and 8 after a loss.
  A limit of 32 kbit/s was named in 7.3 to 8.4 s in four runs, and a line that lost 40% never in 20 s. It names the relay, and does not leave it.

### Hiding an address

A seat that hides offers only its relays, sends to nothing else, and takes nothing that did not come through one. In a tab that is `iceTransportPolicy: "relay"`. The page's first version set that just after its endpoint had opened, and so raced
directly. Only counting the packets at a rival showed it. The page's other two endpoints would have given the address away too: the one that fetches a replay now hides, and a hidden tab has no feed.

### Blocked UDP

**TURN over TLS on port 443**, and not iroh. Such a player needs nothing of its rivals, who see one more relayed candidate, and it can race tabs. With iroh every seat would have to keep a second
endpoint and relay alive in case one rival needed it, at 25 kbit/s each, and a studio would run two kinds of relay. The price is TCP's stalls for that player, as with iroh's relay.

`turn-client-proto`, which we then used for UDP, has a client for TCP. It neither pads a channel's data to four bytes nor skips that padding, which RFC 8656 demands on a stream. So `tunnel.rs` frames the stream and hands its messages to a socket on loopback, and the one
client serves both. A tunnel that is silent for 3 s is made anew, since TCP would wait as long again as the outage.

| | each run, s |
|---|---|
| linked, with UDP blocked from the start | 3.6 before the slow starts were mended; 1.3, 1.2, 1.2, 1.2 |
| heard again after an outage of 8 s | 0.6, 0.6, 1.1, 1.0 |
| UDP is blocked in mid race | 2.4, 2.0, 1.8 |

The last took 13 s at first. Only the way out was blocked, and any datagram from the relay counted as its answer.

### A tab's upload

One Chromium tab that paints nothing, among seven native seats, at 30 to 50 ms one way and 2% loss: `.ci/browsers run figures_of_a_tab`, one run of 60 s for each row. Bytes are whole IP packets.

| kbit/s | the tab | a native seat | the tab's packets with no datagram, a second |
|---|--:|--:|--:|
| bare between the native seats | 753 | 381 to 389 | |
| and DTLS 1.3 | 666 | 363 to 377 | 271 |
| and acknowledgements in the packet of the next datagram | **600** | 337 to 346 | 120 |

Chromium puts its acknowledgement in its next datagram's packet, unless one comes to it alone, and `str0m` sent each alone. It also repeated each "forward TSN" six times, and each repeat is answered at once. It has no setting for either, so `bundler.rs` stands between its SCTP and its DTLS.

Of the 600, the datagrams and their IP headers are 290, as for a native seat. DTLS and SCTP's headers are 175, the acknowledgements inside those packets 45, and those that SCTP demands at once while a packet is missing 77. A page can't reach any of that. Sending less often would, and would cost lag.
Between two tabs only the browsers' own code runs, so nothing has changed there.

In those runs the tab never stalled, and its whole browser took 54 to 57% of a core. The machine was not idle, so that figure is an upper bound.
