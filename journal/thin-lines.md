# Thin and shared lines

## The problem
Under about 350 kbit/s a seat, a race collapsed. The [estimate of the uplink](queues.md#the-uplink) never fell under 352 kbit/s, and took a queue that then stayed for another program's, and sped up.
One seat put 580 kbit/s on a line of 192. Links within a house hid the queue as well. Told its limit, the same race fitted 170 kbit/s, so the scheduler was sound and only the estimate was wrong.

The wrong assumption was that a queue which outlasts holding back is not ours. That is so only if the line is known to have room for what is still sent.

## The design
- The narrows are a second limit beside the old estimate. The countdown takes more than the race, so it is the test: a line that queues 30 ms in the first 2.5 s is drained, and starts again at 176 kbit/s.
  It rises by 1.5% a second, and that share doubles every 4 s for each queue there has been. So a line that only an upload filled is free within 20 s. A queue that no draining shortens frees it too. A line that shows no queue then is never held back.
- The narrows take only a queue that more links show than can be liars'.
- The old estimate goes by the links that leave the house. Liars can be all of those, and so it falls no lower than 352 kbit/s unless all links agree.
- A narrow line has a *stride*: each link gets a datagram in one beat of 2 to 8, by what there is for it. The wire is the same.

## Measured
The worst seat's stall in per cent, and its lag. *Simulated* is the median and the worst of 4 races of 14 s, on the seed that the stride was chosen on, and before the stride went by the rate (which the rows of 192 and 128 have, in 12 s).
*Real* is one `skidline race` of the scenario's own length, on a machine with a load of about 140 that woke its peers 5 ms late. Nobody was put out in any.

| `scenarios/more` | before | simulated | lag | real | lag | goal |
|---|---|---|--:|--:|--:|---|
| `all-on-256` | 92 | 0.36 / 1.15 | 13 | 0.84 | 14 | 0.5 |
| `four-share-1000` | 71 | 0.24 / 0.96 | 10 | 0.77 | 9 | 0.5 |
| four on 500, with a LAN | | 0.61 / 1.19 | 9 | | | |
| `nine-share-3000` | 68 | **0.96** / 1.91 | 9 | 1.10 | 9 | 0.5 |
| the same on 1,500, with `lan_ms = 0.5` | | 0.00 / 0.23 | 9 | 0.85 | 8 | 2 |
| `one-on-192` | put out | 0.42 / 1.38 | 7 | 1.10 | 7 | never out, at 8 |
| the same on 128 | put out | 0.70 / 1.81 | 17 | 1.02 | 16 | 2 |

## The first design, with hubs
A seat that was alone in being short of room sent its inputs to two near *hubs*, and the rest asked those for them. It is at `099137bf`, and [a patch](data/thin-lines-hubs.patch) has a later form that replaces hubs which starve the rest.
The worst seat's stall in per cent, as the mean and the worst of 8 simulated races, on seeds 101 to 108 that nothing was tuned to. Races are of 20 s, or 12 among twelve. *Before* is of other seeds, on `f667d6cb`.
*Real* is one `skidline race` on a machine with a load of about 90, and the last three of those woke late.

| `scenarios/more` | before | now | mean lag: seat 0, all | real | goal |
|---|---|---|---|---|---|
| `all-on-256` | 92 | 0.34 / 0.59 | 11.0, 10.9 | 0.59 | 0.5 |
| `four-share-1000` | 71 | 0.12 / 0.42 | 7.9, 7.8 | 0.26 | 0.5 |
| `one-on-192` | put out, at a lag of 24 | 0.21 / 0.59 | 6.2, 6.3 | 0.59 | never out, at 8 |
| the same on 128 | put out | 1.44 / 2.03, and 31 inputs lost | 12.4, 8.6 | 3.3 | 2 |
| and remembered | | 1.12 / 1.37, and 7 lost | 10.0, 9.0 | | |
| `nine-share-3000` | 68 | **0.56** / 0.97 | 8.1, 8.5 | 0.67 | 0.5 |
| the same on 1,500, with `lan_ms = 0.5` | | 0.17 / 0.42 | 6.7, 7.4 | 1.08 | 2 |
| the same with no LAN | 99 | **98**, on the trial | | | 2 |
| four on 500, with a LAN | | 0.28 / 0.59 | 7.2, 7.8 | | |

Good lines pay nothing: 100 races of the population (`--seconds 20 --seed 4242`) give the same table as before, in every digit.

Nine behind 1.5 Mbit/s with no LAN have 166 kbit/s for eleven links each. A datagram in every fourth beat, with its runs, takes about 180 by arithmetic. So that needs one seat to speak for the house, and real housemates have a LAN unless they all hide behind a relay.

A fault on such a line costs more than on a good one, though every promise held. Each is the mean of 4 races of 16 s, with 3 s of absence.

| | stall, % | freeze, ms | back in, s |
|---|--:|--:|--:|
| on 192, one hub crashes | 1.4 | 113 | 0.7 |
| both do | 3.7 | 317, and the thin seat is put out in 2 of 4 | 0.9 |
| the thin seat does, on 192; on 128 | 2.1; 3.0 | 133; 129 | 1.6; 2.6 |
| one of four behind 1 Mbit/s does | 3.5 | 192 | 1.4 |
| one of all on 256 does | **11** | 675, and 2,017 at worst | 3.4 |

## Why the hubs went
[A reading](second-reading-of-links-and-lines.md) said that three liars could keep a wired seat out. They could: `a-faked-queue-in-a-hall` broke a promise in 2 of 2, and the victim was out for 20 and 99% of the race. With a queue that more than the liars must show, it stalls 0% and loses nothing.

That left liars who are the hubs of a line that is thin, or that an upload made seem so. On 192 kbit/s the seat was out for half of the race. Three ways to save the hubs failed.

- **Hubs only on a line whose spacing is slow.** A narrow line has too few pairs to show any speed, and one that overflows showed 500 to 800 kbit/s for 128.
- **Telling a transfer by how fast its queue goes.** No queue of ours can drain faster than a second in a second. But reports show it in steps, and on 256 kbit/s it seemed to drain at 1.3 to 6.5.
- **Replacing hubs when more peers are starved than can be liars.** The seat was still out for 16% at the median, and liars can end all hubs by skipping beats.

The wrong assumption was that every link needs a datagram in every fourth beat. The first trial of fewer datagrams had kept that bound. Cells are the worst seat's stall, its lag and the suspensions, as medians of 4 races of 14 s.

| on 128 kbit/s | stall, % | lag | put out |
|---|--:|--:|--:|
| a beat in four at the least | 2.8 | 26 | 3 |
| hubs | 1.1 | 12 | 0 |
| a beat in eight at the least | 1.8 | 13 | 1 |
| and even gaps, at 130 bytes a datagram | 1.2 | 13 | 1 |
| **the same at 170** | 1.2 | 11 | 0 |

- **A stride of eight while the first queue drains** put out a seat whose queue was an upload's, in 2 of 3 races where none was before. The stride now goes by four fifths of the rate. That costs the seat on 128 kbit/s about 5 frames of lag in a short race.
- **A line that seemed to have just enough** ended the trial, but one that overflows seems so by chance: 1 of 4 races on 192 kbit/s collapsed. Such a line now needs a queue of 120 ms.
- **The doubling** costs nothing at the median of 20 s on 256 kbit/s (0.42% either way), and 0.7 frames of lag.
- **An extra delay for the stride** took the stall on 192 kbit/s to 0, at a lag of 9. But on all 256 it rose to 1.7%, so it is out.

## What was tried
The first row is a trial on `f667d6cb`. The rest are of [a second](data/thin-lines-trial.patch), with a switch for each, in 2 or 3 races. Cells are the worst seat's stall, and the thin seat's lag where that matters.

| | all on 256 | four on 1,000 | nine on 3,000 | one on 192 | one on 128 |
|---|---|---|---|---|---|
| a floor of 80 kbit/s, and a slow start for everyone | 0.09 | 0.08 | 0.7 | 0.5, lag 7 | put out |
| the countdown as the test, then 40 kbit/s more each second | 0.34 | 1.19 | 1.43 | 0.43, lag 11 | put out |
| and an even stride, in place of the scheduler's skipping | 0.25 | 0.98 | 3.80 | 0.51, lag 11 | put out |
| fewer bytes: each run once, and gossip only with inputs | | | | 0.30, lag 9.5 | put out |
| hubs under 26 kbit/s a link | | | | 0.59, lag 7.5 | 1.30 |
| 4 kbit/s more each second, and hubs only while draining | 0.23 | 0.06 | 0.51 | 0.70, lag 7.7 | 1.23 |
| the same, and hubs under 36 kbit/s a link, whoever else is short | **24** | 0.25 | **47** | 0.48, lag 7 | 0.70 |
| and every other beat to them, from 112 kbit/s | 86 | 0.37 | 80 | 0.31, lag 7 | 0.51 |

- **A slow start for everyone** cost 0.2 frames of lag on good lines.
- **Probing into the race** was most of the stall on shared lines. It ends in a queue, which every screen sees, and the rate that it finds gains little.
- **Fewer datagrams** were the wrong guess for 128 kbit/s. At one beat in four a seat still sent 170 kbit/s in the countdown, since marks change in most frames then, and each change is a signed run to all seven. So the queue never drained, and passed for another program's. Hubs send each run twice.
- **Hubs for all who are short** make thin seats relay for each other. So there are none once more than one other racer skips beats.
- **The spacing of datagrams** was to tell a thin line's speed. It needs more witnesses than can be liars, and a seat that skips beats never had enough pairs on four links. The probes took about a tenth of the line, so a narrow one sends none.
- **A link as a housemate's by its present round trip** broke `firm-by-a-queue-from-the-start`. Among near peers, two with downloads seemed to be all who were outside, and their queues everyone's own. It goes by the link at its best, and takes three outside, or more than are inside.

## Remembering a line
Only the native `Player` had a record, and `host` and `join` gave each race a folder of its own, so no later race found it. Now [one rule](../crates/sync/src/line_flaw.rs) serves a file and a tab's local storage.
A thin uplink is not remembered. On 128 kbit/s that took the stall from 1.2 to 0.6%, and 2 frames off the lag. But a stale record gave a wired seat an extra delay in 4 of 4, and one rival in a duel could plant it. The code is at `3d964249`.

A party [sees spikes](../crates/party/src/spikes.rs) in its own datagrams, at no cost in traffic: silence, and then late ones from several members at once. Each link has four a second, so a spike holds about three, and it takes some spikes until most members have been witnesses.
In the test, eight of 120 ms are enough, and no other member takes them for its own. How often a real lobby lasts so long is not measured. A lobby's traffic is too light to show a thin line, and a league has no lobby.

## A big state on a thin line
A rejoin with 1 MB among three had become [slower than in version 6](join/the-rules.md#a-line-that-overflows-seems-fast). There were two causes.

- The first pieces made a queue before any spacing was known. The cut went by the last second's use, so to the floor, and recovery took a minute. While it serves, a line now recovers 16 times as fast, up to 95% of its speed.
- One packet holds two pieces, and each peer got one packet a beat. That is 550 kbit/s on any line, which was also version 6's limit. More now follow while they leave within the beat.

| seconds to rejoin, mean of 2 | 150 kbit/s | 500 | 1,000 |
|---|--:|--:|--:|
| version 6, a median of 8 | 39.2 | 11.4 | 8.2 |
| before | 39.4 | 14.5 | 9.3 |
| only the larger share of the speed | | 14.3 | 9.3 |
| now | 39.4 | 11.7 | 6.5 |

On 100 kbit/s those two overflowed the line, and 1 of 4 fetches never ended. So a line that has queued at the slowest rate gets neither.

With the narrows' pace it took 53 s at 150 kbit/s, so those stand aside while a big snapshot is served, and such a line overflows as before.

A bystander's longest gap during a fetch was over 42 ms in 4 of 96 races before, and 76 at worst. It is now 2, and 47 (`--seed 500`, on the network of the test). That may be chance: nothing was aimed at it.
Most gaps of two frames come 300 to 370 ms after the restart, which is about when the admission is voted on. That was not traced.

## Left as it is
- A line that narrows after the first seconds is not found, and collapses as before. Its queue looks like an upload's, and to try a long stride on every upload would put out seats that now race.
- A rejoin where all have 256 kbit/s stalls 6.3% of a race of 16 s, with a freeze of 183 ms (medians of 4). The first design had 11% and 675.
- Beside three liars of eight every frame needs each honest seat's word, and a narrow seat gives that only at its stride. All then stall 43% beside a line of 192 kbit/s, which is not put out.
  An upload that ends in the countdown has the same effect until the stride is gone: 18% of a race of 14 s, where it was 0.7%. In 2 of 8 the seat lost an input or two that it signed within a second of the upload. With no liars it is 0.1%.
- A seat that is out and fetches a big snapshot switches off the narrows of whoever serves it. That line then overflows as it always did.
