# The promises, before version 5

Five checks of [the promises](../docs/promises.md), beside [the rig's run](promises-past-verdicts.md#by-the-rig).

## Two races of the rig's run

The stray SIGKILL in `endings/p8-paused-quorum` came in the very moment that another script cleaned up, by process ids that were a minute old and could be in use again. The case then passed 3 of 3, on seeds 61 to 63. The table doesn't count those.

**`networks/rolling-1s`**, where all eight restart, one each second, had no result here: admissions piled up until half had no vote, and all gave up. Run again with no overload, seed 61 lost it again, and seeds 62 to 64 had theirs.
In that second loss, five admitted seats were alive for 1.8 s and admitted nobody. [Restarts in turn](restarts-in-turn.md) took that up.

## The first three checks

None was by those who wrote the code. Every node was its own process. The testers' scripts are not in this repository.

- **First:** 2027-01-06, "Format the tunnel's tests", at a load of 75 to 450.
- **Second:** 2027-01-07, "Keep the result that counts when the last key signs one as bad, and list two more remainders", at a load of up to 310.
- **Third:** the code of the rig's run, side by side with it. Fixes that came after that code are in none of these.

A cell is how many held, of how many were checked.

### The rig's races, held to more

A second judge read the rig's races too. It demands what the rig's leaves out: the limits as they are worded, the names under P30, P14 after each fault, P7 and P15 for a seat that is cut off,
P27 within half a second, changed and foreign files, and a peak memory under 64 MB. The first check ran all 475 cases on two seeds. The table has each promise that either judge flagged. All the others held in every race, but for P13 and P71 in the one race with the stray kill.

| # | first, 950 races | second, 475 races | third, the rig's 475 |
|---|---|---|---|
| P9 | **199 of 274** (X3) | **104 of 144** (X3) | **103 of 140** (X3) |
| P10, P18, P45 | **broken in 8** (W1) | **broken in 4** (W1) | **broken in 4** (W1) |
| P14 | 637 of 655, the rest on an overloaded machine | 318 of 319, likewise | 320 of 320 |
| P17 | **516 of 530** (X2: 6, X3: 6, X7: 2) | **255 of 261** (X2: 3, X3: 2, X7: 1) | **259 of 266** (X2: 3, X3: 3, X7: 1) |
| P27 | **101 of 103** (X12) | 51 of 51 | 50 of 50 |
| P30, with the seats named | **136 of 201** (R48) | **71 of 104** (R48) | **73 of 103** (R48) |
| P31, in 35 s | **752 of 950** | **371 of 475** | **372 of 475** |
| P32 | **182 of 201** (X7) | **93 of 104** (X7) | **92 of 103** (X7) |
| P46 | 789 of 790. The rig's judge misread a leaver's place, and has been mended | 393 of 393 | 395 of 395 |

P28 held as worded in all of these, but only because no `peer` that left was held up for long. P28 and P70, below, show some that were.
In the first check, 707 races had a peer held up for over 100 ms. Six Wi-Fi races stalled over 5%, and one trace misreported its upload by 609 bytes.
In the second, 168 had, and two missed a limit: `networks/rolling-3s` under P14, and `endings/p4-wifi`, where a far seat stalled 6.6% ([R10](bugs/R10-full-uplinks-stall.md)). At a load of about 20 those passed 6 of 6.

Both judges also read these.

| races | first | second | third |
|---|---|---|---|
| 45 further cases: random mixtures of faults, single links, and the faults behind X8, X12 and R22 | 180 races. **A quitter kept its place in 7** (X12), **3 had no result** (R22, X3), and **a seat that was mute for over 12 s stayed in 1** (X8). One broke P30, and 6 P31 | 45 races. **A quitter kept its place in 1** (X12). One missed P14 on an overloaded machine, and passed when run again at a load of about 20 | 90 races. **A quitter kept its place in 2** (X12), and **1 had no result** (X3), which also broke P30. Two broke P31 |
| Of those, flagged under P7 or P15 in error: the judge joined two absences, between which the seat was heard | 3 | 1 | 1, whose seat was dead for 5.6 s, and then heard but deaf for 8.4 s |
| `leave-at-line`, among three and eight | 80 races. **A quitter kept its place in 9** (X12, drawn by overload alone), and 6 were the judge's error under P46. CI's own seed passed 30 of 30 | 40 races, at a lower load. All passed | 40 races. All passed |
| The calm cases, and those that had missed a limit, at a load near 100 | 62 races. Three on Wi-Fi stalled over 5%, two of them with no overload (R10) | not run | not run |

### Liars, and the races behind the bugs

Every scenario that shows a fixed or an open bug, and 22 more with liars or wrong physics, ran once by `skidline race`: 306 in the first check, 335 in the second and 336 in the third. Each time, 21 were refused, as they need the simulator.
The traces and results were read with other code than `check`. Many of these races are written to break a promise, so the counts are no rates.

| # | how it was checked | first | second | third |
|---|---|---|---|---|
| P1, P3, P6, P8, P16, P18 to P21, P23, P44 | Much as by the rig, for the honest seats | all held | all held | all held |
| P2 | No sound seat is removed as divergent, and one with wrong physics is, within three checkpoints | 72 of 72 | 89 of 89 | 86 of 86 |
| P5 | An equivocation ends in a void, which names no honest seat | **9 of 10** (X6) | **10 of 11** (X6) | **10 of 11** (X6) |
| P7 | Every `load` is certified, and a seat that is due to be removed is | **111 of 113** (X8, X12) | **123 of 125** (X8, W26) | **123 of 125** (X8, W26) |
| P17 | A result, for the seats that the bug's test names | **68 of 84** (X2: 4, X3: 3, X7: 2, R3: 2, R22: 2, R9, R38, D62) | **83 of 97** (X2: 4, X3: 3, X7: 2, R3: 2, R22: 2, R9) | **83 of 97** (the same) |
| P24 | One bit of a seat's state flips, and it repairs itself | 2 of 2 | 2 of 2 | 2 of 2 |
| P27 | A quitter is last | **3 of 4** (X12) | **4 of 5** (X12) | **4 of 5** (X12) |
| P37 | A seat restarts on an empty disk beside two liars, for each of 12 lies | 12 of 12 | 12 of 12 | 12 of 12 |
| P48 | `replay` confirms the result | **218 of 219** (W24) | **243 of 244** (W24) | **245 of 246** (W24) |

In the second and third checks the judge flagged three more under P17, since it doesn't read the files of a seat whose physics was wrong. Each had its result, and `replay` confirmed it.
In all three, `check` also flagged races that show R7, R8 and X7, and in the second, R10. Three races were stopped as hung, and four in the third check, with only liars' processes left.
In that fourth, `halt-one-after-the-free-rounds`, two liars of five had one honest seat give up 8 s before the other two, and nobody had a result.

The first check found [D62](bugs/D62-race-keeps-a-saved-result.md), which broke P42 in 5 of 5 and is fixed. It also found that a seat which returns beside liars can lose an input, in 3 of 16. That is open, under [R8](bugs/R8-steady-seat-put-out.md).

The second check repeated the races behind some late fixes.

| races | |
|---|---|
| `three-witnesses-restart`, `restart-behind-a-relay`, `old-complaints-and-a-smaller-quorum` | held in 13 of 13 |
| The last player's physics is wrong just before the finish (W24) | `replay` confirmed 4 of 4 |
| Among three, one has a glitch and one casts no votes (W24) | the sound seat was suspended in 0 of 6 |
| Among three, two have a glitch, with physics of 2 ms | the sound seat was suspended in 2 of 4 while peers were held up for 300 ms and more, and in 0 of 4 at a low load. With no glitch, 0 of 4, and in the simulator, 0 of 10 |

### The league, spectators, the lobby, C and the commands

These count single checks, of which a race has several.

| # | how it was checked | first | second | third |
|---|---|---|---|---|
| P25 | C players at 30, 60 and 144 Hz tap between two refreshes, and the result has every tap | 27 of 27 | 27 of 27 | 27 of 27 |
| P38 | A roster of another protocol or build, and a seat with other settings | 12 of 12 | 12 of 12 | 12 of 12 |
| P41, P43, P44 | Junk, changed and foreign files; `earlier-N` | 15 of 15 | 15 of 15 | 15 of 15 |
| P50 | 40 hand-ins at once to two copies, and real `join` under faults | 22 of 22 | 22 of 22 | 22 of 22 |
| P51 | kill -9 just after a receipt | 6 of 6 | 6 of 6 | 6 of 6 |
| P52 | Papers that don't verify; stale, changed, unsigned and repeated requests | 54 of 54 | 48 of 54. The other 6 repeated a request after a restart, and were refused with 401 where the script expects 409: that is the fix for [L28](bugs/L28-twice-across-a-restore.md) | 48 of 54, likewise |
| P53 | The league is down for the race, or killed 14 times; players are killed too | 12 of 12 | 12 of 12 | 12 of 12 |
| P54 | A no-show, its bar, and a race that too few came to | 8 of 12. The script handed in before the league had noted its call. With a wait of 2 s, 6 of 6 | 12 of 12 | 12 of 12 |
| P55 | A void, and two results at once | 12 of 12 | 12 of 12 | 12 of 12 |
| P56 | Records, then a result, then a paper with no news | 20 of 20 | 20 of 20 | 20 of 20 |
| P57 | One life asks three times; two builds; an old protocol | 12 of 12 | 12 of 12 | 12 of 12 |
| P58 | The limits, and a receipt beside 39 readers | 8 of 8 | 8 of 8 | 8 of 8 |
| P59 | Five spectators, while they and their feeds are killed, paused and restarted | 144 of 144 | 144 of 144 | 144 of 144 |
| P60, P61 | A feed with flipped bits, and a silent one | 17 of 17 | 18 of 18 | 20 of 20 |
| P62 | Another source repeats a spectator's asks, and floods the feed | 6 of 6 | 6 of 6 | 6 of 6 |
| P63 | No socket without `--feed`; `--hold-back`, with a restart too | 9 of 9 | 9 of 9 | 9 of 9 |
| P64, P65 | Native seats on WebRTC: the server dies, repeats or alters letters, and strangers flood the host | 16 of 16 | 16 of 16 | 16 of 16 |
| P67 | A guest, the host or both rejoin, by ticket and by link | 74 of 74 | 74 of 74 | 74 of 74 |
| P68 | The sockets of a player who hides, also after a rejoin | 4 of 4 | 4 of 4 | 4 of 4 |
| P69 | A second thread, a freed handle, and the project's own programs of misuse | 81 of 81 | 81 of 81 | 81 of 81 |
| P70 | The thread of each callback, and the time that `skidline_peer_free` takes | **67 of 68** | **67 of 68** | **67 of 68** |
| P71 | 56 commands with bad usage or bad files | 62 of 62 | 62 of 62 | 62 of 62 |
| P72 | `sim` twice, and nine ways to spoil a trace | 30 of 30 | 30 of 30 | 30 of 30 |
| P73 | `fleet run` is killed, run again and gathered | 22 of 22 | 22 of 22 | 22 of 22 |

The first column is these scripts' second full run. Their first run, and the reruns while they were mended, failed P70 and otherwise only by errors of their own.
They also ran once between the first two checks, on "Keep seats that restart together from splitting the vote on their admission": 813 of 814 held, all but that one under P70. So did five trial races for the other scripts.

The third check added these.

| # | how it was checked | third |
|---|---|---|
| P26, P28 | A `peer` of three or four leaves while the rest are well, or two are paused for 28 s, or dead | P26: 4 of 4. P28: **2 of 6**. It stayed for 28 s beside the paused, and for 59 s beside the dead |
| P31 | Half of four, six or eight die, and the rest give up within 5 s of each other | 3 of 3 |
| P50, P51, P53 | Real `join` with two copies on PostgreSQL, which crashes or is paused. A copy and a player are killed | 18 of 18 |
| P52 | One request ten times at once, and again after kill -9, on both databases | 12 of 12 |
| P55, P57 | A restore from an older backup, on both databases. Then the same lives ask again, and a second result is handed in | **0 of 4**: each life was called twice (L28), and the second result counted (L1). With a kill in place of the restore, 4 of 4 |

### The project's own tools

The second check did not run these.

| | first | third |
|---|---|---|
| `.ci/strangers` | 35 of 35, of which some are expected failures | 42 of 42, likewise |
| `cases` of `tools/league` | All 22 passed, and so did the torture of both databases | The same |
| `.ci/browsers` (P66) | Six of its tests, in Chromium, passed | Six of its tests passed |
| `tools/audit`, 32 races of each of four decks | Five were flagged. One is the lost input under R8. Three lost inputs while the audit's own proxy stood still. One had a bad signature from the equivocating liar itself, which was not followed up | Two decks, `standard` and `attacks`. **One race was flagged**, with no overload: a seat on a 1 Mbit uplink lost 8 inputs just after its return from a cut (P22). Its cause was not found |

## The last two checks

Two more checks came after those above, by testers who did not write the code, with every node as its own process. They share one set of scripts, which has a second judge of its own and is not in this repository.

- **Fourth:** 2027-01-07, "Give no seat a place from the log while one ahead of it has none", with seed 71, at a load of 20 to 235.
- **Fifth:** 2027-01-07, "Mend the test of the bound on late claims", with seed 81, at a load of 35 to 270. Fixes that came after that code are in neither.

The fourth found [D90](bugs/D90-junk-fills-a-hung-games-memory.md), which broke P36: while games hung, a stranger's junk took a player from 5 MB to over 700. In the fifth its cases held, and no new bug was found.

Each ran the rig's 475 cases and 36 random mixtures of faults once, and neither run passed as a whole. The machine's load held a peer up for over 100 ms in 164 races of the fourth, and 127 of the fifth.
A cell is how many held, of how many were checked. Every promise that is not here held in every one of these races.

| # | fourth, 511 races | fifth, 511 races |
|---|---|---|
| P4 | 491 of 491 | 487 of 487. The second judge flagged one in error: a killed process had not yet written the line of its last input |
| P9 | **107 of 143** (X3) | **104 of 144** (X3) |
| P10, P18, P45 | **broken in 4** (W1) | **broken in 4** (W1) |
| P14 | 349 of 350: `networks/rolling-1s` took 10.9 s on an overloaded machine | 340 of 340 |
| P17 | **280 of 286** (X2: 3, X3: 2, X7: 1) | **279 of 286** (X2: 3, X3: 3, X7: 1) |
| P28, in 20 s | **93 of 94** (R3) | **91 of 92** (R3) |
| P30, with the seats named | **25 of the 91** that gave up (R48) | **24 of 93** (R48) |
| P31, in 35 s | **0 of those 91**: the wait is 60 s | **0 of 93** |
| P32 | **94 of 103** (X7) | **97 of 107** (X7) |
| A stall of 5% at most | **58 of 61**: 5.3% and 5.8% on Wi-Fi (R10), and 13.9% with overload | **59 of 61**: 5.2% and 6.5% on Wi-Fi (R10) |

The two leavers under P28 stayed for 48 and 51 s, in mixtures where restarts had left no quorum. The rig fails those, since it counts a restarted seat as present.

| other runs | fourth | fifth |
|---|---|---|
| Scenarios with liars or wrong physics, less 20 that need the simulator | 124 races. **P5: 7 of 11** (X6: 1, W27: 2, and 1 by the judge's error). **P36: 123 of 124** (D90). **P48: 104 of 105** (W24) | 126 races. **P5: 8 of 11** (X6: 1, W27: 2). P36: 126 of 126. **P48: 108 of 109** (W24) |
| Of those, flagged by `skidline race` itself | 8: R3, R8, R22, C4, and 4 that were stopped as hung, with only liars' processes left | 8: R3, R8 twice, R22, C4, and 3 that were stopped likewise |
| A host, guests and spectators, under faults | 20 of 20 | 20 of 20 |
| C players under faults, and misuse | 28 of 28 | 29 of 29, with D90's case |
| Real `join` while the league, its database and the players fail | 6 of 6 | 6 of 6 |
| Commands, `fleet`, feeds and the league's rules | 1 of 2, then 8 of 9, then 9 of 9. The script was changed after each flag, under P72 and P63 | 9 of 9 |
| What is now `.ci/league`, with the torture of both databases | Passed | Passed |
| The audit of the league | Passed | Stopped for lack of time |
| `tools/audit`, 16 races a deck | Four decks. **2 races lost an input**: one beside half snapshots (R8), and one while the audit's proxy stood still for up to 0.4 s | Three decks, and `players` was stopped for lack of time. **3 races lost inputs**, while the proxy stood still for up to 0.25, 4.8 and 8.7 s. They were not run again |
| `.ci/strangers` | 47 of 47, of which some are expected failures | Not run |

Of the two under W27 in the fourth, `fork-that-comes-too-late-to-be-kept` was void in the fifth. The judge doesn't hold `fork-that-is-never-the-newest` to P5, and that race was not void either (W27).
The fifth was begun twice: its first start was stopped after half a minute, to run more at once, with 12 of the rig's races and 2 other trials done. All of those held. Neither check ran a browser, or timed P25 or P70.

The fourth also ran these, on other seeds.

| | |
|---|---|
| 108 more mixtures, on seeds 72 to 74 | 12 gave up, and **broke P30 and P31** as above. **7 of 71 broke P28**, with stays of 38 to 52 s |
| The liars and real `join` again, on seed 72 | The same breaks under P5, P36 and P48, and 6 flagged by `skidline race`. `join`: 6 of 6 |
| A sample of each kind, on seed 73 | Of 70 of the rig's races, **6 broke P9** (X3), **1 P32** (X7), **8 P30 and 11 P31**. Of 38 other trials, **D90's case broke P36**. The league's tools and 8 audited races passed |
| The Wi-Fi cases and `networks/rolling-1s`, on seeds 71 to 73 | Wi-Fi: 9 of 9. **`rolling-1s` had no result in 2 of 3** (X3), which broke P17, P30 and P31 |
