# Past verdicts on the promises

The numbers are those of [the promises](../docs/promises.md). P23, P28, P29, P31, P55, P56 and P70 have since been reworded, as this page explains.

## After the last mends

80 of the rig's races and 34 of the audit's `failures`, of 2 to 8 seats, with no liar. They are a sample, and lift none of the breaks in the sections below. [The journal](promises-after-the-last-mends.md) has every run, and its code.

| # | verdict |
|---|---|
| The rig's table | held wherever they arose, P28, P30 and P31 to the rig's looser limits. Each of the 80 had one result |
| P9 | No wrong answer. 11 of the audit's races had no result, and it drew as many with half of the seats or more down at once. Seven of those draws are restarts, so X3 still **breaks** it |
| P23 | held as worded, but **the audit failed one race**: six of eight paused together, and the other two kept a delay of 9 frames |

## The league, with lean tables

Both databases, while copies, players and the database were killed, paused and cut off under load. [The journal](promises-of-the-league.md) has every run.

| # | verdict |
|---|---|
| P50, P51, P53, P55 to P57, P88 to P93 | held in every run. No late proof or report by a stranger was among them |
| P52, P54, P58, P94 to P96, P98 to P102 | held in the project's own trials, as far as those go. P99 to P101 were on one machine, with disks in memory, and far below the peak |
| P97 | Not checked |

## With release on holders

242 of the rig's races, of 2 to 8 seats, at input delays of 2, 4 and 6, and with states of up to 1 MiB. In 193 the machine's load held a peer up for over 100 ms. [The journal](promises-with-holders.md) has every run, and its code.

| # | verdict |
|---|---|
| P1 to P3, P6 to P8, P10, P11, P18 to P21, P33 | held wherever they arose. No race started twice, had two results or undid a settled frame |
| P4 | Nothing unsigned counted, in 239 of 239. **Not as worded:** from six seats up, an input that only one juror had in time can be [dropped](drops.md), by all alike |
| P9, P17 | **broken** in 13 of 51 (X3), and in 2 of 170 (X2, X3) |
| P14 | **Missed** in 11 of 195, by returns of up to 24 s. Ten were on an overloaded machine. The other took 6.2 s with the load of its snapshot |
| P32 | **broken** in 4 of 31 (X7) |
| The rest of the rig's table | held wherever they arose, P28, P30 and P31 to the rig's looser limits |
| With liars | `tools/audit` passed 32 races |
| P84, P85, P87 | held in 256 starts of 18 parties, whose members and hosts were killed, paused, cut off and restarted. No member lied |
| P86 | Each seed was new and the same for all. The naming was checked only by reading |

## By the rig

[`tools/rig`](../tools/rig/README.md) runs every peer as its own process, and writes the next line and the last column. Its last full run was before version 5. A count is of the races in which
the promise applied. No seat lies in them, and the game's physics is sound. *Machine overloaded* means that a limit in seconds was missed while some peer
got no CPU for over 100 ms at a time: that shows neither that the promise holds nor that it doesn't.

**Code:** 2027-01-07, "Race the lossy lines twice: with loss from the start, and with every hole punched first", in a release build, on 20 cores of a shared machine that was at a load of up to 270. **Races:** 475, of 475 cases, with seeds 61. 395 had one result. In 145 the machine's load held a peer up for over 100 ms.

