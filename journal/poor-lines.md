# A poor line pays in lag

A player two walls from the router lost up to half of their inputs, and three quarters in a race across the world. Their spikes made them
wait for their jurors, so they turned firm. A firm seat settles on trust, so the next spike undid frames that they had seen, and suspended
them. It is also waited for longer, so everyone stalled, and the seat spent its budget and sat out. Each rule was right for the seat that it
was written for, one with nobody near, and wrong for this one.

## The design

The seat signs its inputs sooner, and says so in its marks. [The code](../crates/sync/src/attendance/line.rs) has the rules. Three choices matter.

**The seat chooses, and the roll knows nothing of it.** A first trial had the roll impose a short deadline on a seat that was charged, and a
flag to ask for one. But three liars and two bad links can have any seat charged, so that gives them a way to delay a rival. And a seat
whose cap is 0 could never meet such a deadline across the world, so for it that is a bench under another name. Now a juror takes the declared
delay off the time that the link needs, and that is all. Deadlines still start at 2 frames, and the wire grew by one byte of a mark.

**Only what all links show at once counts.** The seat's evidence is silence from everyone, its own drops, and acknowledgements that are late
from all jurors. Debt alone, which is the others' word, earns no delay. We first went by acknowledgements only, and counted the longest
excess of each second. On good lines that was 2 frames in a sixth of the seconds of `beyond`, and 4 or more in one of fifteen among three seats
of `jitter`, while a line with clumps of 30 ms showed 2 or 3. Silence tells those apart, since seven good links are never all quiet for two frames.

**Firm goes by a round trip that can't rise while the line is doubtful**, so no spike or queue can cause it. The least that it had ever been was
too low on `jitter`: now and then a seat took one link for near, and stalled 0.45%. A liar can be the only near juror and stop
answering, so a seat still turns firm if it keeps waiting, but only on a line with no gaps. Without that last condition the clumpy seat turned firm
in the first seconds, and had up to 8 frames undone in 3 races of 16.

## What was tried

Median / worst of 16 or 24 races on 60 Hz displays. Each row includes those above it, unless it says that it was not kept.

| | `poor-wifi`, bystanders | `poor-wifi-world`, bystanders | its `out` | `blips-world` | `home`, bystanders |
|---|---|---|---|---|---|
| before | 1.0 / 1.5% | 2.8 / 4.1% | 17 / 75% | 3.7 / 4.6% | 0.36 / 0.77% |
| an extra delay, and no patience for a firm seat | 0.17 / 0.52% | 1.12 / 2.09% | 0.6 / 3.3% | 2.25 / 3.32% | 0.36 / 0.92% |
| silence as evidence, and a short deadline once the delay is half of the way | 0.16 / 0.38% | 0.73 / 1.53% | 0.5 / 1.3% | 1.57 / 2.25% | 0.36 / 0.92% |
| up to 10 frames for spikes, not 8: not kept, as the lag is 19 | 0.17 / 0.38% | 0.67 / 1.23% | 0.3 / 0.9% | 1.52 / 2.31% | |
| no time added on busy lines: not kept, as it protects steady seats | 0.14 / 0.36% | | | | 0.34 / 0.78% |
| a deadline 1 or 2 frames short of the free one: not kept | 0.14 / 0.38% | | | | 0.36 / 0.92% |
| near jurors stay quick after a gap, and a clumpy juror follows the rest | 0.11 / 0.38% | 0.75 / 1.76% | 0.5 / 1.3% | 1.18 / 1.74% | 0.14 / 0.47% |

The last row came from listing each stalled refresh. A blip across the world stalled the others twice: at its start, and at its *end*, when the
far jurors had lacked inputs that the near one had, and waited 12 frames for its word. And in `home` the clumpy seat took the network for a far
one, gave everyone 12 frames, and so held up every drop.

A route that grows longer for good had the seat suspended before three seconds of gaps had passed. So acknowledgements that stay late for the
allowance, while datagrams keep coming, earn the delay at once.

With no patience at all for a firm seat, the p99 of `jitter` rose from 0.14 to 0.24%: a juror that gave up on a very late input then had to wait
for another's word. So it gets 4 frames more, not 12, and only where a drop stalls everyone anyway.

A seat whose one near juror is 75 to 100 ms away used to turn firm, and now waits. That took the p99 of the drawn networks from 0.29 to 0.42%. It now asks
near peers for a report in every beat, and the figure is 0.29% again.

We took out the put-offs for a hovering stream, and then put back a bound on them: a stream that begins to be lacked more than twice a second gets
4 frames more. We have no race that needs it. It is there because a liar can hover on purpose, and each crossing costs every juror a signature.

## Frames that are undone

With firm gone as an answer to spikes, one case was left in `wifi`, in 1 race of 24. A seat dropped another's input on the strength of its own
verdict, which its own spike had kept from everyone. The rest struck it out before that frame.

