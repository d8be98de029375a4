# The whole at full size

## Worst news first

1. **The run at full size failed.** It reached 543 races and 2,500 rosters a second. But the league was behind from second 80, before any fault, and never passed **2,308 results a second**. 117 of 2,145 real races were called off, since their calls came too late.
2. **Its failover never happened,** by a fault of the tool. So nothing was confirmed after the power cut, and 7,089 seats had no receipt when the run was stopped. No load's audit was reached, and no result was held against the league's books. **That no receipt is lost at full size is not shown.**
3. **The machines were poor.** A player's lost 12% of its time to its host at the median, and up to 74%. Of 2,526 races in the two large runs, all but one had a starved machine. So their lag and stall say little of the game.

**No result was wrong or second.** All 14,859 copies of 2,028 results verify, and no race has two. The runs of 115 and 249 races pass every check, the first through all five faults.

## The question for many machines

Written before any were borrowed. One machine holds about 100 races, and no league at its peak beside them.

1. With 500 races of real clients on at once, in three regions, while a load brings the league to 2,500 results a second through its proxy: how long does each phase take beside its limit, and what breaks first?
2. At that peak a relay and a player's machine are destroyed, a copy is killed, the primary loses its power, and a region is cut off for 8 s. Is any result wrong or second, or any receipt lost? What does each cost those whom it does not hit?
3. At 247 races, how does the table compare with [the first](where-the-time-goes.md)?

A short run of about 250 cores comes first. It asks how many players a host holds, and whether [the tool](../tools/phases/README.md) works there.

**The second loan** asks 1 and 2 again, of the release's programs, since the first left them open. It has twelve copies, and slack for the loads and proxies. It also asks:

4. Which copy has which pool, and does a starved one still hold up its players?
5. Is a player who is called late barred, or rated?

A rehearsal of about 50 cores comes first. It asks only whether the mended tool gets through all five faults, the audits and the gathering.
In it one small copy got both loads' pools, and fell. So a second has the league alone, at full size, on about 240 cores: does it hold 2,500 with 22 places for twelve copies, through a killed copy and a failover, and how long do its audits take?

## The runs

