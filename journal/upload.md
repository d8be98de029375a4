# What a player pays in upload

This is the first attempt. [packing.md](packing.md) has the second, and the figures as they are now.

A one-bit input cost 370 to 710 kbit/s, on lines that a household shares. The aim was about a third less, with no figure of stall or
freeze getting worse. Only `edge` got there. Every further saving that was tried costs stall, or broke something.

| the worst seat of the median race, kbit/s | `metro` | `world` | `edge` | `jitter` |
|---|---|---|---|---|
| at `503df00` | 370 | 600 | 700 | 710 |
| the target | 230 | 480 | 520 | 580 |
| now | **364** | **513** | 489 | **594** |

That is `skidline sim scenarios/NAME.toml --races 28 --seed 7101`. All that follows has that seed and `--set game.display_hz=60`.
Stall is the **mean** over the races of the worst seat's, since a median moves in steps of one refresh. With 56 races of `world`,
means that are within 0.03 points of each other can't be told apart.

## Where it goes

The seat that sends most, in one race of each:

| | datagrams a second | IP, UDP, header and tag | reports | chain links | runs | relays | votes, receipts and digests |
|---|---|---|---|---|---|---|---|
| `metro` | 439 | 158 | 43 | 50 | 103 | 0 | 11 |
| `world` | 609 | 221 | 31 | 73 | 130 | 47 | 12 |
| `edge` | 612 | 222 | 31 | 74 | 123 | 29 | 12 |
| `jitter` | 677 | 246 | 44 | 77 | 162 | 52 | 19 |

A seat signs six times a second, and each run of about 110 bytes goes three times over each link, or four over a doubled one.
A datagram with one chain link and nothing else is 65 bytes, so sixty a second to seven peers are 218 kbit/s before any run or
report. **`metro` can reach 230 only with fewer datagrams.**

## What was kept

- A second path stands by only where an outage has been seen, and in the first 15 s.
- A report goes in every other beat, or every fourth to a far peer.
- A run goes three times, and then only while acknowledgements stand still. A near peer that waits for far ones in any case gets
  every other beat. The last step of this (`a8dab37`) left upload as it was, and took `world` from 0.29% to 0.27%.
- A claim has only the changes of its marks (`c507933`).
- A run has at most eight changes of the input. See "A stick", below.

## Fewer datagrams on one continent

28 races of each. The cells are mean stall, and mean freeze in `crash`.

| | `metro` kbit/s | `metro` | `crash` | `wifi` | `wifi`, bystanders |
|---|---|---|---|---|---|
| **sixty a second** | 364 | 0.000% | 0.014%, 23 ms | 0.58% | 0.13% |
| thirty, until an input comes with little to spare (`f0517da`) | 253 | 0.001% | 0.245%, 142 ms | 0.70% | 0.29% |
| the same, with each run twice and 15 reports a second | 217 | 0.052% | 0.367%, 208 ms | 0.73% | 0.31% |
| thirty on round trips under 65 ms | 324 | 0.007% | 0.118%, 83 ms | 0.91% | 0.60% |
| thirty on round trips under 35 ms | 344 | 0.000% | 0.021%, 28 ms | 0.60% | 0.17% |
| sixty, with each run twice | 347 | 0.003% | 0.015%, 26 ms | 0.58% | 0.14% |
| sixty, with 15 reports a second | 345 | 0.000% | 0.022%, 27 ms | 0.63% | 0.15% |

So the target can be met, and a race in which nothing goes wrong hardly shows the price. The wrong guess was that a link's spare
frames are unused. They are what makes a drop free: the deadline and the verdict's way back must both fit the allowance. A stream
that is a frame older most likely tips `witness.rs::deadline` over to its long wait. Going back to sixty at the first sign of
trouble is too late, since a crash gives no warning. None of these was kept.

## `world`

56 races of each, against 510 kbit/s and 0.27 to 0.29%.

| | kbit/s | stall | why not |
|---|---|---|---|
| a standby in every other beat | 491 | 0.33% | more stall |
| a run twice on links with time to spare | 494 | 0.30% | it stalls `metro`, above |
| a run twice, in the first and fourth beat | 495 | 0.28% | it takes `jitter` from 0.07% to 0.23% |
| runs that go back no further than is unacknowledged | 505 | 0.27% | little gain, and a backlog would take more signatures |
| a far peer's report in every eighth beat | 529 | 0.28% | acknowledgements seem to stand still, so runs are repeated |

The second and third had the fourth in them too, and fewer resent votes. A packed report would save about 11 kbit/s by arithmetic, which is not enough
either, and changes the wire. It was not built.

## `jitter`: met, and taken back

Against 601 kbit/s and 0.070%, in 32 races of each:

| | kbit/s | stall |
|---|---|---|
| a run in the first three beats, and not the first, second and fourth | 594 | 0.043% |
| in the first four | 609 | 0.037% |
| a report in every fourth beat | 590 | 0.063% |
| a checkpoint vote is not resent while a slow receipt may yet come | 592 | 0.064% |
| the first, third and fourth of these, where a link's jitter is high (`74f6eb7`, 56 races) | 579 | 0.049% |

A chain link that overtakes its run is of no use, so early copies both stall less and cause fewer requests. That commit passed the
smoothness gate. But with it the kept race `flood-crawl-two` broke: a seat was still running at the simulator's time limit. On 60
other seeds of that race it broke a promise in 4, and `6eb38c9` in none. The cause was not found, and three other commits lie
between those two. A full queue reads as jitter, so the guess is that votes and reports then come too seldom. It is worth another try
with queues told from jitter, or with only the first of the three parts.

## A stick

An input that changes in every frame needs a signature in every datagram. The karts have one button, so for this a trial build
put 32 random bits beside it. 8 races of each, with upload and mean stall:

| | `metro` | `world` | `edge` | `jitter` |
|---|---|---|---|---|
| runs back to all that is unacknowledged | 724, 0.00% | 937, 1.17% | 847, 4.91% | 876, 0.32% |
| **at most eight changes in a run** | 721, 0.00% | 740, 1.20% | 745, 3.18% | 746, 0.10% |
| a button in every frame (`--set game.presses_per_s=30`), before | 619, 0.00% | 737, 1.05% | 744, 3.11% | 751, 0.09% |
| **and after** | | 736, 0.72% | 738, 1.59% | |

On a far link 17 frames are unacknowledged at any time, and repeating them all took the room of the second datagrams. The fear was
that an outage of over eight frames would now leave a gap. With 16 bits and outages of 200 ms, `world` went from 3.29% to 2.84% and
`metro` from 0.44% to 0.41%. `dropout` went from 1.93% to 1.75%, `wifi` from 0.63% to 0.65%, `home` from 0.71% to 0.80% and `crash`
from 0.06% to 0.08%. With 8 races, none of those last four is a sure change.

**A stick still doubles the upload on one continent, and stalls far networks of 1,000 kbit/s** four to thirty times as much as a button.
Two signed datagrams a beat to four far peers don't fit the 800 kbit/s that may be used. Such a game should round its stick coarsely.
