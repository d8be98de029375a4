# Who is on the jury, and how many are outvoted

This follows [who can drop an input](drops.md). The rules are in [the wire](../docs/wire.md#verdicts). The argument is as before, since it holds for any jury and `x` that the roll fixes.

## The problems

- Poor lines left the jury in seat order, down to a bare quorum. So the worst line could stay, with nobody to outvote it.
- Three lines that failed at once on one continent froze the rest for 540 ms, and two crashes across the world for 575 ms. Both took a strike.

## What a strike must wait for

Say that three seats of eight fall silent. The other five can't tell that from this: the three are honest and timely, on links of Δ, and three of the five lie. The liars acknowledge the three's cells, which then have six holders and are final.
Acknowledgements are not signed, so no proof ever comes of it. The two honest seats must therefore not go on without those cells before Δ has passed. A strike does wait just that long, for the three to be out of touch.
Less the allowance, and with the crossings that follow, that is over 300 ms on one continent and about 470 across the world. **So no strike can reach the goals of 200 and 300 ms.** Verdicts can, since a liar who tells both sides has signed twice.

## What was built

**The worst line goes first, and a spare juror stays.**

**Two are outvoted where that costs no lag. This was built, and [lost](#why-two-are-not-outvoted).** [A drop by a quorum](drops.md#what-was-built) had lost because every frame waits for one more verdict. But on one continent at the usual delay, verdicts come before the screen needs them.
So each juror says whether it *has room*: marks cross within half of its allowance, and it has no extra delay. If all have, `x` is 2. That is said in the place of a juror's deadline for itself, so no byte is added.

**No strike is asked for while verdicts can still decide.** Two streams that had stopped were complained of at once, by a rule from when every juror had to agree. Across the world that naming came just before the verdicts, which would have done.
The wrong guess, in [drops](drops.md#when-exactly-one-juror-had-it), was that a last cell often reaches just one neighbour there. In the logs of six races it never had.

| the bystanders' freeze, median and worst of 20 races | before | now |
|---|---|---|
| `three-gaps-at-once` | 542, 558 ms | **81, 180** |
| `two-crashes-across-the-world` | 576, 609 | **225, 250** |

On `metro` the lag is 6.13 frames with room and without, in 3 races of 15 s. These are 150 races of `skidline population --seed 77`. Each row but the first has the second's jury.

| | lag: everyone, wired | wired stall: mean, p99 | frozen %: everyone, wired | inputs lost |
|---|---|---|---|--:|
| before | 7.62, 6.82 | 0.23, 1.73 | 10.2, 1.4 | 8.60 |
| **the worst first, and a spare** | 7.65, 6.82 | 0.23, 1.19 | 9.8, 1.0 | 8.72 |
| room, by the jurors on good lines alone | 7.70, 6.84 | 0.22, 1.15 | 10.2, 1.4 | 8.87 |
| shorter deadlines | 7.64, 6.82 | 0.21, 0.99 | 9.7, 1.0 | 8.89 |
| [promises](promises-of-jurors.md), in every race | 7.54, 6.74 | 0.22, 1.01 | 9.3, 1.0 | 8.71 |

The wired players who froze are 3 or 4 people. These lost:

- **Room by the good lines alone** kept poor lines on the jury, and cost them 0.2 frames. Now every juror must have room.
- **Room if marks cross within 3 frames** never applied on `metro`, where they take 4.
- **[Deadlines of 3 frames at least, and not 5](data/juries/shorter-deadlines.patch)** gain wired players a tenth of their stall. But the deadline then passes a frame before a juror can see that everyone is late, so one whose own line hiccups lacks them all.
  `nobody_is_lacked_or_blamed_when_everyone_is_late_at_once` fails. The table of bugs passed on its first seeds. A deadline of one frame over the usual age would keep that test, and was not measured.

## Why two are not outvoted

Room is the only design that mends `three-gaps-at-once`, and its code is in `7187342a`. It is out, and so that race still freezes for about 540 ms, against a goal of 200.

Three silent seats can't be told from one that has died and two that had its input and are slow. So to go on without them is to drop an input that two honest rivals had in time.
The brief says that an input counts once it is received. Version 6 needed one such rival, one outvoted juror makes that two among six or more, and room would make it three in the most usual race of all.
It also lets a gang choose between two and three honest jurors for a drop, which no liar of the lab has tried. Three lines seldom fail in one frame, and the population above gained nothing from it.

The test of a dying peer's last inputs wants two rivals among eight, as before, and also one among four or five, where nobody is outvoted.
Three silences take a strike.

## A limit that it first missed

*The patch* below is the worst line first, the spare juror, no needless strike and promises. It missed one limit of `smooth` by 0.01 frames, and no limit was to be raised.
These are 100 races of seed 1 in `two-crashes-world`, whose lag may be 14.1.

| | median stall % | median freeze, ms | mean lag |
|---|--:|--:|--:|
| before [the screen followed a queue](downloads.md) | 6.65 | 550 | 13.83 |
| that, with the patch | 2.78 | 217 | 13.83 |
| the tree | 5.65 | 550 | 14.09 |
| the tree, with juries and promises alone | 5.80 | 567 | **14.20** |
| the tree, with the patch | 2.59 | 217 | **14.11** |

So the lag came with the screen's change, and the wrong guess was that a shorter freeze had cost it. A screen may now stay 6 frames behind the newest wait, and on a far network that wait is long with no trouble at all.
These were then tried in `Cushion`, each by itself, on top of the patch. Only this row was run.

| | median stall % | mean lag |
|---|--:|--:|
| a cap of 200 ms, and not 208, which was the first guess | 2.58 | 14.10 |
| easing back even while frames come late | 2.59 | 14.09 |
| no wait of over 416 ms is remembered | 2.59 | 14.11 |
| over 208 ms only after a wait of over 158 | 2.58 | 14.08 |
| **50 ms behind the newest wait, and not 6 frames, unless that is over 158 ms** | 2.67 | **13.96** |

The last is built. What follows was run before it.

Every other row but `crash`, which was not run, was within its limits. The lag of `jitter` was 10.75 and of `world` 11.02, for 11.75 and 11.19 before both changes.
The lab's `faults` and `liars`, the model's `holders`, and the table on its first seeds passed. The table's twenty seeds, the searches and the audit have not run on it.
Before the screen's change, three lag switches at once were never benched in `a_lag_switch_is_soon_out_…` with the patch, and after it they were. So that test has little to spare.

Promises and the strike that is not asked for change no format. The choice of the jury is part of the roll, and so needs a new version.
