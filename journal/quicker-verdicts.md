# Quicker verdicts, and what a drop waits for

[Holders](holders.md) and [the outvoted juror](drops.md) came with a debt: beside a poor line, bystanders stalled up to twice as much, and more inputs were dropped. Lag on one continent was also 0.7 frames over its goal.
All figures are simulated at 60 Hz. Trials are means of 8 to 32 races on seed 7, with the switches of [`quicker-verdicts-trials.patch`](data/quicker-verdicts-trials.patch), which also has the counters.

## Where the debt came from

Each cell is the bystanders' stall and the poor seat's lost inputs, in per cent.

| | `poor-wifi` | `poor-wifi-world` | `blips-world` |
|---|---|---|---|
| before | 0.37, 1.39 | 0.75, 1.21 | 1.35, 3.07 |
| nobody is outvoted | 0.34, 1.30 | 0.71, **0.84** | 1.33, **2.71** |
| the deleted wait for a cell that another holds | | 0.76, 1.15 | 1.35, 3.07 |
| the deleted wait as long as two other jurors | | 0.75, 1.21 | 1.35, 3.07 |
| the deleted deadline of 0 for the rest of a gap | | 0.75, 1.23 | 1.35, 3.23 |

So the deleted rules were innocent. The lost inputs are the outvoted juror's: a neighbour alone no longer saves a cell. The stall is that of holders, which shortened the cushion while a drop still waits for words.
These are the stalled refreshes of a race, over all seats with no spike of their own, by what the next frame lacked.

| | `wifi` | `home` | `poor-wifi` | `poor-wifi-world` | `blips-world` |
|---|--:|--:|--:|--:|--:|
| a cell, or the verdicts that drop it | 10 | 3 | 5 | 9 | 36 |
| verdicts on a cell that is here | 5 | 14 | 4 | 6 | 1 |
| words on a drop | 45 | 33 | 50 | 119 | 86 |
| firmness, holders or words, with no drop | 17 | 23 | 19 | 26 | 6 |

A cushion that ignored verdicts would be 0.5 frames shorter on `metro` at a delay of 4, on `adjacent` and on `world`, and 1.1 on `jitter`. One that ignored holders would be 0.5 shorter on `world`, and the same elsewhere.

| the mean seat's kbit/s | headers | reports | own runs | own links | relays |
|---|--:|--:|--:|--:|--:|
| `metro` | 126 | 52 | 59 | 36 | 1 |
| `world` | 128 | 62 | 78 | 37 | 60 |
| `jitter` | 194 | 60 | 166 | 51 | 42 |
| `edge` | 130 | 63 | 77 | 38 | 21 |

## What was built, and what each gains by itself

1. **The word on a drop goes at once,** in a datagram of its own, and the node wakes for the verdicts. Bystanders' stall: `poor-wifi` 0.37 → 0.30, `wifi` 0.31 → 0.27, `blips-world` 1.35 → 1.30.
2. **No verdict has slack while a stream is overdue.** The frame with the drop had been waiting for the "had"s on its *other* cells. Added to 1, `poor-wifi` 0.32 → 0.23.
3. **A stream that is quick again is signed for as soon as the rest,** on any network. It had been so only among near seats, and two poor lines made `home` seem far. Added to 1, `home` 0.29 → 0.24.
4. **On one or two continents, verdicts have no slack where that sets the lag.** `metro` at a delay of 4 goes from 5.13 to 4.5 and `adjacent` from 7.22 to 6.7, for 25 kbit/s. After a late cell the slack stays until the next signature, which halved the price.
5. **On a far network, a seat that signs early is waited for** as long as the farthest, unless its last gap was long. `poor-wifi-world` loses 0.79% of its inputs, for 1.21. The bystanders' longest freeze is 150 ms, for 117.
6. **No standby relay where the cushion outlasts an outage by 150 ms.** The worst seat on `world` uploads 383 kbit/s, for 403, and stalls 0.079%, for 0.070. `edge` has 348, for 361.

## What the tests took back

Rule 4 first also fired on `metro` at a delay of 6, by a display's phase, and rule 3 on `jitter`: 20 kbit/s more on each. Among five seats all 60 ms apart it took a frame of lag and gave 0.2% of stall,
since the slack had been hiding late wake-ups. So it now needs a frame more at the usual allowance, and leaves out the nearest streams. That gave back part of its gain.

These are on seed 1, which nothing was tuned to, and together with the changes for full uplinks. They are 100 races each, but 16 where marked.

| | before | after |
|---|---|---|
| lag: `metro` at a delay of 4; `adjacent` (16) | 5.21; 7.14 | 4.66; 7.08 |
| bystanders' median stall: `poor-wifi`, `poor-wifi-world`, `blips-world` | 0.36, 0.81, 1.34 | 0.20, 0.65, 1.18 |
| the same on `wifi` and `home` (16) | 0.31, 0.30 | 0.25, 0.25 |
| inputs dropped: `poor-wifi`, `poor-wifi-world` | 0.19, 0.16 | 0.19, 0.12 |

With two liars on a near network, `split_log` asked for its admission after everyone had prevoted the record of its suspension, and split a round only by chance. It now asks a frame before that, which splits one on 3 seeds of 4.

## What lost

| | gain | price |
|---|---|---|
| 4 on `world` | 0.2 to 0.3 frames | 30 kbit/s, and 77 public-key operations where the cost gate allows 70 |
| 4 on `jitter` | 0.8 frames | 150 kbit/s |
| 4 on near streams; on `edge` | none | 10 to 50 kbit/s |
| 5 whatever the last gap | none | 1.4 frames and a quarter more stall on `blips-world` |
| 6 with 130 ms | 25 kbit/s more | stall of 0.09% |
| a cushion that reaches 16 ms further, so as to cover words | `poor-wifi` 0.22, `wifi` 0.27 | 0.7 and 0.5 frames |
| easing back at two fifths of the speed | `blips-world` 0.95, `poor-wifi` 0.28 | 1.2 and 0.4 frames |
| staying a frame behind for 20 s after a second stall | `poor-wifi` 0.22 | 0.6 frames |
| no hurry for the rest of a gap | 4 to 10% fewer lost inputs | up to 6% more stall |
| signing early for a seat that is about to return | `dropout` 0.61 → 0.57 | a rule |
| no second datagrams on `jitter` | 87 kbit/s | 0.8 frames |
| no third copy of a run on far links | 8 kbit/s | a sixth to a third more stall |

It was a wrong guess that waiting out spikes would end the stalls on one continent. The lab's spikes have exponential lengths, so a longer wait only makes the drops rarer and dearer.

## What is left

- The inputs that the outvoted juror costs on `poor-wifi` and `blips-world` are not taken back, nor the poor seat's half frame of lag.
- On `wifi` most of the stall is each line's *first* spike, before it signs sooner: 5 frames of deadline, and two crossings. Only a line known from earlier races avoids that.
- `jitter` can have its lag or its upload, and 0.8 frames cost 90 to 150 kbit/s. Both need a cell to be firm on acknowledgements, with no signed verdict. That has no argument.
- The first frames after a readmission stand only on words, which stalls every screen on `world` for 3 to 5 refreshes.