| # | how it was checked | verdict |
|---|---|---|
| P1 | Every certificate, and every process's own hash at each checkpoint, against the one history | held in 452 of 452 |
| P2 | Only that no sound seat is removed as divergent | held in 453 of 453 |
| P3 | Every `show`, and the shown frames that a `load` withdrew or that the race never had | held in 471 of 471 |
| P4 | Every settled input against its seat's `input` lines | held in 453 of 453 |
| P6 | Each input counts in just the frames that the rulings and drops say, and no process finishes on another history | held in 395 of 395 |
| P7 | The hash and signers of every `load`. A seat that was away for over 12.5 s is last | held in 122 of 122 |
| P8 | Every signature, with other code than the library's, and the statement against the history | held in 399 of 399 |
| P9 | A result is due once every fault has passed. Wrong answers count under the promise that they break | **broken** in 37 of 140 (X3: 37) |
| P10 | One start in all replays, lost disks too. A restarted process signs no input before its `load` | **broken** in 4 of 475 (W1: 4) |
| P11 | The disk at the moment of each announcement, with kill -9 just then in some races. An earlier race's result in the same folder | held in 474 of 474 |
| P12 | Races that dropped a seat and had a result. Those that had none count under P17 | held in 54 of 54 |
| P13 | No seat is removed that was away for under 10 s | **broken** in 1 of 453 (not listed: 1) |
| P14 | Every seat's input counts within 6 s of the last fault, on lines that are not thin | held in 318 of 318 |
| P15 | A seat that comes back too late ends `removed` | held in 26 of 26 |
| P16 | No removal of a seat that had no fault, or that gave up first | held in 453 of 453 |
| P17 | A result is due where a quorum was timely throughout, or soon again | **broken** in 7 of 266 (X2: 3, X3: 3, X7: 1) |
| P18 | One statement on all disks, lost ones too | **broken** in 4 of 399 (W1: 4) |
| P19 | No void | held in 399 of 399 |
| P20 | Each process settles every frame once, in order. None is taken back | held in 471 of 471 |
| P21 | Each process's rulings are a prefix of one list | held in 471 of 471 |
| P22 | No ruling or drop in a race on calm, wired lines, if the machine held no peer up for two frames | held in 4 of 4 |
| P23 | No delay over 16, and none over 6 in such a calm race | held in 230 of 230 |
| P26 | A result is due where the rest left politely | held in 51 of 51 |
| P27 | A leaver's place, if it left a second before it crossed the line | held in 48 of 48 |
| P28 | **Not as worded: a leaver that the rest can't spare now stays for up to 80 s**, or its going would cost them the result (R3). From each SIGINT to the exit: 20 s, or 80 s if a seat was away and those who stayed were no quorum | held in 68 of 68 |
| P29 | One fault, or as many dropouts as a quorum can spare, in the race or before it | held in 12 of 12 |
| P30 | **Broken: 30 of these races named no seat** ([R48](bugs/R48-held-up-by-nobody.md), now fixed). The rig counts only that a process that gave up had said `blocked` within 15.5 s of the last progress | held in 103 of 103 |
| P31 | **Not as worded: the wait is 60 s now**, which is the price of the fix for W2. Every process ends, within 66.5 s of the last progress | held in 475 of 475 |
| P32 | The record of each process that gave up verifies, and has its newest checkpoint | **broken** in 11 of 103 (X7: 11) |
| P33 | One start, on rosters with first lives | held in 451 of 451 |
| P34 | One start, where the disks were kept or the roster had a deadline | held in 109 of 109 |
| P35 | A result is due with wall clocks that are up to an hour off, or jump | held in 11 of 11 |
| P36 | Only with a stranger's noise, 1,000 datagrams a second at each seat: nothing else broke. Memory was not measured, and [a later check](promises-on-earlier-versions.md#the-last-two-checks) found that it could grow (D90, now fixed) | held in 5 of 5 |
| P39 | A result is due, and printed, on full, read-only and slow disks | held in 9 of 9 |
| P40 | The order of the syncs before each announcement, unless it was warned of. No power was cut | held in 475 of 475 |
| P41 | A process restarted on its disk prints the same result. Torn files are among the faults | held in 14 of 14 |
| P42 | Each remaining seat that was there 8 to 10 s after the first result has a copy | held in 390 of 390 |
| P43 | Only the key: its mode, and that it is in no printed line | held in 475 of 475 |
| P44 | `verify` takes the result, and refuses it with another frame | held in 399 of 399 |
| P45 | As P18 | **broken** in 4 of 399 (W1: 4) |
| P46 | The ranking against the removals and the payload | held in 395 of 395 |
| P47 | `verify A B` wherever there were two results | held in 4 of 4 |
| P48 | `replay` confirms the result from a seat's own file, and from all files together | held in 395 of 395 |
| P49 | A record's standings against the certificates, and that it names no cheater | held in 103 of 103 |
| P71 | Only `peer`: its exit status, and no panic | **broken** in 1 of 475 (not listed: 1) |

