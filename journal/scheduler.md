# What goes on a full line

The uplink had four buckets and nine questions about them, and old inputs went by two paths with a timer each. Searches kept finding
races in which that failed the same way. In a stall every mark changes, a run grows to 250 bytes, and a peer's own stream to seven
others is more than the line. Nothing made way, so the queue dropped at random, and the one claim that would close a gap waited behind
copies of claims that were of no use. Three `accuse` liars got steady seats cut in 35 of 48 races.

## What replaced it (`653eabd`)

- **One scheduler.** It knows how long the line will be busy. Each class of traffic may add to that up to its own depth, and some have
  a least share beyond it. Inputs make way by skipping beats, on any line. Each peer has its own share, so begging starves nobody else.
- **One cursor** for each link and stream. It moves on as claims are sent and goes back when the far end's reports stop moving. A racing
  peer gets the claim that closes its gap in the stream's own place in the beat.
- **One `Debt`** holds the line, the shares, old inputs and bad signatures to their rates, and **one `Resend`** times gossip, rulings, offers, the
  start and the cursors.

| | before | after |
|---|---|---|
| three `accuse` liars, 2 Mbit/s down: broken races of 48, median stall | 35, 59% | 0, 10% |
| `gap-behind-a-seal`: median and worst freeze of 48 | 1.6 and 4.5 s | 1.3 and 2.1 s |
| three `beg` liars: median stall, upload | 0.83%, 928 kbit/s | 0.60%, 1,024 kbit/s |
| `world`, `edge`, `jitter`: median stall of 32 | 0.39, 0.28, 0.06% | the same |
| lines and named constants in `network/` | 2,124 and 57 | 2,215 and 49 |

So it has fewer special cases, but no fewer lines. They went in as one change, since the cursor needs the shares and the shares replace
the paths that the cursor removes.

We first gave bulk any room that the line had, and three beggars cost 2.5%. We blamed the resending of gossip, and then the size of the
shares, and neither mattered. Bulk now gets only its share while the steady flow is over three quarters of the line.

## Outages of one link (`1be47fa`)

On drawn wired networks with 60 Hz displays the median race stalled 0.04% and the worst 3%, nearly all in outages of single links. We guessed
that relays were asked for too late. Asking sooner changed nothing, and neither at first did more second paths. The seat that suffered was
always the most central one. Its deadlines were 5 frames and the others' 12, so after two losses it said "lacked", and then had to wait for
their word although the input had come.

| on the worst such network | median stall | worst of 24 or 32 |
|---|---|---|
| before | 0.96% | 4.7% |
| a late stream gets the others' deadline, and a second path for all streams once an outage is seen | 0.33% | 1.4% |
| and a verdict is hurried only after one has really been denied | 0.17% | 0.34% |

The second paths cost `world` 15 kbit/s, and that network 60.

## Upload

The aim was 230, 480, 520 and 580 kbit/s on `metro`, `world`, `edge` and `jitter`. **It stands at 384, 630, 699 and 737.** In mid-race, for one seat:

| | datagrams a second | headers and tags | own runs | links | reports | relays |
|---|---|---|---|---|---|---|
| `metro` | 420 | 151 | 119 | 48 | 37 | 0 |
| `world` | 625 | 225 | 166 | 73 | 60 | 58 |
| `edge` | 663 | 239 | 162 | 80 | 58 | 73 |
| `jitter` | 803 | 289 | 175 | 99 | 74 | 52 |

- Repeating an unacknowledged run less often, with every other report on far links, gave 356 on `metro` and 571 on `world`. The worst
  stall of 32 races rose from 0 to 0.06% on `metro`, and from 0.11 to 0.22% on `jitter`. Stall wins.
- Every other report alone cost no stall, but saved 8 kbit/s on `world`, and on `edge` second paths took the room. It was not kept.
- A datagram in every other beat is the only way near 230. On `metro` it leaves an input three tries instead of six, which on paper is a stall
  in 3% of races. It was not built.
- A shorter header and report, and no anchor beside a link, would save about a tenth at no cost in stall. They were not built.

## A snapshot of 1 MiB (`ee92b87`)

A rejoin on `dropout` took 7.5 s while the servers' lines stood part idle. Each lost piece counted against its server, whose window went
back to one about once a second. A piece that later ones have overtaken is now just asked for again, which gave 6.1 s. With 40 pieces in
flight and a little more depth it takes 5.5 to 5.7 s, and the lines are full. More depth still gave 5.1 s, but takes it from the
second datagrams of those who are racing.

## Short packets and new addresses (`c0597bd`)

A restart behind an MTU of 576 was never readmitted. Finding the MTU would take probes and a timer for each link, so no datagram is over
548 bytes on any path, which adds 4% to a snapshot. The few parts that are longer, a proof above all, go in fragments.

Two seats that had both moved never met. Probing any address that anyone names would let a liar aim traffic at a stranger, so an address is
tried only on the word of more members than can be liars. Between real processes, two seats moved and one was then cut off from all but the
other: it raced on, where in the simulator it used to be removed.

## A small snapshot is asked for twice

Fetching the karts' snapshot takes five datagrams, and a lost one costs a timeout of over 200 ms. At 1% loss that is one rejoin in twenty, and so decides the p99. A snapshot of up to four pieces is now asked of two
peers at once. In 150 short races like `crash` the p99 of a rejoin fell from 935 to 813 ms, and the worst from 1,291 to 855.