| a frame with such a drop goes to the game | `wifi`, bystanders | `crash` | races of 24 with over 2 undone |
|---|---|---|---|
| at once | 0.06% | 0% | 1 |
| once a juror holds the verdict | 0.25% | 0.08% | 0 |
| the same, waking for the acknowledgement (16 races) | 0.17% | | 0 |
| the same as the second, but only on a line that is rough or late just now | 0.08% | 0.03% | 0 |

We kept the last. The search then found that a lenient juror signs "had" for an input that it has only waited 30 frames for, which a seat with no way
out believed. So on such a line its own input needs an acknowledgement too.

[A later rule](undone-frames.md) replaced this one, and the way that a seat turns firm. No rule closes the rest. A juror that has an input settles it at once, and may be the only one that has. Two seats whose
way out fails together go on acknowledging each other, and across the world they can't know for a round trip. So a seat can still have frames
undone if another's line fails in the same frame as its own, until it hears that it has been named.

## Where it stands

Median / p99 of 300 races on a fresh seed (`skidline sim FILE --races 300 --seed 8800 --set game.display_hz=60`). In one race of `home`, 5 frames were undone, and in the rest none.

| | `out` | worst stall | bystanders' stall | the poor seat's lag |
|---|---|---|---|---|
| `poor-wifi` | 1.2 / 2.6% | 1.4 / 3.1% | 0.14 / 0.34% | 12 / 16 |
| the same with a cap of 0, in 40 races | 2.4 / 4.3% | 2.1 / 3.7% | 0.53 / 0.95% | 7 / 8 |
| `poor-wifi-world` | 0.75 / 2.2% | 4.0 / 7.8% | 0.81 / 1.33% | 17 / 17 |
| `blips-world` | 2.75 / 3.0% | | 1.19 / 1.73% | |
| `loner` | 0 | 0.31 / 1.37% | | 14 / 14 |
| `home` | 5.9%, from its transfers | 0.45 / 2.0% | 0.14 / 1.34%, and a median freeze of 50 ms | 8 / 11 |
| `wifi` | 0.6 / 2.0% | 0.60 / 2.1% | 0.06 / 0.75% | 7 / 8 |

In one race of a hundred of `poor-wifi-world`, spikes happened to be few, so the poor seat took no delay, and far screens absorbed its clumps at a lag of 9. They did
not stall, so it was never in debt. A seat whose clumps take it beyond the allowance of its far peers now takes that much delay unasked.

A lag switch costs the others a fifth more than it did (1.13% against 0.94% at the median), since its owner no longer turns firm, and a drop no longer suspends it. Letting a seat come back
from sitting out with all but one blame still owed took the p99 from 1.56 to 1.47%.

Across the world the poor seat stalls twice for a long spike: once for the spike, and then for about 9 refreshes because it was dropped. It is then no
juror, and must wait for another's verdict on everyone, at their deadline of 12 frames. Quick verdicts from near jurors on
everyone did not help (4.55% against 4.42%, in 100 races). `ambush-world` is far from its aim of
2.5%, at 10.4% (100 races): a liar that returns only to drop out declares no delay, so each of its drops stalls everyone.

## Recorded cellular links

Three of Mahimahi's recordings, in place of the made-up link of `scenarios/more/cellular.toml`. Median / worst of 6 races, before and after.

| | `out` | bystanders' stall | frames undone | its lag |
|---|---|---|---|---|
| `Verizon-LTE-short` | 4.7 / 9.8%, now 3.0 / 6.5% | 0.22 / 1.24%, now 0.06 / 0.28% | 2.5 / 11, now 0 | 7, now 14.5 |
| `TMobile-LTE-short` | 2.3 / 3.9%, now 1.8 / 2.2% | 0.67 / 1.00%, now 0 / 0.22% | 2.5 / 21, now 0 | 7, now 15 |
| `ATT-LTE-driving-2016` | 56 / 84%, now 29 / 47% | 1.25 / 1.73%, now 0.83 / 1.22% | 7 / 9, now 0 / 4 | 8, now 15.5 |

## Who is still benched

The budget and its penalties are as they were, since with an accomplice among its jurors a liar can make every drop fail. In 400 races of the search,
three had an honest seat out for over 5 s with their lines up, all on links of 150 to 200 ms. One was only far from most of the others,
and such a seat now takes a delay once it is in debt. The other two had spikes of 340 ms, or a liar with a lag switch, and can still be benched.

## A bug that the search found

When *every* racing seat had an extra delay, frames were decided ahead of every clock. The clock's floor took the decided frame for proof of
someone's clock, so the race ran at up to twice its speed, and windows closed early. No scenario with one poor seat could show it.

## Why GGRS is smoother on `edge`

Our stalls there are single refreshes, a few in a race. The far inputs arrive with no time to spare, so each is sent twice, and both copies are
lost once in 2,500 times. With four far links that is six times in a race for each seat. The next beat's datagram then comes a frame late. GGRS at a
delay of 8 has that frame in hand at every seat, and so do we with one thread, whose lag is 8: 0.04%. At a mean lag of 7.5, half of the
screens have it and half don't, and a race's figure is that of its worst. A third copy would close the gap, for about 130 kbit/s more on top of 516.
We did not build that.
