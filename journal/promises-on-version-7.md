# The promises of version 7, in real races

On 2027-01-10, by a tester who wrote none of the code but the one mend below. The verdicts are model-labelled. [The league has its own page](promises-of-the-league-on-version-7.md).
[`data/promises/run`](data/promises/run) runs each part, by its name, seed and count. No run was repeated, and `ONLY` chose the cases where a part's name is no group of the rig's.

**On the final code, 663 races and 14 parties showed no wrong or second result, no undone frame, no panic and no lost paper.** The simulator's searches did find a wrong result there, with other settings than these races had: [W1501](bugs/README.md).

**The known issues lack one thing that this found.** A race in which every seat hides behind TURN does badly on a crowded machine that runs the relays too. Of 15 such races among 10 to 12, two were called off at the start, and in two a return took 7.4 and 14.9 s.
See [the flags](#the-flags).

## On the final code

That is ffa41f8d, in a release build. About 30 races ran at once on 11 or 12 cores, which they filled.

| part | seed | races | with a result | a peer held over 100 ms | flagged |
|---|--:|--:|--:|--:|---|
| `rig-crashes`, over UDP | 810000 | 160 | 127 | 64 | 1, and [X3](bugs/X-no-fix.md) in 20 and X7 in 3 |
| `rig-games`: hung games and half pace | 810000 | 70 | 70 | 10 | |
| `rig-homes`: the groups `networks` and `players`, with thin lines and bad disks | 810000 | 44 | 41 | 7 | X2 in 1, and X3 in 1 |
| `rig-ends`: the groups `endings` and `wide` | 810000 | 30 | 29 | 15 | 1, and X7 in 1 |
| `rig-online`, over ICE, TURN and iroh | 810000 | 70 | 69 | 4 | 3 |
| `rig-online-games` | 810000 | 50 | 49 | 6 | 1 |
| `rig-online-servers`: a relay dies, or the league hangs | 810000 | 16 | 16 | 0 | |
| `rig-online-large`: for the flags, below | 820000 | 12 | 12 | 0 | |
| `strains`: liars, hung games, thin lines and half pace, by `check` and by the audit | 810000 | 55 | 55, one void | | [C334](bugs/C334-excuses-pass-for-held.md) in 1 |
| `audit-standard`, `audit-attacks` and `audit-large` | 810000 | 32, 24, 14 | all, two void | | |
| `grid`: guests and bots, as a seat dies, quits, freezes or restarts | 810000 | 12 | 12 | | |
| `heats`: 18 lobbies, some with seated bots | 810000 | 48 | 48 | | |
| `tabs`: two tabs and three native seats, with guests and bots | 810000 | 26 | 26 | | C334 in 16 |
| `cups`: 14 parties of 2 to 12 | 810000 | 233 | 232 | | A duel that both had restarted in: X3 |

- **The rig's 452 races** had 23 to 87 of each size from 2 to 12. 304 were over UDP, 33 over ICE, 53 over TURN alone and 62 over iroh. They had 575 kills, 1,062 pauses, 102 hung games, 378 cuts and 118 leaves. Seats came back on 181 empty, 59 old and 76 torn disks.
- **Eleven of those had no result and no flag.** None was owed one: a quorum was gone for good or for about a minute, a duellist was killed, or the deadline fell within the launch.
- **The tabs** had 9 reloads, 9 cuts, 9 frozen browsers, 9 crashes of a native rival, 8 hidden tabs, 4 closed and 4 that left.
- **The parties** had 85 faults, 48 of them on the host, and got 430,537 messages. They were begun twice before their program had been built, and nothing ran then.
- The audit noticed every record that it had spoiled. It skipped 8,018 inputs that only the replays prove, and 3 lost inputs of seats that the machine held up.

### The flags

| race | flag | what the record shows |
|---|---|---|
| `turn-p11-stop-5-12`, `turn-half-p11-stop-5-12` | P17: called off, before any fault | In the first, which was read, a player waited for a core for about a third of the time. Six times a relay was said not to answer, and too few links came up before the deadline |
| `turn-p10-during-rejoin`, `turn-p12-during-rejoin` | P14: a return after 14.9 and 7.4 s | In the first, which was read, a player waited for a core for up to 80% of the time, and every screen froze again and again |
| `p10-during-rejoin` | P14: a return after 6.7 s | A peer was held for 331 ms |
| `p4-wifi` | A stall of 9.5%, over its limit of 5% | A peer was held for 121 ms |

The first four are all of seats that hide. To tell load from a fault, those two kinds ran among 10 to 12 on a new seed, at each pace, one at a time on 8 free cores. All 12 held, and the two relays took a quarter of a core together.
So it takes a shortage of CPU. **Whether the players' or the relays' was not found out,** and the four stay counted as broken. The same load called off no race over ICE or iroh.

C334 is a lost input, a longer delay or a seat that was out, where a process says that the machine held it up. In one race of tabs that was a return of over 5 s. There is only the process's own word for those.

### Verdicts

"Held" is of this record, and does not undo a known issue. Where [the list](../docs/promises.md) says that a promise is broken, it still is. The counts are the rig's, unless a part is named.

| promises | verdict |
|---|---|
| P3, P10, P20, P21, P31, P33, P71 | Held in 452 |
| P1, P2, P4, P13, P16 | Held in 439 to 443 |
| P6, P8, P18, P19, P42, P44 to P46, P48 | Held in 411 to 413 |
| P11, P40, P43 | Held in 304. No power was cut: that goes by the order of the syncs |
| P7, P23, P50 | Held in 169, 253 and 114 |
| P12, P15, P26 to P30, P49 | Held in 30 to 64 |
| P22, P34 to P36, P39, P41 | Held in 2 to 20 |
| P9 | **No result in 20 of 113,** all X3. No answer was wrong |
| P14 | **Broken in 3 of 337** |
| P17 | **Broken in 4 of 304:** X2, X3, and the two that were called off |
| P32 | **Broken in 4 of 49,** all X7 |
| P5, P24, P37 | Held in the audit and `strains`, in a few races each |
| P74 | 159 of the 452 had 9 to 12 seats. Five of the six new flags are theirs |
| P143 | Held in 21 races that lost their quorum to kills or pauses. All 60 seats that stayed named the missing in a `blocked` line, after 1.4 to 1.7 s. The time left was not checked |
| P140, P141 | The audit's checks of the countersignature flagged none of its 70 races, nor of `strains`. No liar was aimed at them |
| P144, P145 | Held in 8 each, for a relay's death and a hung league. No direct path came back |
| P146 | In 53 races no home sent a packet to anyone but the league and the relays. Its other clauses were not checked |
| P150 | Each of the 11 thin races of `strains` had a result |
| P153 | Held in 57 at half pace. One of the two races that were called off was at half pace too. `max_lead` was not set |
| P111, P112, P114, P157, P158 | Held in 14 parties, where nobody lied. So P113 was checked only for a seed that is the same for all, and new each time |
| P133 | Held in `grid`, `tabs` and `cups`: 270 results, of which at least 17 had a removal |
| P66, P104 | Held in 26 races of tabs, but for that one slow return. No tab was copied |
| P67 | Held in the restarts of `grid` and `heats`, and in races by ticket |
| The rest, outside the league | **Not in this record.** Among them are spectators, the bindings, seat locks, P25, P115 to P118, P142, P147 to P149, P151, P152 and P159 |

## While there was time to mend

This had two cores of a crowded machine, so it is 126 races and five parties, where 500 races were planned. The code was b0de102f, and in the rows marked * it had the mend.

| part | seed | races | with a result | flagged |
|---|--:|--:|--:|---|
| `rig-crashes` and `rig-online-games`, stopped at a load of 940 | 710000 | 16 | 13 | A return after 13.9 s, a race that was called off, and [X3](bugs/X-no-fix.md) in one |
| `rig-games`: hung games and half pace, over UDP | 720000 | 24 | 23 | **A return after 12.2 s**, and X3 in one |
| `rig-online-games`: the same over ICE, TURN and iroh | 720000 | 23 | 22 | One was called off |
| `rig-online-servers`: a relay dies, or the league hangs | 720000 | 6 | 6 | |
| `strains` | 720000 | 5 | 5 | |
| The rig's `--short` * | | 18 | 16 | X3 in one |
| `audit-standard` * | 720000 | 10 | 10 | Its test of old files crashed, since the tester's copy lacked `fixtures` |
| `grid` * | 720000 | 12 | 12 | |
| `heats` * | 720000 | 10 | 10 | |
| `cups`: parties of 3, 4, 5, 8 and 12, through 34 faults | 720000 | 66 | 66 | |
| `tabs` | 710000, 5 | 2 | 0 | Neither got to its first blow. A tab needs a core, and had about a tenth of one |

Whatever was running when a part was stopped is not counted. Before these, 17 races, two parties and a race of tabs tried the scripts out. They showed two errors of the scripts, and none of the product.

**The return after 12.2 s was a bug, and [is mended](half-pace.md#half-pace).** In `half-p3-quit-pause` a seat at half pace was cut off for 3.4 s. The leaver and the Wi-Fi of that race were the first guesses, and both were wrong.
In the simulator it took only half pace, a display and the cut, and came in 6 races of 6 among three on a clean line. With the mend, 32 such returns took 0.3 to 0.7 s. At full pace a race's traces are the same as before.
28 races of `search --wide` (seed 730001), all made to take half pace and a display, then broke no promise.

The other flags came with overload, and were not traced further. The two races that were called off had only TURN. Their players waited for a core for about half of the time, and too few got their links up before the roster's deadline.

One more race was lost to the rig itself, which walked into a folder as a peer removed it. That is mended.

## The changed tests, read a second time

| change | verdict |
|---|---|
| 41a0d5b7, the audit's `is_a_forfeit` | It accepts one more record: the time-out, from the frame after the last, of a finisher whose last inputs were dropped. That is just what rule 8 gained. `the_heard_are_kept` still demands 10 s of silence for it. As before, the audit never demands that such a seat is removed |
| 41a0d5b7, the table's `KeepsNone` | **Looser:** it spares a seat that drove over the line and was put out afterwards. The rules let that one keep its place, so the old demand was wrong |

The rig's judge now lets a game that the rig has hung for over 11 s end `left`, as [the formats](../docs/formats.md#faults) say. No earlier case hangs a game. A second reader agreed: version 6 documents the same ending.
