# The searches on version 7

On 2027-01-10, by a tester who wrote none of the code, on seeds that nothing was tuned to. *The final code* is `ffa41f8d`, and version 6 is `054b4d11`. The causes given here are model-labelled.

**One race of 10,000 had a wrong result, and it is not mended:** a dead seat's removal has a false date, so `replay` rejects the result ([W1501](bugs/W1501-a-removal-dated-by-a-snapshot.md)).
No race had two results, or a wrong place that no known issue explains. One that was flagged had frames undone, beside three liars of seven, which is a known issue.

## What the known issues lack

These came after the last code had passed the gate, so none has a test. The first four did not show in version 6.

- [W1501](bugs/W1501-a-removal-dated-by-a-snapshot.md). It has not shown with the default settings.
- A player who was away for over a window of a standstill can be let back in, race for a second, and then be removed within 3 s of going again. The first absence earns that, but [the checker's page](../docs/checking.md#1-one-state) counts only since a seat last raced.
- If two of twelve have their clocks jump in the countdown, each is put out for 1.5 s, some seconds later.
- If two of six die and the physics of the other four goes wrong at the finish, two against two, there can be no result, or a removal is recorded twice.
- The warning that a race is held up can come late: after 2.8 s in a duel with a delay of 1.3 s, after 11 s if half of four can't send from the start, and after 23 s under a flood.

## On the final code

| search | seeds | races | flagged |
|---|---|--:|--:|
| `skidline search` | 7421001 to 7421020 | 5,000 | 7 |
| `--wide` | 7422001 to 7422020 | 3,000 | 2 |
| `--responsive` | 7423001 to 7423020 | 2,000 | 2 |
| `--endings` | 7425001 | 300 | 0 |
| `--adversary --liars K`, for 1, 2 and 3 | 7424K01 (400 races), 7424K03 (200) | 600 each | 0, 0, 1 |
| the same with `--wide` | 7424K02, 7424K04 | 400 each | 0 |
| [`attack.py`](data/searches-on-version-7/attack.py): liars, restarts, leavers and hung games at the finish, among 2, 3, 4, 8 and 12 | 7416001 | 250 | 3 |

Of the 10,000 in the first three rows, 8,686 finished, 246 were void and 1,068 had no quorum. A race that a known issue explains is not flagged: X3 in 261, R22 in 107, X2 in 79, X8 in 57, W24 in 18, R7 in 15, X6 in 13, X12 in 6 and X7 in 1.

### Every flag

Each was cut down by the search, and that file was run again on both versions. *Fails* counts the seeds that show the same flag, each by its own version's checker, and this one demands more. **A cause marked † is by the look of the race, and was not followed through the code.**

| seed, race | what it was | fails: now, version 6 | verdict |
|---|---|---|---|
| 7421006, 125 | A removal from frame 0 | 2, 0 of 6 | **A wrong result:** [W1501](bugs/W1501-a-removal-dated-by-a-snapshot.md) |
| 7421020, 150 | Three of eight are paused for 19 s, and a liar stops the race meanwhile. All are let back in. One is paused again, and is removed 2.9 s later | 5, 0 of 30 | Its place is right, since it had been away for 19 s. It is probably still [too late](../docs/rules.md#inputs) as it races,† which the checker does not allow for |
| 7422020, 60 | Of three, one leaves and one is paused for 12.3 s, and keeps its place | 6, 6 of 6 | [X8](bugs/X-no-fix.md), which the checker does not name beside a leaver |
| 7424301, 195 | Three liars of seven sign two inputs, and certify one side's state. The race is void, and names one of them. Seats of the other side hold that certificate | 5, 0 of 6 | [X5](bugs/X-no-fix.md), in 6 of 6 and in none with version 6. The flag on the certificate is a false alarm on top of that† |
| 7422006, 81 | Two clocks of twelve jump in the countdown. Each seat is put out for its budget 8 and 10 s later. A faster uplink, a shorter jump or no stick changes nothing, and one such clock is harmless | 6, 0 of 6 | A new case of [R8](bugs/R8-steady-seat-put-out.md)† |
| 7421002, 119 | In a duel with a delay of 1.3 s, one dies. The other's screen stands for 2.8 s before it is told, where 2 s are allowed | 11, 0 of 40 | A lesser bug. The dead seat is heard for 1.3 s more† |
| 7423005, 39 | Two liars flood every downlink, and two players are told nothing for over 20 s | 3, 0 of 6 | A lesser bug on top of [X9](bugs/X-no-fix.md).† Neither version has a result |
| 7421018, 108 | Two of four can't send from the start. They show two frames, and are told 11.4 s later | 6, 0 of 6 | A lesser bug. Version 6 does the same to the millisecond, and its checker lets it pass |
| 7421010, 145 | A steady seat takes a longer delay beside a rival with spikes | 1, 3 of 6 | [R8](bugs/R8-steady-seat-put-out.md)† |
| 7421014, 119 | The same, once three have left | 2, 1 of 6 | R8† |
| 7421017, 61 | The same for a far seat of three, beside a rival's upload at the start | 6, 4 of 6 | R8† |
| 7423003, 60 | The same beside two uploads and a liar in the countdown | 2, 0 of 30 | R8† |
| 7416001: 30, 36, 235 | Among four, a hung game and a restart leave no result | not run | [R842](bugs/R842-a-hang-and-a-restart.md)† |

While W1501 was being traced, a race of six by hand lost its result on 8 seeds of 40, and recorded a removal twice on one, which `replay` confirms. Version 6 did neither, and W1501's mend changes neither.
It lasts 5 s, with a window of 4 s, checkpoints 312 frames apart and 1,220 µs of physics. Seats 4 and 5 die at 0.55 and 0.85 s. Seats 0 and 1 diverge for 3 s from 3 s, and seats 2 and 3 from 3.5 s.

### Endings

Both versions ran the same 6,000 draws of [the countersignature's trial](countersigning.md#on-fresh-seeds), by its own script, on seeds 7410001 to 7410020. Each was judged by its draw and its signed result. The checker flagged none of version 7's.

| | races | wrong place: version 6, now | no result: version 6, now | last frame to result, median and worst: version 6 | now |
|---|--:|--:|--:|---|---|
| a game hangs | 2,976 | 558, **0** | 53, 54 | 10.5 and 14.6 s | 11.8 and 18.8 |
| a player dies | 1,547 | 152, **0** | 207, 204 | 6.2 and 10.5 s | 5.8 and 10.5 |
| back in time | 1,477 | 0, 0 | 19, 19 | 3.2 and 9.4 s | 3.2 and 9.5 |
| all | 6,000 | 710, **0** | 279, **277** | | |

Three races gained a result. One lost it: a hung game and a restart among three, which version 6 ranked wrongly.

### As real processes

All 29 rows of W46, R271 and R1005 in the table of bugs ran once with `skidline race --seed 7426001`. Each met its row's demands, and the checker passed each. Three were interrupted to run more at once, and were started again.

Of the 79 scripts that first showed the bugs of `5b4cea25`, **76 hold.**

| the other three | |
|---|---|
| [L319](bugs/L319-a-restore-unrates-a-race.md) | It shows, as in version 6, and is a known issue. |
| [L214](bugs/L214-a-folio-older-than-its-paper.md), [L225](bugs/L225-a-player-is-never-found-by-name.md) | They did not run. Each starts a new copy of the league beside an old one, which this version [refuses](../docs/league.md#upgrading). |

## Before the last mends

These ran on `b0de102f`, until the CPU was needed. Seven batches that were stopped are not counted.

| search | seeds | races | flagged |
|---|---|--:|--:|
| `skidline search` | 7411001 to 7411003 | 750 | 1 |
| `--wide` | 7412001 to 7412004 | 600 | 2 |
| `--responsive` | 7413001, 7413003 to 7413005 | 400 | 0 |
| the adversary with one, two and three keys | 7414K01 | 300 each | 0 |
| endings, as above | 7410001 to 7410005 | 1,434 | 0, and no wrong place |
| `attack.py` | 7416001 | 31 | 1, race 30 as above |
| 19 of the 79 scripts | | | 18 held. One could not see the relay's program |

| seed, race | what it was | fails: then, version 6 | verdict |
|---|---|---|---|
| 7411001, 166 | No result among five. A new process needs the word of a liar who floods | 5, 5 of 24 | [R22](bugs/R22-new-process-may-not-halt.md) |
| 7412001, 100 | Of three, one leaves and one goes deaf for good | 8, 8 of 8 | [R326](bugs/R326-a-leave-and-a-later-crash.md) |
| 7412003, 118 | A far seat takes a longer delay once its neighbours have gone | 6, 6 of 6 | R8† |

## The attack on the last mend of admissions

An admission now [waits only for frames that can be final](bugs/W314-two-restarts-undo-frames.md). [`restarts.py`](data/searches-on-version-7/restarts.py) draws restarts in turn beside links that are cut or slow one way, among 3 to 12.

A second draw, which was not kept, aimed at reports that are out of date. Among 3 to 8, the first seat to restart is 2 to 25 ms from the rest, who are up to 130 ms apart. One or two of those are cut off from most others,
a third of the larger races have a liar about what it holds, and up to half restart next, 0.2 to 1.1 s apart.

| build | draw | races | no result | frames undone, or two results | flagged |
|---|---|--:|--:|--:|--:|
| `b0de102f` | the first | 417 | 164 | 0 | 0 |
| an early form of the mend | the first | 299 | 125 | 0 | 0 |
| the mend | the first, seed 7415001 | 500 | 192 | 0 | 2 |
| the mend | the second, seeds 7415101 to 7415103 | 1,500 | 685 | 0 | 7 |
| **no wait at all for frames on holders** | the second | 683 | 297 | **0** | 2 |

**The last row says that these draws can't see this rule,** so only the model tests it. By reading, every holder must be replaced while votes pass and cells don't. The races with no result were not traced: both draws restart up to half of the seats and more, within seconds.
`attack.py` also ran its 250 races on the early form, with the same three flags.

The mend's seven flags are steady seats that lose an input as the near seat dies. `b0de102f` has that too, and version 6 does not. It is now a case of [R8](bugs/R8-steady-seat-put-out.md), with a test.
Of the other two, one is a longer delay among twelve after seven kills, which `b0de102f` has too. The other has no result after a death and three restarts among six: 9 of 10 seeds with and without the mend, and 8 with version 6.
The first batches of `restarts.py` were thrown away, since it took every race for one with undone frames.

[R1500](bugs/R1500-half-pace-takes-chance-for-a-gap.md), the longer delay at half pace, now has a test too.
