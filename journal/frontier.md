# Beside a server and an oracle

**The problem.** A studio chooses between us and a server, and we were compared only with GGRS. Nothing said how much of our stall physics needs, or what the rest waits for.

**Options.**

- *A real server product.* None runs on a virtual clock through our network model, and on real clocks 800 races would meet other spikes. Not built.
- *A server as a node in the simulator.* It would be a second netcode to keep up, and its figures would be those of our tuning of it. Not built.
- *A model, worked out after the race from the same dice.* Outages, spikes and held jitter are functions of the seed and the time, so it meets exactly the same ones. This is `skidline population --frontier`.

The models are kind to the server: it has no last mile, never fails, sends everything twice, and pays for no physics. They are unkind in one way: its margins follow one simple rule, which nobody has tuned.

## What they showed, before the cliffs were mended

200 races of seed 9100417, to which nothing was tuned. Each cell is the lag in frames / mean stall in per cent / the percentage frozen for over 250 ms / inputs lost.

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

## What was wrong

A model's first margin came from its delays over the whole race. For one player the oracle then had a lag of 64 frames, which is the cap of a second. It now goes by the first second and a half. The tables above are from before that.
