# Beside a server and an oracle

**The problem.** A studio chooses between us and a server, and we were compared only with GGRS. Nothing said how much of our stall physics needs, or what the rest waits for.

**Options.**

- *A real server product.* None runs on a virtual clock through our network model, and on real clocks 800 races would meet other spikes. Not built.
- *A server as a node in the simulator.* It would be a second netcode to keep up, and its figures would be those of our tuning of it. Not built.
- *A model, worked out after the race from the same dice.* Outages, spikes and held jitter are functions of the seed and the time, so it meets exactly the same ones. This is `skidline population --frontier`.

The models are kind to the server: it has no last mile, never fails, sends everything twice, and pays for no physics. They are unkind in one way: its margins follow one simple rule, which nobody has tuned.

## What they showed, before the cliffs were mended

200 races of seed 9100417, to which nothing was tuned, by the rules of `4351253b`. Each cell is the lag in frames / mean stall in per cent / the percentage frozen for over 250 ms / inputs lost.

| | we | server, our lag | server, least lag | server, rollback 60 | oracle, our lag (its least lag) |
|---|---|---|---|---|---|
| everyone | 7.7 / .50 / 6.9 / 11 | 7.8 / .24 / 5.2 / 15 | 3.6 / .30 / 8.2 / 17 | 2.0 / .12 / 1.6 / 16 | .18 / 3.5 (2.3) |
| wired | 6.95 / .18 / 0 / 0 | 7.0 / .005 / 0 / 0 | 2.8 / .006 / 0 / 0 | 2.0 / .003 / 0 / 0 | .001 / 0 (1.8) |
| Wi-Fi | 7.3 / .47 / 3.2 / 5 | 7.3 / .26 / 2.8 / 12 | 3.5 / .30 / 3.2 / 13 | 2.0 / .18 / 1.7 / 12 | .23 / 2.8 (2.2) |
| poor Wi-Fi | 10.4 / .99 / 29 / 24 | 10.5 / .55 / 23 / 19 | 5.8 / .82 / 31 / 30 | 2.0 / .10 / 3.3 / 23 | .31 / 13 (3.2) |
| cellular | 9.9 / .75 / 23 / 27 | 9.9 / .49 / 11 / 28 | 4.6 / .70 / 36 / 35 | 2.0 / .09 / 2.2 / 32 | .28 / 3.3 (2.7) |

We lose 4 to 5 frames in every group, and everyone pays for the others' spikes. We lose fewer inputs, since we wait when most players are cut off.

| cause | everyone's stall, % | of that, the oracle's too | wired players' stall, % |
|---|--:|--:|--:|
| own cut | 31 | 30 | |
| own spike, either way | 24 | 7 | |
| another's first spike | 16 | 0 | 46 |
| another's later spike | 9 | 0 | 30 |
| two others at once | 7 | 0 | 8 |
| own download or upload | 6 | 1 | |
| another's cut, crash, quit or transfer | 5 | 0 | 14 |
| the start, a readmission, or no event | 2 | 0 | 4 |

Of wired players' stall, 59% waited for words on a drop, 22% for a decision, 14% for holders and 5% for the screen.
Everyone's stall at p99 is 13 people in 200 races, and two long cuts hold most of them. Don't judge it on under 800.

## How a wait is told

The first trial asked the node why its next frame was held, by a method that copied the rules of finality and so would change with them. The lab now notes only when each frame was decided, and reads from the trace when it was settled.
The two agree on the one figure that both gave: 59% for words on a drop, against "about 60". The price is that a missing input, missing verdicts and a strike are one column.

## After the cliffs

**"After" is `3a327e01`, which failed the gate.** Its parts came back one at a time, and [unreleased.md](unreleased.md) has any that did not.

800 races of 60 s, before and after the changes to the jury, the uplink and the screen. The two are `29fc81e0` and `3a327e01`. Nothing was tuned to the second seed. The last three rows are 100 races each of `smooth`, whose stall at p99 was 0.14% in all.

| | seed 1: before | after | goal | server, our lag | seed 9300611: before | after | server, our lag |
|---|--:|--:|--:|--:|--:|--:|--:|
| everyone's stall at p99, % | 4.61 | 2.99 | 2.8 | 2.50 | 6.27 | 4.91 | 4.52 |
| everyone's lag | 7.64 | 7.64 | 7.64 | | 7.75 | 7.72 | |
| inputs lost by each | 8.16 | 8.24 | 8.57 | 10.3 | 8.74 | 8.87 | 11.8 |
| wired players' mean stall | 0.16 | 0.15 | 0.08 | 0.005 | 0.20 | 0.19 | 0.004 |
| the same at p99 | 0.99 | 0.91 | 0.5 | 0.08 | 1.28 | 1.03 | 0.08 |
| wired players frozen, % | 1.13 | 0.47 | 0.3 | 0 | 0.97 | 0.76 | 0 |
| their lag | 6.91 | 6.91 | 6.9 | | 6.93 | 6.91 | |
| the same at a chosen delay | | 5.89, stalling 0.25 | 5.2 | | | | |
| lag on `world` | 11.19 | 11.02 | 10.5 | | | 10.99 | |
| on `jitter` | 11.75 | 10.75 | 10.5 | | | 10.74 | |
| on `edge` | 16.04 | 16.04 | 16 | | | 16.03 | |

**Most goals are missed.** The tail came down to within 0.8 of the oracle's, which is 2.25 and 4.17. Wired players gained little but fewer long freezes.
What stands in the way is as it was: 60 and 48% of their stall waits for words on a drop, and 70 and 60% comes with another's spike. Records of lines take it only to 0.13, for 0.15 frames of everyone's lag.

Before, the checker flagged race 546 of the second seed: seat 3 went out before the line, was not back by the result, and kept its place. After, it flagged nothing. That was not traced, so it may be luck.

In 200 strained races with records, with a LAN in each house and part of a slow game's time spent on drawing, on the second seed, a quarter of all stall has no event, and the lag at p99 is 31 frames. So some races live with a full line from end to end. They were not traced either, and are the next thing to look at.

## The screen's changes alone

800 races of seed 1 at `bdc34aaf` leave wired players as they were: a stall of 0.158 / 0.98% at a lag of 6.92, for 0.160 / 0.99 at 6.91. This is where it goes, in per cent of their stall, by what the frame waited for.

| cause | all | a decision | words on a drop | holders | the screen |
|---|--:|--:|--:|--:|--:|
| another's first spike | 41.1 | 5.1 | 30.8 | 4.0 | 1.2 |
| another's later spike | 29.0 | 7.6 | 16.9 | 3.8 | 0.7 |
| two others at once | 12.9 | 6.2 | 4.9 | 1.6 | 0.2 |
| another's crash, cut or transfer | 10.1 | 1.6 | 6.8 | 1.4 | 0.3 |
| the start, a readmission, or no event | 6.9 | 0.9 | 0.8 | 3.7 | 1.4 |
| all | 100 | 21.3 | 60.3 | 14.6 | 3.7 |

Only 3.7% is the screen's own, so no pacing can halve it at this lag. The goal of 0.08 needs nearly all of the wait for words on a drop to go. All 17 freezes are of two others at once. No new design was tried.

## What was wrong

For one player in 1,300 the oracle has a lag of 64 frames, which is its cap of a second. The guess was that a model's first margin came from its delays over the whole race.
It now goes by the first second and a half, and the first tables above are from before that. But another seed has such a player still, again on a thin line.
Its inputs always count with the oracle, so this may be the true lag behind a download's long queue. It adds 0.1 to the oracle's mean lag, and ours are not touched.