Each was run once. All have [the first table's](where-the-time-goes.md#the-table) regions and lines, 15% hidden, and no home routers. The MTU was 60,000, where that had 1,500, so a call is one segment.
The league is three databases, copies with `--outage 90 --pool-by-place`, and HAProxy with TLS. The tool promotes a standby, and not Patroni. A "machine" in the rules' sense is a player's process.

| races at once | build | hosts | players | load, races a second | checks |
|--:|---|---|---|--:|---|
| 115 | Two builds of an hour before | 38, with 248 cores | 28, 36 and 52 on each 8 cores, four races of 30 s | Void: its players all timed the relays, and it starved itself. They no longer do | 3,543 results and receipts, and 2,566 of the load's. One race was called off by the cut |
| 249 | `b53f7945` | 145, with 622 | 1,998, 18 on each 4 cores, two races of 60 s, seed 3 | None | 3,984 results and receipts |
| 543 | The same | 253, with 1,054 | 4,347, 21 on each 4 cores, four races of 60 s, seed 4 | 2,500 from ten hosts, on six copies of 8 cores and three proxies | Above |

The three took 281 core-hours, against a budget of 270: the last overran while its logs were saved.

## At 249 races

Half, 90% and all of the players had their last receipt after 151, 167 and 174 s. With no queue the least is 146, 164 and 169. L, Q and R are the round trips to the league, to the nearest relay and across a race: 114, 27 and 60 ms for the median seat.
Shares add up threads, and can pass 100. A machine is starved if for 2 s it loses a fifth of its time to its host, or has no tenth to spare. The last column compares the slowest tenth with all seats.

| phase, ms | seats | half | 90% | 99% | last | limit | half / limit | to 90%: computing, sending, disk, no core, waiting (%) | waiting for | the last tenth (and all) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch to queued | 1998 | 925 | 1,361 | 2,028 | 5,196 | 543 | 1.70 | 4, 0, 1, 3, 92 | the league and the relays | 88% in far (33%); 53% on a starved machine (24%) |
| queue, first race | 1998 | 546 | 891 | 1,480 | 23,806 | 317 | 1.72 | 2, 0, 0, 3, 95 | rivals | 70% in far (33%) |
| queue, later races | 1986 | 927 | 1,881 | 2,689 | 3,986 | 149 | 6.23 | 3, 0, 1, 9, 86 | rivals | 61% in far (33%) |
| call to seat taken | 3984 | 14 | 46 | 314 | 1,744 | 2 | 7.05 | 50, 5, 39, 27, 0 | the disk | 93% on a starved machine (26%) |
| call to every rival heard | 3984 | 187 | 483 | 1,610 | 2,734 | 60 | 3.11 | 10, 2, 8, 15, 66 | the last call, and checks | 78% with a rival called 100 ms later (10%); 57% in far (33%) |
| **call to start ruled** | 3984 | 262 | 587 | 1,922 | 2,819 | 151 | 1.74 | 9, 2, 6, 14, 69 | checks, and votes | 79% with a rival called 100 ms later (10%); 57% in far (33%) |
| of which until the last rival has its call | 3984 | 18 | 104 | 519 | 1,243 |  |  |  | the league | 100% with a rival called 100 ms later (10%); 52% in far (33%) |
| countdown | 3984 | 1,597 | 1,654 | 1,752 | 2,678 | 1,500 | 1.06 | 4, 1, 0, 6, 89 | the clock | 50% in far (33%); 46% on a starved machine (30%) |
| racing | 3984 | 59,767 | 61,400 | 62,523 | 63,588 | 59,608 | 1.00 | 3, 1, 0, 8, 88 | the next frame | 54% in far (33%) |
| last frame to result signed | 3984 | 186 | 283 | 1,043 | 1,949 | 151 | 1.23 | 10, 1, 0, 11, 78 | votes | 56% in far (33%); 98% with a starved rival (86%) |
| signed to saved | 3984 | 7 | 24 | 181 | 1,028 | 2 | 3.55 | 37, 1, 71, 19, 0 | the disk | 93% on a starved machine (26%) |
| **result saved to receipt** | 3984 | 241 | 379 | 547 | 1,810 | 116 | 2.08 | 6, 1, 2, 10, 81 | the league's commit | 90% in far (33%); 41% on a starved machine (26%) |
| **last frame to queued** | 1998 | 220 | 422 | 1,804 | 2,423 | 152 | 1.44 | 11, 1, 4, 17, 66 | votes | 62% in far (33%); 55% on a starved machine (30%) |
| **last frame to the next race's first** | 1986 | 3,178 | 4,337 | 5,862 | 8,441 | 1,946 | 1.63 | 4, 1, 1, 10, 83 | all of those | 73% in far (33%); 49% on a starved machine (37%) |
| **launch to first receipt** | 1998 | 64,029 | 65,638 | 69,756 | 94,452 | 62,583 | 1.02 | 3, 1, 0, 7, 89 | the race | 79% in far (33%); 80% with a hidden rival (65%) |

| half / 90%, ms | `f667d6cb` | now | goal | 72 players on one machine, four runs |
|---|---|---|---|---|
| call to start ruled | 1,238 / 1,905 | 262 / **587** | 300 / 450 | 203 / 236; 201 / 230; 216 / 252; 234 / 395 |
| seats that start without a link | 15% | 0 | 0 | 0 in each |
| last frame to queued | 945 / 1,098 | **220 / 422** | 200 / 250 | 191 / 215; 180 / 200; 181 / 210; 217 / 293 |
| last frame to the next race's first | 5,254 / 8,196 | **3,178** / 4,337 | 3,000 / 4,500 | 2,443 / 4,789; 2,422 / 7,338; 2,424 / 4,013; 2,656 / 4,142 |
| result saved to receipt | 756 / 3,238 | 241 / 379 | 2 L and a commit | 249 / 709; 237 / 698; 212 / 290; 239 / 377 |

The last two on one machine open the connection for the first receipt before the race ends, which is what took its 90% from about 700 to 290 and 377. Two earlier runs there are void, with stalls of 10%: the tool's wire was starved, and now has priority.

A press's lag was 100 ms, and 367 at 99%. A race's worst stall was 0.8%, 8.7% at 90% and 88% at 99%, where the first table had 0.34% and 6.1% at 99%. Hosts took far more this time. The five races of the short run that had no starved machine had 83 and 116 ms, and stalled 0.1% at most. **Whether the game is worse than it was under starvation was not tested.**

## At 543 races

These are the phases that began before the first fault, at second 134. The longest of them ran on into the faults. The run was stopped at about second 390, when most players still waited for a receipt, so the whole job has no time. The logs of 14 of 207 homes were too big to fetch, and one home was destroyed. Round trips are those of the run before.

| phase, ms | seats | half | 90% | 99% | last | limit | half / limit | to 90%: computing, sending, disk, no core, waiting (%) | waiting for | the last tenth (and all) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch to queued | 4032 | 1,020 | 1,530 | 2,092 | 2,657 | 552 | 1.85 | 4, 0, 1, 5, 91 | the league and the relays | 88% in far (34%); 89% wireless (62%) |
| queue, first race | 4032 | 657 | 1,007 | 1,630 | 18,574 | 215 | 3.05 | 2, 0, 0, 4, 95 | rivals | 82% in far (34%); 47% on a starved machine (36%) |
| queue, later races | 4720 | 2,000 | 10,783 | 89,407 | 148,956 | 194 | 10.31 | 2, 0, 0, 7, 91 | rivals | 72% on a starved machine (45%); 53% in near (36%) |
| call to seat taken | 8204 | 17 | 50 | 178 | 502 | 2 | 8.35 | 44, 4, 43, 30, 0 | the disk | 97% on a starved machine (35%) |
| call to every rival heard | 7697 | 250 | 1,184 | 14,212 | 20,147 | 57 | 4.39 | 7, 2, 6, 14, 72 | the last call, and checks | 95% with a rival called 100 ms later (32%); 50% in far (32%) |
| **call to start ruled** | 8049 | 351 | 2,576 | 5,169 | 7,817 | 142 | 2.47 | 6, 2, 5, 14, 74 | checks, and votes | 93% with a rival called 100 ms later (34%); 52% in far (33%) |
| of which until the last rival has its call | 8204 | 55 | 1,687 | 15,201 | 19,994 |  |  |  | the league | 100% with a rival called 100 ms later (35%); 55% on a starved machine (37%) |
| countdown | 7942 | 1,607 | 1,679 | 1,776 | 1,940 | 1,500 | 1.07 | 4, 1, 0, 9, 86 | the clock |  |
| racing | 7886 | 59,800 | 61,750 | 62,616 | 62,832 | 59,367 | 1.01 | 3, 1, 0, 11, 84 | the next frame | 60% in far (33%) |
| last frame to result signed | 4678 | 230 | 394 | 1,180 | 2,158 | 142 | 1.62 | 8, 2, 0, 20, 70 | votes | 56% in far (33%) |
| signed to saved | 4669 | 10 | 31 | 126 | 498 | 2 | 4.85 | 30, 1, 73, 35, 0 | the disk | 96% on a starved machine (37%) |
| **result saved to receipt** | 4667 | 1,489 | 4,538 | 38,417 | 93,906 | 117 | 12.67 | 2, 0, 1, 7, 89 | the league's commit | 56% in far (33%); 63% on a starved machine (43%) |
| **last frame to queued** | 4689 | 267 | 454 | 1,230 | 2,214 | 144 | 1.85 | 11, 1, 4, 23, 61 | votes | 52% in far (33%); 49% on a starved machine (38%) |
| **last frame to the next race's first** | 4294 | 4,623 | 10,859 | 89,682 | 151,046 | 1,978 | 2.34 | 3, 1, 1, 12, 83 | all of those | 60% in far (32%); 67% on a starved machine (50%) |
| **launch to first receipt** | 4030 | 65,493 | 69,756 | 103,855 | 158,101 | 62,075 | 1.06 | 4, 1, 0, 11, 85 | the race | 69% in far (34%) |

A press's lag was 133 ms, and 333 at 99%. A race's worst stall was 1.3%, and 8.6% at 99%.

| at the peak | hosts | cores | busy, %: median / most | of which stolen | cores used by |
| --- | --- | --- | --- | --- | --- |
| database | 3 | 24 | 35 / 65 | 6 / 16 | postgres 5.0 |
| copy | 6 | 47 | 78 / 90 | 9 / 45 | skidline-league 24.2 |
| proxy | 3 | 18 | 75 / 77 | 8 / 20 | skidline-online 0.1, haproxy 6.3 |
| load | 10 | 39 | 87 / 96 | 22 / 49 | skidline-league 20.5 |
| relay | 23 | 93 | 57 / 81 | 17 / 57 | turnserver 9.4 |
| home | 206 | 824 | 57 / 97 | 12 / 70 | skidline-online 182.8 |

### What broke first

**A copy that was short of CPU, and kept its share.** From the start one of six lost 41 to 50% of its time to its host, and three others up to 43%. Two of the ten loads lost half of theirs too.

| second | rosters a second | results | retries | the median load's roster, ms at 99% |
|--:|--:|--:|--:|--:|
| 60 | 2,579 | 0 | 0 | 1,088 |
| 80 | 2,420 | 811 | 408 | 1,634 |
| 120 | 2,087 | 2,308 | 8,406 | 1,183 |
| 150 | 1,753 | 2,017 | 26,951 | 15,903 |
| 185 | 1,203 | 1,666 | 51,627 | 29,663 |

The proxy dropped that copy three times for a check that took over a second, with up to 89,000 requests at it. The primary was two thirds busy.
The harm went by pool. The middle region's players queued for 0.7 / 1.4 s, and none of their races was called off. The other two regions had 7.6 and 8.0 s at 90%, and all 117. That fits their pools being at starved copies, but which copy had which was not logged.

- **Pools are dealt out by their number,** and not by what a copy can do. [The league's own trials](collapse.md) fell once in the same way, and held 3,000 with twelve copies. Six were too few for these machines. That was the wrong guess in sizing this run, from a trial in which six held 3,600.
- **A call needs a second request.** Under overload one of eight players' is late. So the rest wait 4 s and start without it, or the race is called off. 1,608 of 14,861 seats began without a link to some rival. 37 players got their call 14 to 20 s after a rival, and found that they had been removed. Whether the league then barred them as no-shows was not looked at, and should be.

Neither is mended.

### The failover that never came

Each standby waits until neither has a primary to follow, and then the one with more is promoted. But the tool began that wait on each after its own 8 s of silence. One chose first and turned to follow the other, which by the code then finds a standby that still follows something, and waits for ever. Its log has the first's "follows", and no promotion.
This came with a change in the last minutes, to share the league's script, which passed once on one machine. The earlier way promoted in 8.4 s in the short run.

## What each fault cost

Each row is of the 15 s from the fault. "Seats" counts a player twice if it ends one race and begins another. A standstill under 60 ms counts as 0. Queue, start and receipt are at half / 99%, of those that came to an end.

**At 115 races, with a league that kept up:**

| in 15 s, ms | seats racing | frozen for over 250 | longest standstill: half / 99% / most | lag: half / 99% | queue | call to start | receipt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the first | 1214 | 30 | 0 / 407 / 481 | 116 / 281 | 1,199 / 13,561 | 301 / 793 | 315 / 514 |
| **relay** at 61 s, with 115 races on |  |  |  |  |  |  |  |
| hit | 37 | 5 | 0 / 366 / 366 | 83 / 216 | - / - | - / - | 170 / 534 |
| their rivals | 141 | 0 | 0 / 83 / 84 | 83 / 133 | - / - | - / - | 174 / 358 |
| the rest | 956 | 23 | 65 / 315 / 623 | 133 / 277 | 1,249 / 13,527 | 270 / 784 | 254 / 397 |
| **home** at 76 s, with 94 races on |  |  |  |  |  |  |  |
| their rivals | 156 | 15 | 0 / 516 / 533 | 83 / 183 | 2,017 / 3,241 | 4,058 / 4,100 | 262 / 286 |
| the rest | 1183 | 22 | 0 / 331 / 538 | 116 / 300 | 1,254 / 6,735 | 284 / 773 | 276 / 400 |
| **copy** at 82 s, with 94 races on |  |  |  |  |  |  |  |
| the rest | 1141 | 4 | 0 / 181 / 326 | 100 / 267 | 1,296 / 9,599 | 282 / 682 | 268 / 413 |
| **primary** at 92 s, with 110 races on |  |  |  |  |  |  |  |
| the rest | 999 | 10 | 0 / 267 / 433 | 99 / 282 | 1,418 / 9,599 | 252 / 527 | 316 / 12,976 |
| **region** at 115 s, with 94 races on |  |  |  |  |  |  |  |
| hit | 536 | 1 | 0 / 109 / 297 | 100 / 266 | 7,604 / 11,642 | 265 / 822 | 6,555 / 10,999 |
| the rest | 600 | 38 | 0 / 1,000 / 1,132 | 100 / 308 | 993 / 7,503 | 266 / 517 | 216 / 327 |

- A relay's death froze 5 of the 37 who hid behind it, for 366 ms at most, and none of their 141 rivals.
- A machine's death froze 15 of 156 rivals, for 533 ms at most. Races that had just been called waited 4 s for the dead, and the slowest 1% of all results took 4 to 10 s to be signed.
- The copy and the primary cost no race anything that shows. Receipts took up to 13 s across the failover.
- The cut held up that region's queue and receipts, for up to 12 s. The freezes among the rest were all in races with a seat on one machine, which had most of them.

**At 543, where the league's columns show its overload, and receipts end with the power cut:**

| in 15 s, ms | seats racing | frozen for over 250 | longest standstill: half / 99% / most | lag: half / 99% | queue | call to start | receipt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the first | 3856 | 49 | 66 / 278 / 544 | 146 / 366 | 7,076 / 113,095 | 995 / 7,775 | 2,559 / 74,745 |
| **relay** at 134 s, with 446 races on |  |  |  |  |  |  |  |
| hit | 52 | 24 | 248 / 434 / 434 | 199 / 483 | 2,872 / 7,623 | 896 / 3,291 | 1,569 / 3,788 |
| their rivals | 292 | 9 | 66 / 299 / 319 | 147 / 361 | 2,528 / 8,420 | 1,197 / 4,669 | 1,532 / 3,616 |
| the rest | 3512 | 77 | 66 / 400 / 966 | 133 / 399 | 5,824 / 106,305 | 2,964 / 6,458 | 2,826 / 62,329 |
| **home** at 152 s, with 388 races on |  |  |  |  |  |  |  |
| their rivals | 125 | 2 | 66 / 303 / 369 | 133 / 302 | 5,230 / 17,992 | 4,120 / 5,218 | 3,306 / 62,329 |
| the rest | 3678 | 60 | 66 / 288 / 1,566 | 149 / 333 | 4,931 / 99,644 | 2,103 / 6,584 | 3,621 / 52,353 |
| **copy** at 170 s, with 388 races on |  |  |  |  |  |  |  |
| the rest | 3997 | 109 | 66 / 484 / 1,100 | 149 / 322 | 4,463 / 109,156 | 2,235 / 5,740 | 3,150 / 47,172 |
| **primary** at 190 s, with 505 races on |  |  |  |  |  |  |  |
| the rest | 4084 | 33 | 66 / 247 / 347 | 133 / 314 | 2,259 / 116,709 | 407 / 5,820 | 814 / 11,891 |
| **region** at 224 s, with 485 races on |  |  |  |  |  |  |  |
| hit | 1469 | 30 | 0 / 337 / 616 | 133 / 383 | 4,716 / 81,895 | 390 / 2,079 | - / - |
| the rest | 3220 | 35 | 0 / 270 / 1,316 | 132 / 300 | 726 / 76,433 | 355 / 1,341 | - / - |

Races that were on went on through all five. A relay's death froze half of those who hid behind it, for 434 ms at most, and 3% of their rivals, against 1 to 3% of anyone in any 15 s.

## What stands in the way

These are the phases that are over twice their limit at 249 races.

| phase | half / limit | what |
|---|--:|---|
| Queue, later races | 6.2 | The limit takes any eight who come. Those are the eight who have just raced, and [the matcher waits for others](matcher.md). Every option that waits less has worse rivals or more rematches. |
| Call to seat taken | 7.1 | 14 ms, against two syncs of 1 ms. Half is CPU, and two fifths the disk. The links open meanwhile, so it is not on the way to the start. |
| Every rival heard | 3.1 | The limit is one round trip. A pair must answer a check before data may go there, which makes it one and a half or two, after the last call. |
| Signed to saved | 3.6 | 7 ms, of which 71% is syncing. |
| Receipt | 2.1 | The limit is L. After the first race it is L and 85 ms, and the league waits up to 80 for the other seats' copies, to file them as one. The goal of 2 L and a commit is met in the two far regions, and missed by about 125 ms in the near one. |

The start is within twice its limit, but misses its goal at 90%. Of the slowest tenth, 79% had a rival whose call came over 100 ms later. That fits the second request meeting a lost segment or a starved machine. A seat could pass its call on to a rival that has none. That was not built, and would also have saved races under overload.

## 150,000 races

That is 1.2 million players and 2,400 races a second. [Introducers and logins](links.md#150000-races) and [relays' places](places.md) are summed elsewhere. These are reasoned from this page's runs.

| shared part | measured | sum | what it takes |
|---|---|---|---|
| Copies | 24 cores at about 2,100 races a second, retries included: 11 ms a race | 28 cores of work | Twelve of 8 cores, since one that is starved must still bear its pools |
| The matcher | A pool is at one copy. Each of the ten loads was one, of 250 races a second | | Ten pools or more. A place with much more than that was not tried here |
| The primary | 3.8 cores | 4.4 cores | One of 8. It does not scale out, and [was full near 5,000](collapse.md) |
| Proxies | 6.3 cores, with the load's players sharing connections | 7 cores. Real players have 2.4 million connections, and with 20 races each 1,900 TLS handshakes a second. **Neither was measured** | At least 3 by the template's limit on files. `deploy/stack` has one |
| Relays' CPU | 5.0 cores for 249 races, and 9.4 for about 490: 20 ms a second for a race | 3,000 cores, where the first table had 3,800 to 5,000 | About 9 for each of 345 relays |
| Introducers | 0.1 core in all, at 543 races with many late calls | 28 cores if it were always so | As in that sum |
