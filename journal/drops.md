# Who can drop an input

Poor lines stay off the jury, and all jurors but one can drop an input. That goes with [release on holders](holders.md). The drop by a quorum is as safe, differs by one number, and [lost on lag](#what-was-built).

## The problem

An input was dropped only if [every juror lacked it](verdicts.md). So when two seats fell silent at once, each owed a verdict on the other, and only a strike went on. That froze everyone for 300 ms if both came back, and for 520 ms if they didn't.
Among real players' lines, two that hiccup at once were the commonest freeze that was somebody else's doing.

## The rules

These are in [the specification](../docs/wire.md#verdicts). Verdicts, reaches and *droppable* stay as they are, and droppable goes by the whole jury. `q` is the quorum of the roll's members.

1. **The jury** for a seat's cell of `f` begins as the other active seats whose cells counted in `f − 1`. Then, in seat order and while more than `q` remain, each seat on a *poor line* is left out. By the roll before `f`, that is one that has `arrears`,
   or whose last counted mark has an `extra_delay`, or that was readmitted under 16 s ago. Let `j` be how many remain.
2. **So many are outvoted:** `x = 1` if `j > q`, and otherwise 0. For the drop by a quorum, `x = j − q` if that is more than 0.
3. **A cell is dropped** if its seat is droppable and `j − x` of the jury lacked it. **It counts** once it is here and `x + 1` of them had it, or its seat is not droppable, or a strike has kept the frame.
4. **A juror's own verdict is one of those `x + 1`,** before it is signed, if it holds the cell and has not said "lacked". It must then say "had", as before. **It is never enough by itself unless `x` is 0,** and a peer that is left off the jury has none. *Sure* leaves it out, as before.
5. **A cell is firm** if `x + 1` "had"s remain when any one *other* juror's is taken away. With `x = 1` that is this peer's own and two more, or three others. Only release on holders asks for this. A frame that stands on words needs only to be decided.

Nothing else changes. There are no hopes, and halts and strikes are those of holders. The rules hold without holders too.

| members, all racing on good lines | 12 | 11 | 10 | 9 | 8 | 7 | 6 | 5 or fewer |
|---|---|---|---|---|---|---|---|---|
| all but one: lacks to drop, of the jury | 10 of 11 | 9 of 10 | 8 of 9 | 7 of 8 | 6 of 7 | 5 of 6 | 4 of 5 | all |
| a quorum: lacks to drop | 7 | 7 | 6 | 6 | 5 | 5 | 4 | all |
| a quorum: "had"s to count | 5 | 4 | 4 | 3 | 3 | 2 | 2 | 1 |

So the two differ only from eight members up. Each seat that is out, or off the jury, uses up one spare juror: with two of eight gone, `x` is 0 again.

## The argument

It is the same for any `x` that the roll fixes, from 0 up to `j − q`.

**One history.** The jury and `x` are functions of the roll. `x + 1` "had"s and `j − x` lacks are more than `j` verdicts, so both exist only if a juror has signed twice. A juror that counts its own "had" early never signs otherwise, and its seat's next life signs another term.
So nothing is decided anew without a strike, however many lie. If a juror decided on its own "had" alone, the other `j − 1` could drop the cell. It would have given its word on a history that nobody can be sure of, and no strike could pass that.

**A settled frame is final.** The argument for holders asks two things of verdicts. One is that a decided frame is decided alike by all, which is the above. The other is that one liar's forked verdict can't show anyone a drop in a frame that was released on holders. A firm cell has
`x + 1` "had"s besides that liar's, so at most `j − x − 1` can have lacked it.

**Every stall ends.** What a peer is sure of still follows from the cells that it holds. A frame that verdicts can't decide waits for the stream of a silent seat, and that seat is named.

**Liars can't drop a timely input.** A drop takes `q` jurors, or the whole of a jury that is a quorum with the owner, as before. So it takes two honest jurors among eight, as every other rule that can hurt a seat does. What is lost is that *one* timely honest juror was enough to prevent it,
which the claims on the extra delay and probation lean on. It now takes `x + 1` that are on the jury. Liars can leave the jury by declaring a delay, and can put a rival off it for 16 s by helping to strike it. Neither takes it below `q`.
In return, one liar can no longer make everyone wait for a cell by saying that it had it.

### When exactly one juror had it

Say that `s` seats fall silent in one frame, and `h` of the other jurors had the last cell of one of them. The `s − 1` silent jurors never give their verdicts on it.

| | what happens |
|---|---|
| `h > x` | it counts |
| `h + s − 1 ≤ x` | it is dropped |
| otherwise | verdicts can't decide, and a strike does, as before. It keeps that frame if no input of it is dropped and the cells have been passed on, and otherwise comes before it |

The cells that nobody got have `h = 0`, so up to `x + 1` silent seats are borne. With all but one, two silences need a strike just if **exactly one** juror had a last cell. With a quorum of eight that is exactly two, and for three silences one or two.
The model runs every line of this table, for each size and rule.

**No rule on verdicts avoids that.** Go from "all lacked it" to "all had it", one juror at a time. At some step the fate turns on one juror, and that one may be silent. So a threshold only moves the split, and should put it where cells seldom end up. On one continent a cell
reaches all or none. Across the world it often reaches just a neighbour, which is probably why all but one gains little there, and a quorum gains much.

## What was built

Each row adds to the one above. These are 200 simulated races of `skidline population --seed 77`. The first row also lacks the [fewer wake-ups and bytes](wake-ups-and-bytes.md) of the others.
The shares of frozen wired players are 4 to 12 people, so they are rough.

| | mean lag: all, wired | wired stall p99 | frozen %: all, wired | inputs lost by each |
|---|---|--:|---|--:|
| before | 8.04, 7.13 | 1.23 | 13.0, 3.2 | 8.87 |
| poor lines off the jury | 8.18, 7.27 | 1.09 | 11.3, 1.6 | 9.16 |
| release on holders | 7.72, 6.82 | 1.59 | 11.2, 1.9 | 9.01 |
| **all jurors but one** | 7.86, 6.96 | 1.49 | 10.3, 1.1 | 9.38 |
| a quorum in place of that | 7.95, 7.08 | 1.49 | 10.4, 1.1 | 9.34 |

These are medians of 4 to 12 races at 60 Hz, all with holders.

| | all jurors | **all but one** | a quorum |
|---|---|---|---|
| lag: `metro` at a delay of 4; `world`; `jitter` | 4.55; 10.8; 10.9 | 5.3; 11.1; 11.6 to 11.8 | 5.7; 11.9; not run |
| bystanders' freeze in ms: two gaps; two crashes on `metro` | 317; 533 | 67; 83 | not run |
| two crashes on `world` | 667 | 550 in 12 races, and 200 in 7 of an earlier build | 183 |

A quorum ends the freeze across the world, and costs every frame there 0.8 more. In the population it freezes no fewer players, so it lost, and is [`drop-by-a-quorum.patch`](data/drops/drop-by-a-quorum.patch).

**All but one costs more lag than the trial said.** A frame on holders waits for two signed verdicts on each cell, and none is signed under 2 frames after its input. That hides behind a delay of 6, and shows at a delay of 4. It was kept since it ends the freezes of over 300 ms on one continent.

**Quicker verdicts.**

- A juror among near seats signs for a cell that has come early, without waiting for the deadline of a link that was lately slow. On `home` the worst seat stalls 0.55% and not 1.23, bystanders 0.39 and not 0.49, and upload rises by 2 kbit/s. The trial did so on any network, which is what cost upload.
- To give a jittery stream one frame of slack and not two took `jitter` from 11.6 frames to 11.05. But marks then change all the time, and upload went from 552 kbit/s to 701. It was not kept.

**Two liars of eight can no longer stop the race** by keeping back the inputs of one while the other says that it had them. The attacks that began so now have three.

## The trials

All are simulated, against 96d1da74. The scenarios are in [`data/drops`](data/drops). There `quorum-drop.patch` applies alone, and `early-had.patch` after it.

### On real players' lines

These are races of 60 s, drawn from [the population](population.md). *Wired* players have no fault of their own, and *frozen* is the share with a freeze of over 250 ms. There are about 400 wired players in 200 races, and freezes hit several at once, so their shares are rough.

| | mean lag: all, wired | mean stall %: all, wired | wired stall p99 | frozen %: all, wired | inputs lost by each |
|---|---|---|--:|---|--:|
| **200 races of seed 77** | | | | | |
| before | 7.93, 7.84 | 0.79, 0.37 | 2.26 | 14.5, 4.8 | 8.7 |
| the cushion | 8.10, 7.23 | 0.66, 0.27 | 1.95 | 13.4, 3.8 | 7.8 |
| that, and the quorum's drop with hopes and the early "had" | 7.93, 7.14 | 0.49, 0.23 | 1.08 | 10.2, 1.3 | 8.6 |
| the cushion and holders | 7.71, 6.94 | 0.54, 0.29 | 2.15 | 11.9, 4.5 | 7.8 |
| **A:** those, and poor lines off the jury | 7.70, 6.94 | 0.50, 0.24 | 1.19 | 10.2, 1.3 | 7.9 |
| **B:** A, and a drop by all jurors but one | 7.70, 6.94 | 0.58, 0.23 | 1.29 | 10.9, 1.3 | 8.2 |
| **400 races of seed 78** | | | | | |
| before | 8.09, 7.86 | 0.92, 0.36 | 2.09 | 13.1, 4.2 | 10.6 |
| A | 7.90, 6.93 | 0.67, 0.24 | 1.17 | 10.8, 2.7 | 10.8 |
| B | 7.93, 6.97 | 0.67, 0.23 | 1.17 | 10.3, 1.5 | 11.5 |

No race was flagged, and each design lost the same number of results. A has the lag of holders and most of the quorum's gain, since most gaps at once are on lines that are known to be poor. B also bears two sudden silences. Its second "had" comes from a neighbour, which is sooner than the
fifth holder, so it costs little lag. These are medians of 12 races of A and 16 of B.

| | A | B |
|---|---|---|
| bystanders' freeze: two gaps; two crashes on `metro`; on `world` | 317; 550; 650 ms | **67; 83**; 550 |
| two phones: bystanders' stall; freeze, median and worst | 1.0%; 250, 533 ms | 1.1%; 200, 733 |
| lag on `metro`, `world`, `jitter` | 6.1, 10.9, 11.4 | 6.1, 11.1, 11.4 |
| stall on `world`; freeze on `dropout` | 0.06%; 250 ms | *0.11%*; 217 ms |
| upload on `home`, `jitter` | 318, 536 | *366, 715* |

That upload is the *early "had"*, by which a juror signs for a cell that has come early without waiting for a slow link's deadline. Without it the upload is as A's, but bystanders on `home` stall 1.2%, and not 0.3. B's patch has just the rules above, so its figures stand.
In 600 searched races it undid nothing. One was flagged, for a steady seat that took a longer delay (seed 5150, race 498), which the cushion's patch alone does too.

With holders and a quorum's drop, every frame waits for three or four signed verdicts. Three races each gave a lag of 13.0 on `world`, 12.9 on `jitter` and 5.7 on `metro` at a delay of 4, or 12.0 on `world` without firmness. That is the whole gain of holders, so the lag chooses all but one.

### The quorum's drop without holders

**The first idea was unsafe.** It let a peer give its word as soon as it held a frame's cells, and drop on five lacks. Three liars can show a cell to two honest jurors, give their words, and then sign "lacked" with the other three: a settled frame is undone though every honest seat is timely.
Such a word can also block every strike, since nobody may ever be sure of its frame. Letting halts ignore it undid 6 settled frames in 1 of 12 races with two phones, and no liar.

The safe form, in `quorum-drop.patch`, lets a word run up to 8 frames ahead as a *hope*, and has a strike waive verdicts that far. Those waived frames are the kept frames of holders. Hopes are not in the model, and that a new process halts beyond its last life's was never shown.

*Excusing* a juror that is dropped in the same frame fails as worded, since a verdict rides about six frames after its input. The working form excuses one if a quorum lacked any of its cells up to its verdict. It needs the same hopes, and gains far less.
These are medians of bystanders' stall and freeze in ms, in 6 to 24 races.

| rule | two gaps | two uplinks | two phones | a liar's veto | lag on `world` |
|---|---|---|---|---|---|
| all jurors | 2.8%, 300 | 5.6%, 500 | 5.4%, 567 | 3.8%, 250 | 11.6 |
| that, with poor lines off the jury | 2.8%, 300 | 2.2%, 133 | 2.7%, 183 | | |
| excused jurors | 1.0%, 100 | 7.1%, 483 | 5.8%, 367 | 3.6%, 250 | |
| a quorum, no hopes, the whole jury | 0.5%, 50 | 1.5%, 50 | 2.6%, 233 | | **14.8** |
| a quorum, hopes, the whole jury | 0.5%, 50 | 1.9%, 67 | 2.6%, 233 | | 11.6 |
| a quorum, hopes, poor lines off | 0.5%, 50 | 1.5%, 67 | 2.0%, 183 | 1.0%, 67 | 11.6 |

The last row against the first, in 24 races each, or 6 for `three-crashes`:

| scenario | stall %, median | freeze ms, median / worst | strikes |
|---|---|---|---|
| `two-gaps-at-once` | 2.84 → 0.50 | 300 / 333 → 50 / 67 | 0 → 0 |
| `two-uplinks-with-gaps` | 5.64 → 1.48 | 500 / 900 → 67 / 217 | 44 → 9 |
| `two-phones` | 5.41 → 2.03 | 567 / 3067 → 183 / 383 | 33 → 6 |
| `two-crashes-metro` | 6.04 → 0.66 | 517 / 533 → 50 / 67 | 24 → 0 |
| `two-crashes-world` | 10.62 → 5.53 | 633 / 683 → 200 / 500 | 24 → 3 |
| `three-crashes` | 9.27 → 1.46 | 567 / 583 → 67 / 83 | 6 → 0 |
| `blips-two-metro` | 2.68 → 0.73 | 267 / 633 → 50 / 67 | 2 → 0 |
| `blips-world` | 1.91 → 1.91 | 200 / 233 → 183 / 200 | 0 → 0 |
| `dropout` | 0.97 → 1.01 | 217 / 233 → 183 / 200 | 0 → 0 |
| `wifi` | 0.38 → 0.32 | 67 / 583 → 50 / 100 | 1 → 0 |
| `home` | 0.53 → *1.00* | 67 / 300 → 83 / 83 | 0 → 0 |

Lag did not rise by more than 0.2 frames in any. The search's 200 races and the adversary's 100 broke no promise. A forced split (`split-and-silent.toml`) froze for 600 ms, against 517.
With three liars against one seat, and two honest seats cut off from it, 0.04% of its inputs were dropped, against none.

**What failed there.** `home` stalled twice as much, since jurors hold a "had" back for a link that was lately slow. The early "had" brought that to 0.33%, for 15% more upload. Saying "had" at once in every case raised the upload on `two-crashes-world` by over a third.
Simulating `jitter` took 3.4 times as long, though in a build without LTO against one with it. With two phones, half of the stall that was left waited for words, 46% for wired jurors' verdicts, and 3% for a split.

## The model

It is [that of holders](holders.md#the-model), with the runs listed there. No claim broke under any of the three rules. It now runs the library's, and the counts below are from before that.

| rule | mutant | breaks | runs |
|---|---|---|--:|
| 1 | `jury_under_a_quorum` | `ADropTakesAQuorum` | 1 |
| 2 | `one_of_any_jury_is_outvoted` | `ADropTakesAQuorum` | 1 |
| 3 | `nobody_is_outvoted` | `NoStrikeIsNeeded` | 1 |
| 4 | `own_verdict_decides` | `NoDeadlock` | 27 |
| 4 | `judges_off_the_jury` | `SettledIsFinal` | 1,831 |
| 5 | `firm_as_if_nobody_were_outvoted` | `SettledIsFinal` | 4,389 |

## Rules that went

With a juror to spare, one that is slow or hasty is outvoted. A deadline is no longer put off because two others wait, or because a third peer holds the cell: see [the deleted rules](deleted-rules.md). Nobody has tried to delete going by the others after a return, which five or fewer still need.
Leniency stays, and now also stops honest jurors with bad downlinks from joining liars.
