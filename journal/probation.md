# What a drop costs across the world

One liar stalled the worst seat of `ambush-world` for 10.4% of its 15 s, and the aim was 2.5%, which is 22 refreshes. We listed each stalled refresh.
The liar dropped out four times. The first cost 11. Each of its three returns cost about 25:

- 10 to 13 for the three seats from which it hid its stream. They asked for a relay only once it was racing and they were stalled.
- 14 to 16 for the drop that followed, and not 11, because the record of its own return made every line busy, which adds 4 frames to a deadline.
- 2 to 4 more during the 30 drops. Each of those verdicts was given at 3 frames and took 8 to cross.

None of this is the budget's fault. A drop can't be known before the juror that is farthest from both ends has waited for the input and been heard. So a seat that keeps
the fixed delay costs 6 to 9 refreshes at the least, and the aim leaves room for two drops.

## What was tried

Median / worst of 18 to 36 races on 60 Hz displays, on seed 8800. Each row includes those above it, unless it says that it was not kept.

| | `ambush-world` | the same, with a liar that signs 6 frames early |
|---|---|---|
| before | 10.4 / 11.6% | |
| ask for a suspended seat's stream when another peer has more of it | 9.7 / 13.0% | |
| no time added on busy lines, on a far network | 7.2 / 8.5% | |
| probation from the first dropout: not kept | 2.0 / 3.9% | |
| probation from the second | 3.7 / 5.9% | 5.2 / 6.9% |
| a deadline for each link, put off for a missing input to that of the far jurors: taken out again at the end | 3.3 / 4.7% | |
| the rest of a gap is lacked at 2 frames, not 3 | 3.2 / 4.3% | |
| none of it is put off for 3 s after a drop, and only then is no time added on busy lines | 2.9 / 3.8% | 4.9 / 5.9% |
| no time added for hovering on probation, and a deadline of 0 for the rest of a gap | 2.5 / 3.3% | 2.6 / 4.2% |

**Probation is the jurors' policy, and the roll imposes nothing.** The first design had the roll impose a short deadline where it now benches. But three liars and two
bad links can have any seat charged. So probation goes by drops, which take every juror, and a seat that is only struck or benched never gets it. Jurors vouch for
such a seat only while it meets the short deadline, so there is no moment at which it races and can't. The snapshot is as it was.

**From the second dropout, not the first.** The first gives the better figure, but only because this liar takes no extra delay and so never gets back. Nor would an honest seat
whose cap is 0 among others whose cap is 10, after a single outage. And a laptop that crashed once would race for 16 s at a lag of 15. What is left of that price is in the threat model.

**A deadline for each link** cost `world` a little, 0.30% against 0.28% in 36 races, and so did 10 frames for all. A juror that gives up on a slow link must wait for another's word.
Waiting longer when a report shows that someone has the input made that 0.25%, and is kept. With all rows of the table `ambush-world` stalled 2.48 / 3.6% in 300 races on a fresh seed.
But a seat with nobody near was then put out again soon after 19 returns of 60, against 4 before and 2 with 12 frames for every link. Neither the long deadline for that seat, nor from it, mended that.
We did not find the cause, and took the deadlines for each link out. They are in the commit that added this page.

**The deadline of 0** took the place of 24 in the mark. For a seat with an extra delay it lost 3 more inputs in each gap (`blips-world` was out for 3.3%) and saved no stall, so such a seat keeps 3.

## Wrong guesses

- We left *every* gap that was dropped out of a link's usual age. A lag switch then never earned a longer deadline, and cost 0.2% at the median. But it was never charged either, and went on costing
  the farthest seat a refresh in each second, which was 1.3 to 1.6% at worst. Now only the gap that put a seat out is forgotten. What helps instead is that a seat with four gaps running
  must keep in time for 80 beats to come back, which a lag switch never does.
- With no time at all for busy lines after a drop, a restarted seat lost an input on its way back: its own votes held it up. It now gets the allowance, and a new process starts with no record.
- Restarting all eight in turn across the world ended with no quorum in 6 races of 100, against 1 before. A juror that had just caught up took every link for 20 frames long, and its
  deadline now rounded up to 30. Its verdict then came just as the others complained. The drop and the strike spoiled each other, and the next two restarts found no log to admit them.
  Having such a late juror say "had", so that only the strike happened, also gave 6 (with the change to leniency below that was not kept). What works is a quick drop: a juror that has just come back goes by
  the others' deadlines, and a lenient one lacks what many others lack. That gave none in 80.

## Two poor lines at once

The worst races of `home` are those in which the Wi-Fi seat has a spike during the download. The seat behind the full queue is a juror, is lenient, and held back its word for 30 frames, though the input
reached everyone else after 5. We had it say "had" at once. In 60 races of that part of `home` with a spike every 4 s, the worst bystanders' stalls added up to 401 refreshes, and had been 683.
But a seat with no way out believed that word, and in `stuck-peers-sign-on-among-three` showed 30 frames that were then undone. So it is not kept.

Two other kinds were left even then. The queue takes up to half a second to be noticed. And a spike of 20 frames has its seat named, after which the strike waits a second for the halt of the seat behind the queue.
Letting that seat lack everything would mend both, but a load that fills every queue at once would then drop steady seats. Saying "had" whenever half of the streams were
overdue was tried only together with the failed mend above, and was taken out with it.

## The worst seat of `wifi`

Nearly all of its stall is its own spikes, in which nothing arrives. A screen that has 4 to 5 frames in hand, and loses nothing else, stalls 0.57 to 0.50% at the median and 1.7% at the p99, by a
simulation of the spikes alone. So the aim of 0.55% is about that floor. An extra delay helps the others and not its owner. We changed nothing for it.

## Where it stands

Median / p99 on a fresh seed (`skidline sim FILE --races N --seed 5150 --set game.display_hz=60`). **These are from before the deadlines for each link were taken out**, which
makes a first drop across the world up to 3 refreshes dearer. The row of `home` also has the quick "had" that was not kept.
Without the deadlines for each link, `ambush-world` stalls **2.9 / 4.4%** (100 races on seed 6161).

| | races | worst stall | bystanders' stall |
|---|--:|---|---|
| `ambush-world` | 300 | 2.48 / 3.64% | |
| the same with `--set 'fault[0].frames=6'`, a liar that signs early | 60 | 3.1 / 5.5% | |
| `poor-wifi-world` | 300 | 3.48 / 7.1% | 0.86 / 1.48% |
| `home` | 300 | 0.36 / 1.97% | 0.11 / 1.09% |
| `dropout` | 150 | 0.77 / 1.26% | |
| `lag-switch` | 150 | 0.93 / 1.20% | |
| `blips-world`, which is out for 2.9 / 3.1% | 60 | 1.18 / 2.2% | |

With the same code, in 2 races of 8 s each, a cheater that signed 4 frames late kept all its inputs on `metro` and on `world`. At 6 frames it kept 100 and 47%, and at 8 frames
22 and 2%. With `false_delay` besides, those were 100 and 44%, and 21 and 3%.