W1 showed only on rosters with no first lives, which are now refused. On the others no race started twice (P33).

Every case ran once. 44 races had no result though one was due (X3: 40, X2: 3, X7: 1). `tools/rig/rig/known.py` lists those, and they are broken all the same. No race missed a limit for overload.

The run as a whole did not pass. The breaks under P13 and P71 that are *not listed* are one race, `endings/p8-paused-quorum`, in which a seat died by a SIGKILL that the rig had not sent, and was then removed.
[The journal](promises-on-earlier-versions.md#two-races-of-the-rigs-run) has its likely cause.

The 11 races under P32 had a seat missing after a standstill of about a minute. Their records verify, but have the last standings from before the others raced on without it, or none.
That is on purpose: it is the price of [the fix for W2](bugs/W2-ranked-last-for-giving-up.md), and [the formats](../docs/formats.md) say so.

**`networks/rolling-1s`**, where all eight restart, one each second, had no result here. [Its split votes are mended](restarts-in-turn.md), but this table is from before that. It has since had a result in 10 races of 10.
The rig books such a loss to X3 only if no quorum was admitted. With a quorum admitted, it fails the run.

P7 and P27 held in these races, but **X8 and X12 break them**.

## By other means

[A check of version 5 before holders](promises-on-version-5.md#verdicts-by-promise) had up to twelve seats and second launches. P75 to P77 and P80 held, and P78, P79 and P81 to P83 were not checked.
[Five checks of earlier versions](promises-on-earlier-versions.md) also had liars, the league, spectators, the lobby, C and the commands. Among what they broke, these are still open:
P5 (X6, W27), P7 (X8, X12), P9 (X3), P17 (X2, X3, X7, R3, R22), P22 (R8), P27 (X12), P32 (X7), P48 (W24), and after a restore P55 and P57 (L1, L28).

These no longer hold as worded.

| # | |
|---|---|
| P28, P31 | A leaver that the rest can't spare stays for up to 80 s, and giving up takes 60 s: see the rig's table |
| P70 | `skidline_peer_free` leaves politely, and so without `release` blocks for up to 80 s, as under P28. With all the others dead it took 59.9 s, in each run |
| P55 | Two results don't always undo a race. If their logs part only where one member was left, the one that places it worst counts, and that key is not fined ([L22](bugs/L22-the-last-key-undoes-a-race.md), [L25](bugs/L25-the-last-key-writes-the-teams.md)) |
| P56 | "As it last stood" now means with every member still driving. The standings may be from before one dropped out who was not yet removed ([L13](bugs/L13-fined-for-outwaiting-a-pause.md), [L24](bugs/L24-a-pinned-lead.md)) |

## Not checked

The project has tests of its own for most of these, but no check held them to a record. A promise that held above may still be broken by a known issue that no race there set up.

| # | |
|---|---|
| P18, P20 | Liars who also cut the honest seats apart. **X1 and X5 break these**, and their scenarios run only in the simulator |
| P10 | A restarted process's votes, which no trace shows |
| P11, P40 | A real power cut. They go by the order of the syncs |
| P39 | How long a screen freezes beside a bad disk |
| P52, P55 | A database that goes back under a running copy (L28), and the rule for a last key |
| P60, P62 | The frames on a spectator's screen, a racer that feeds false inputs, and the racers' stall beside a flooded feed |
| P64 to P66, P68 | The page, beyond those six tests, and Firefox. No packets were captured |
