# Datagrams for browsers

**The problem.** A browser has no UDP. Its only unreliable datagrams between peers are WebRTC's data channels, which are SCTP in DTLS
over ICE, and two peers need a third to swap their descriptions. That third must not become a part that a race depends on, or that can speak for a seat.

## The library

`str0m` has no I/O and no threads of its own, so the node's thread can send straight into it. It gathers no candidates, so STUN and TURN come from
`turn-client-proto`. `matchbox` was not tried: its signalling knows peers by ids that the server hands out, and ours must know them by their keys.
`str0m`'s pure Rust cryptography still needs `aws-lc` to make a certificate, so we use `aws-lc` for all of it. It is in `skidline-online` only.

Players who both have the ticket stay on iroh, whose relays need no setting up and whose packets are smaller. So a seat may have two transports, and `Links::interrupt` lets it wait on both.

## The introducer

It could have run the lobby. Then it would have chosen the roster, and a browser-only race would have had a server with authority. Instead it passes signed letters and knows nothing else. The lobby's host
is a player, named by its key in the link, and the same `Room` runs natively and in a page. The link's secret stays behind the `#`, and a guest shows only a hash of it with its own key.

- **Either end dials**, and the lower key's offer wins if both do. A restarted peer is then back after one round trip, whichever end it is.
- **Every letter is the whole state**, with all candidates so far, and is repeated each second. So nothing needs acknowledging, and the introducer may restart.
- **A new connection replaces a link only when it has opened.** That is why a repeated letter can cut nothing.
- **A silent link is dialled anew after 2 s**, and kept meanwhile. A hidden tab sends no datagrams, so the transport has keep-alives of its own. Without them its seven peers would have dialled it for ever.
- **The host's server is a process apart.** In the host's own, a crash of the host would have cut it off from every browser, and stopped every reload.

The first version read every letter and answered every offer. A rival with a seat could then have another make 1,000 peer connections a minute or more, and anyone
who knew a race's name could spend a page's time on checking signatures. Each is now an `Allowance`, and has a test. A flood on the data channel itself is bounded in memory, but in a browser each message still costs an event. That has not been measured.

## What SCTP costs

"Unreliable" turns off retransmission, and nothing else. Two `str0m` connections on a virtual clock sent each other 60 datagrams a second for two minutes. The program was not kept. "Late" is later than the network alone could make it.

| one way, loss | datagram | packets and bytes for each | late | p99 delay, with room for 24 kB | with 8 kB |
|---|--:|---|--:|--:|--:|
| 10 ms, none | 100 B | 1.5, 240 | 0 | 10 ms | |
| 30 to 50 ms, 2% | 100 B | 1.8, 264 | 0 | 49 ms | |
| 85 to 105 ms, 2% | 100 B | 2.1, 298 | 0 | 104 ms | |
| the same | 400 B | 1.7, 557 | 44% | 840 ms | 260 ms |
| 113 to 133 ms, 2% | 150 B | 2.4, 376 | 2.6% | 390 ms | 390 ms |
| 113 to 133 ms, 5% | 150 B | 4.5, 572 | 10% | 810 ms | 580 ms |

Plain UDP would be 128 bytes for the first three. Under loss the congestion window sits at its floor of about 4 kB for each round trip, and whatever is over that queues. So the
queue is short: with 8 kB a datagram is dropped sooner than kept. With 5 kB, 15% of the big ones were lost. Asking for a lifetime of 1 ms in place of no retransmissions lost 46%.
A browser's SCTP is another implementation, and was measured only in whole races.

Whole races of eight native seats, by `.ci/browsers run figures_of_links figures_of_tickets`, one of each, on a busy machine. They are from before [the wire was packed](packing.md). The stall is the session's own count, of waits for an input.

| one way, loss | iroh: stall, upload | WebRTC: stall, upload |
|---|---|---|
| 30 to 50 ms, 2% | 0%, 600 to 610 kbit/s | 0%, 760 to 900 kbit/s |
| 85 to 105 ms, 2%, with the queue of 24 kB | 0 to 0.09%, 580 to 630 kbit/s | 0.5 to 4.0%, 1,300 to 1,440 kbit/s |
| the same, with 8 kB | | 0.3 to 2.4%, 1,100 to 1,410 kbit/s |

So **WebRTC is as smooth as iroh on one continent, and worse between continents**, and wants an uplink of 1.5 Mbit/s. `Config::uplink_kbit` knows nothing of its headers.

## After an outage

With the introducer dead, a native seat that had been cut off for 7.5 s took 7.8 s more to race again, and a browser 1.7 s. SCTP had doubled its timeout to 8 s, and `str0m` has no
setting for that. It does take its time from us, so a connection that hears its peer again after a silence has its clock put forward. The native seat was then back in 0.4 s. A browser's SCTP can't be hurried, and took 3.2 s that time.
A cut in one direction only is not helped, except by dialling again.

## A wrong guess

Chromium never answered an offer, and Firefox did. The standard queues a connection's operations, so we set the offer and asked for the answer without waiting. Chromium checks the answer's type before it looks at the queue.
