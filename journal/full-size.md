# The whole at full size

The release's code, `ffa41f8d`, ran 531 to 571 races of real clients at once, with the league at about 2,520 results a second through its proxies, and all five faults struck there.

## Worst news first

1. **The tool's verdict on that run is a failure.** Five seats have no result, though no fault hit them. Their two races were called off, since [the tool itself had stopped most of their rivals](#the-seats-with-no-result). The check was not changed, and the run was not repeated.
2. **A failover costs everyone about 45 s,** of which the promotion is 10. Receipts took up to 43 s and the queue up to 49 s, and rosters fell to 45%. [The primary is what breaks first.](#what-breaks-first) That is not mended.
3. **Three of the five goals are missed:** the receipt by far, the way back to the queue, and the start at 90%. Six phases are over twice their limit.
4. **It holds only with twelve copies, and places that divide evenly among them.** The run's 22 places were chosen for that. With six copies [the same load failed](#at-543-races), and a small rehearsal fell with two copies of three idle.
5. **Lag and stall say little of the game.** A player's machine lost 7% of its time to its host at the median, and up to 57%. Only 80 of 2,269 races had no starved machine.

**No result was wrong or second, and no receipt was lost.** All 18,043 copies of 2,269 results verify, and agree with their rivals'. Each has a receipt, and the promoted database has the same result. It also has the right count of races for each of the 4,576 players.
The 19 loads audited 485,896 more races, and found none lost or counted twice. The 44 players of the destroyed machine left no record, so their receipts could not be checked.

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

Each was run once. All with players have 15% of them hidden, and no home routers. All but the league's own have [the first table's](where-the-time-goes.md#the-table) regions and lines. The MTU was 60,000, where that had 1,500, so a call is one segment.
The league is three databases, copies with `--outage 90 --pool-by-place`, and HAProxy with TLS. The tool promotes a standby, and not Patroni. A "machine" in the rules' sense is a player's process.

| races at once | build | hosts | players | load, races a second | checks |
|--:|---|---|---|---|---|
| 115 | Two builds before `b53f7945` | 38, with 248 cores | 28, 36 and 52 on each 8 cores, four races of 30 s | Void: its players all timed the relays, and it starved itself. They no longer do | 3,543 results and receipts, and 2,566 of the load's. One race was called off by the cut |
| 249 | `b53f7945` | 145, with 622 | 1,998, 18 on each 4 cores, two races of 60 s, seed 3 | None | 3,984 results and receipts |
| 543 | The same | 253, with 1,054 | 4,347, 21 on each 4 cores, four races of 60 s, seed 4 | 2,500 from ten hosts, on six copies of 8 cores and three proxies | [Failed](#at-543-races) |
| 12, the rehearsal | `b0de102f` | 22, with 52 | 110, five races of 30 s, seed 5 | 200 from two hosts, on three copies of 2 cores. [It fell](#what-breaks-first) to about 50 | **Failed:** 7 of 32 races have no result, and 29 seats no fault to excuse that. 188 results and receipts, and 9,571 of the load's, are right |
| 3, the league's own | The same | 43, with 243 | 24, seed 6 | 2,508, as below. It held, through a killed copy and a failover | 72 results and receipts, and 327,341 of the load's |
| **572** | `ffa41f8d` | 165, with 1,160 | 4,620 over 60 s, 44 on each 8 cores, four races of 60 s, seed 7 | 2,527 from 19 hosts, on twelve copies and five proxies of 8 cores | Above |

The first three took 281 core-hours against a budget of 270, and the last three 4.5, 21.7 and 179 against 265.
In the last two the database began with 1.7 million players, who stayed for 20 races and read no pages. Its `max_wal_size` was 8 GB, for want of disk, where the stack has 32.
On one machine the mended tool passed once with all five faults. In a second run it rightly flagged a paused player, whom the league barred, and a home that was cut short.

## At 572 races

Half, 90% and all of the players had their last receipt after 287, 316 and 328 s. With no queue and no fault the least is 275, 301 and 310. L, Q and R are the round trips to the league, to the nearest relay and across a race: 113, 26 and 59 ms for the median seat.
Shares add up threads, and can pass 100. A machine is starved if for 2 s it loses a fifth of its time to its host, or has no tenth to spare. The last column compares the slowest tenth with all seats.

**The phases that began before the first fault,** at second 132. All players were there from second 60, and the load's results were at their full rate from 90.

| phase, ms | seats | half | 90% | 99% | last | limit | half / limit | to 90%: computing, sending, disk, no core, waiting (%) | waiting for | the last tenth (and all) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch to queued | 4576 | 947 | 1,387 | 1,945 | 2,738 | 540 | 1.75 | 4, 0, 1, 2, 93 | the league and the relays | 78% in far (34%); 94% wireless (63%) |
| queue, first race | 4576 | 518 | 788 | 1,154 | 8,119 | 232 | 2.23 | 2, 0, 0, 2, 97 | rivals | 75% in far (34%) |
| queue, later races | 4945 | 873 | 1,474 | 2,285 | 4,870 | 193 | 4.53 | 3, 0, 1, 5, 91 | rivals | 67% in far (33%); 76% wireless (64%) |
| call to seat taken | 9463 | 12 | 29 | 160 | 532 | 2 | 5.90 | 66, 3, 39, 14, 0 | the disk | 88% on a starved machine (15%); 51% in near (34%) |
| call to every rival heard | 9463 | 182 | 380 | 708 | 1,123 | 59 | 3.06 | 10, 1, 6, 8, 74 | the last call, and checks | 71% with a rival called 100 ms later (10%); 62% in middle (33%) |
| **call to start ruled** | 9463 | 255 | 472 | 806 | 1,216 | 149 | 1.72 | 10, 1, 5, 8, 77 | checks, and votes | 71% with a rival called 100 ms later (10%); 63% in middle (33%) |
| of which until the last rival has its call | 9463 | 19 | 100 | 516 | 755 |  |  |  | the league | 100% with a rival called 100 ms later (10%); 55% in middle (33%) |
| countdown | 9445 | 1,598 | 1,649 | 1,740 | 2,032 | 1,500 | 1.07 | 3, 0, 0, 3, 93 | the clock | 79% in middle (33%); 89% with a starved rival (68%) |
| racing | 9294 | 59,767 | 60,918 | 61,863 | 62,634 | 59,683 | 1.00 | 3, 0, 0, 5, 91 | the next frame | 43% in middle (33%) |
| last frame to result signed | 4953 | 187 | 322 | 541 | 977 | 149 | 1.26 | 9, 1, 0, 9, 81 | votes | 76% in middle (33%); 82% with a starved rival (70%) |
| signed to saved | 4945 | 7 | 19 | 96 | 342 | 2 | 3.35 | 41, 1, 70, 12, 0 | the disk | 86% on a starved machine (18%); 51% in near (34%) |
| **result saved to receipt** | 4945 | 487 | 638 | 822 | 1,143 | 115 | 4.24 | 5, 0, 1, 6, 87 | the league's commit | 60% in far (33%) |
| the same, after the first race | 369 | 314 | 483 | 626 | 689 | 108 | 2.91 | 6, 1, 1, 7, 86 | the league's commit | 65% in far (25%); 89% with a hidden rival (69%) |
| **last frame to queued** | 4953 | 209 | 356 | 591 | 1,025 | 151 | 1.38 | 12, 1, 3, 9, 75 | votes | 73% in middle (33%); 36% on a starved machine (18%) |
| **last frame to the next race's first** | 4953 | 2,998 | 3,643 | 4,521 | 7,560 | 1,988 | 1.51 | 4, 1, 1, 6, 88 | all of those | 48% in far (33%); 75% wireless (63%) |
| **launch to first receipt** | 4576 | 64,140 | 65,197 | 66,382 | 73,195 | 62,419 | 1.03 | 3, 0, 0, 4, 93 | the race | 51% in far (34%); 54% on a starved machine (43%) |

**The whole run, with its faults,** where that differs:

| phase, ms | seats | half | 90% | 99% | last | limit | half / limit | to 90%: computing, sending, disk, no core, waiting (%) | waiting for | the last tenth (and all) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| queue, later races | 13491 | 995 | 4,446 | 25,149 | 48,580 | 187 | 5.33 | 3, 0, 0, 4, 92 | rivals | 87% with a starved rival (72%); 55% in a fault (43%) |
| **call to start ruled** | 18043 | 262 | 484 | 818 | 4,686 | 149 | 1.76 | 9, 1, 4, 8, 77 | checks, and votes | 74% with a rival called 100 ms later (14%); 61% in middle (32%) |
| last frame to result signed | 18043 | 179 | 307 | 534 | 10,380 | 149 | 1.21 | 9, 1, 0, 7, 83 | votes | 82% in middle (32%); 76% with a starved rival (65%) |
| **result saved to receipt** | 18043 | 436 | 6,429 | 25,387 | 43,111 | 115 | 3.79 | 4, 0, 1, 5, 90 | the league's commit | 59% in a fault (31%); 87% with a starved rival (68%) |
| **last frame to queued** | 13720 | 204 | 359 | 668 | 10,540 | 150 | 1.36 | 11, 1, 3, 9, 76 | votes | 67% in middle (33%); 34% on a starved machine (17%) |
| **last frame to the next race's first** | 13459 | 3,171 | 7,210 | 26,989 | 50,717 | 1,980 | 1.60 | 4, 1, 1, 6, 88 | all of those | 45% in middle (32%); 56% in a fault (46%) |

A press's lag was 99 ms, and 401 at 99%. A race's worst stall was 0.5%, 4.4% at 90% and 9.5% at 99%. The 80 races with no starved machine had 83 and 183 ms, and 0.03, 0.14 and 6.9%.
The middle region is last in the phases between peers, with the same lines as the others. Why is not known.

| half / 90%, ms | `f667d6cb`, 247 races | goal | before the first fault | of those, from second 90 | the whole run | limit |
|---|---|---|---|---|---|---|
| call to start ruled | 1,238 / 1,905 | 300 / 450 | 255 / **472** | 261 / **476** | 262 / **484** | 149 |
| seats that start without a link | 15% | 0 | 0 of 9,294 | 0 | 24, whose rival was dead or stopped | |
| last frame to queued | 945 / 1,098 | 200 / 250 | **209 / 356** | **219 / 356** | **204 / 359** | 151 |
| last frame to the next race's first | 5,254 / 8,196 | 3,000 / 4,500 | 2,998 / 3,643 | 2,999 / 3,600 | **3,171 / 7,210** | 1,988 |
| result saved to receipt | 756 / 3,238 | 2 L and a commit, about 230 | **487 / 638** | **502 / 666** | **436 / 6,429** | 115 |

Misses are in bold. The goal for 600 relays was not tried here. These 20 each used 0.37 to 0.52 cores.

| at the peak | hosts | cores | busy, %: median / most | of which stolen | cores used by |
| --- | --- | --- | --- | --- | --- |
| database | 3 | 24 | 18 / 81 | 2 / 10 | postgres 6.1 |
| copy | 12 | 95 | 40 / 63 | 4 / 23 | skidline-league 23.7 |
| proxy | 5 | 39 | 47 / 57 | 9 / 25 | haproxy 6.0 |
| load | 19 | 74 | 39 / 54 | 1 / 10 | skidline-league 20.5 |
| relay | 20 | 80 | 50 / 71 | 4 / 43 | turnserver 9.3 |
| home | 104 | 834 | 44 / 89 | 7 / 62 | skidline-online 171.3 |

### What breaks first

**The primary.** At the peak it was 81% busy, and the busiest copy 63%. After the failover the new one was 91% busy for half a minute, with 1% stolen. It filed 2,300 to 4,200 a second, while 2,500 more came.
So copies refused entries, as they are meant to, and the backlog was gone 36 s after the promotion. The last of the load's refused players had rosters 10 s later. In the league's own run the backlog took about 45 s. What would mend it is in [the league's trials](collapse.md#what-stands-in-the-way).

| the load, at second | rosters/s | results/s | retries/s | the median load's roster, ms: half | 99% | its receipt: half | 99% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 2,492 | 2,523 | 0 | 254 | 729 | 156 | 330 |
| 130 | 2,527 | 2,500 | 0 | 283 | 840 | 174 | 303 |
| 145 | 2,503 | 1,941 | 3,892 | 277 | 856 | 176 | 1,125 |
| 150 | 2,518 | 3,055 | 27,224 | 398 | 2,213 | 1,920 | 4,037 |
| 155 | 2,531 | 2,621 | 1 | 311 | 876 | 217 | 462 |
| 170 | 2,536 | 2,543 | 0 | 222 | 780 | 119 | 208 |
| 205 | 2,515 | 2,487 | 0 | 210 | 793 | 133 | 272 |
| 215 | 2,340 | 122 | 135,660 | 278 | 1,071 | 143 | 209 |
| 220 | 2,257 | 232 | 195,247 | 175 | 917 | 0 | 0 |
| 225 | 1,878 | 2,313 | 69,218 | 322 | 8,375 | 3,813 | 14,415 |
| 235 | 1,418 | 2,847 | 77,209 | 433 | 7,491 | 6,855 | 20,975 |
| 240 | 1,134 | 3,375 | 86,451 | 332 | 13,799 | 7,323 | 23,663 |
| 245 | 1,523 | 3,916 | 80,253 | 373 | 18,367 | 6,775 | 26,911 |
| 250 | 2,950 | 4,228 | 49,956 | 431 | 22,495 | 3,631 | 30,207 |
| 255 | 4,452 | 3,095 | 16,404 | 724 | 27,231 | 238 | 31,135 |
| 260 | 4,346 | 2,461 | 2,826 | 476 | 31,727 | 213 | 519 |
| 265 | 3,165 | 2,601 | 105 | 295 | 32,863 | 174 | 402 |

The bump at 150 is a checkpoint, which began at 142 and had real players' receipts at 3.3 s at 90%.

**Then a copy with too many busy pools.** None was overloaded in this run. In the rehearsal there were five places for three copies, so a copy's share was two, and one got both loads. It was 96% busy while the other two were 19%, and rosters fell from 200 a second to about 50.
It hardly shed: at one point it answered 970 entries a second with 400, and 2 with 503. That fits a backlog in its sockets, whose requests were given up before it read them. It was not traced.

| copy | busy / stolen, % | pools at the peak | after copy 10 was killed |
|--:|---|---|---|
| 1 | 38 / 1 | loads 17 and 18, far | loads 0 and 16, far |
| 2 | 43 / 6 | 6 and 11 | 6 |
| 3 | 55 / 4 | 3 and 5 | the same |
| 4 | 48 / 9 | 1 and 13 | the same |
| 5 | 27 / 4 | 7 | 7 and 18 |
| 6 | 37 / 1 | 2 and 12 | 2 and 11, middle |
| 7 | 40 / 6 | 10 and 16 | 10 and 12 |
| 8 | 63 / 23 | 4 and 14 | the same |
| 9 | 5 / 0 | none | none |
| 10 | 20 / 0 | 0, near, middle | |
| 11 | 42 / 14 | 15 | 15 and 17, near |
| 12 | 36 / 1 | 8 and 9 | the same |

Copy 9 was dealt only places that had no such players. The death of copy 10 also moved five pools of others, since eleven copies then had no room to spare.
Those six loads' rosters all but stopped for 5 to 10 s in the failover, 45 s later, and the other thirteen went on. That fits [a player who changes pool having to wait](../docs/league.md#while-the-database-is-away) for its lease.

### What each fault cost

Each row is of the 15 s from the fault. "Seats" counts a player twice if it ends one race and begins another. A standstill under 60 ms counts as 0. Queue, start and receipt are at half / 99%.
The primary was cut off before it lost its power, so nobody was told. The killed copy stayed dead. A cut took up to 2 s to reach every host, and so did its end.

| in 15 s, ms | seats racing | frozen for over 250 | longest standstill: half / 99% / most | lag: half / 99% | queue | call to start | receipt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the first | 5176 | 34 | 0 / 219 / 366 | 99 / 413 | 889 / 2,984 | 252 / 811 | 428 / 840 |
| **relay** at 132 s, with 548 races on |  |  |  |  |  |  |  |
| hit | 73 | 23 | 83 / 431 / 431 | 133 / 399 | 513 / 555 | 236 / 346 | 450 / 3,131 |
| their rivals | 447 | 0 | 0 / 182 / 200 | 100 / 351 | 548 / 1,449 | 247 / 346 | 361 / 3,543 |
| the rest | 5011 | 29 | 0 / 216 / 366 | 99 / 415 | 983 / 2,562 | 271 / 788 | 415 / 3,996 |
| **home** at 147 s, with 551 races on |  |  |  |  |  |  |  |
| their rivals | 291 | 10 | 0 / 583 / 674 | 100 / 457 | 968 / 1,445 | 4,113 / 4,121 | 286 / 3,636 |
| the rest | 5236 | 57 | 0 / 256 / 483 | 99 / 408 | 887 / 2,874 | 276 / 812 | 338 / 1,102 |
| **copy** at 163 s, with 541 races on |  |  |  |  |  |  |  |
| the rest | 5507 | 44 | 0 / 233 / 503 | 99 / 405 | 1,073 / 3,073 | 262 / 919 | 482 / 1,248 |
| **region** at 179 s, with 542 races on |  |  |  |  |  |  |  |
| hit | 1698 | 0 | 0 / 135 / 224 | 84 / 199 | 8,014 / 12,610 | 247 / 441 | 7,849 / 16,174 |
| the rest | 3446 | 24 | 0 / 233 / 474 | 99 / 424 | 1,016 / 3,326 | 266 / 869 | 632 / 1,226 |
| **primary** at 207 s, with 540 races on |  |  |  |  |  |  |  |
| the rest | 4875 | 38 | 0 / 237 / 402 | 99 / 399 | 3,499 / 40,308 | 287 / 1,110 | 15,259 / 36,641 |

| fault | those whom it hit | the rest |
|---|---|---|
| A relay | 23 of the 73 who hid behind it froze, for 431 ms at most | None of their 447 rivals froze. The slow receipts in these rows are the checkpoint's |
| A player's machine | Every race of its 44 players has a result | 10 of 291 rivals froze, for 674 ms at most. One race waited 4 s to start |
| A copy, with two regions' pools | No race | Their queue was about 0.4 s longer at the median, and 4.4 s at most. Their receipts took up to 1.4 s, and stayed slower until the failover |
| A region | Its races went on. Its queue and receipts took 8 s, and up to 14 and 17. One race got its call 8 to 9 s late, where it must start within 9, and was called off | Nothing that shows |
| The primary | No race | Above. The races that were on fell from 540 to about 460 |

### The seats with no result

There are 24, in six races. Eight are of the race that the cut called off. The rest come from how a run ends.

From second 258 the tool stops whoever has queued for 10 s, as having no rivals left. The failover's backlog was just clearing then, so it stopped players who were about to be called.
Five races were called in that second with 1, 3, 3, 5 and 6 such players. The first three were raced without them. The last two were called off after 21 s, [as the rules say](../docs/league-rules.md), and their five other seats are those that the tool flags.
It excuses a stopped player, and not its rivals. It should stop players only once their region's queue has gone quiet.

**No player who was still running got its call over 4 s after a rival,** so this run does not show what becomes of one. [A test does](bugs/L12-barred-for-a-paused-copy.md#under-overload).
Of the seven stopped players whose races were run, the six who had fetched their call were barred for a minute, and the seventh was not. None was rated, and nobody else in the league was barred. In the rehearsal eight seats were called late, and none of them had been rated by its end.

### What stands in the way

These are the phases that were over twice their limit before the first fault.

| phase | half / limit | what |
|---|--:|---|
| Queue, first race | 2.2 | The limit has one round trip to the league. A call needs a second request, which is another 113 ms of the 286 that are over. The rest was not split. |
| Queue, later races | 4.5 | The limit takes any eight who come. Those are the eight who have just raced, and [the matcher waits for others](matcher.md). That and the league's fuller load make it 355 ms longer than a first race's. Every option that waits less has worse rivals or more rematches. |
| Call to seat taken | 5.9 | 12 ms, against two syncs of 1 ms. Two thirds is CPU, and two fifths the disk. The links open meanwhile, so it is not on the way to the start. |
| Every rival heard | 3.1 | The limit is one round trip. A pair must answer a check before data may go there, which makes it one and a half or two, after the last call. |
| Signed to saved | 3.4 | 7 ms, of which 70% is syncing. |
| Receipt | 4.2 | Most of these are a player's first, and the table below splits them. |

| a receipt at the median, ms | L | goal | once the load had ended | at the peak | and a player's first |
|---|--:|--:|--:|--:|--:|
| near | 23 | 48 | 81 | 244 | 408 |
| middle | 113 | 228 | 198 | 326 | 504 |
| far | 191 | 384 | 234 | 404 | 552 |

An idle league adds 45 to 85 ms to L, since it waits for the other seats' copies, to file them as one. The peak adds 130 to 170, which is about what the load's own receipts take.
A first race adds as much again. By the code, a new player gets its row in one batch and is counted in the next. That was not timed.

The start is within twice its limit, and misses its goal at 90% by 22 ms. In races whose calls all came within 100 ms, which had 86% of the seats, it is 248 / 348. A seat could pass its call on to a rival that has none. That was not built.
The way back to the queue is the last votes: 187 of its 209 ms, and 322 of 356 at 90%.

## 150,000 races

That is 1.2 million players and 2,400 races a second. [Introducers and logins](links.md#150000-races) and [relays' places](places.md) are summed elsewhere. These are reasoned from this page's runs.

| shared part | measured | sum | what it takes |
|---|---|---|---|
| Copies | 24 cores at 2,520 races a second: 9.4 ms a race | 23 cores of work | Twelve of 8 cores, since one that is starved must still bear its pools |
| The matcher | A pool is at one copy. Each load was one, of 133 races a second, or 250 in the run that failed | | Ten pools or more. A place with much more than that was not tried here |
| The primary | 4.6 cores, and 5.7 with its network | The same | One of 8, which leaves little for a backlog. It does not scale out, and [was full near 5,000](collapse.md) |
| Proxies | 6.0 cores, with the load's players sharing connections | 6 cores. Real players have 2.4 million connections, and with 20 races each 1,900 TLS handshakes a second. **Neither was measured** | At least 3 by the template's limit on files. `deploy/stack` has one |
| Relays' CPU | 9.3 cores on 20 of 21 relays for 550 races: 18 ms a second for a race | 2,700 cores, where the first table had 3,800 to 5,000 | About 8 for each of 345 relays |
| Introducers | 0.1 core in all, at 543 races with many late calls | 28 cores if it were always so | As in that sum |

## The first loan

These are the runs of `b53f7945` and before. A player's machine lost 12% of its time to its host at the median, and up to 74%.

### At 249 races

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

| half / 90%, ms | `f667d6cb` | `b53f7945` | goal | 72 players on one machine, four runs |
|---|---|---|---|---|
| call to start ruled | 1,238 / 1,905 | 262 / **587** | 300 / 450 | 203 / 236; 201 / 230; 216 / 252; 234 / 395 |
| seats that start without a link | 15% | 0 | 0 | 0 in each |
| last frame to queued | 945 / 1,098 | **220 / 422** | 200 / 250 | 191 / 215; 180 / 200; 181 / 210; 217 / 293 |
| last frame to the next race's first | 5,254 / 8,196 | **3,178** / 4,337 | 3,000 / 4,500 | 2,443 / 4,789; 2,422 / 7,338; 2,424 / 4,013; 2,656 / 4,142 |
| result saved to receipt | 756 / 3,238 | 241 / 379 | 2 L and a commit | 249 / 709; 237 / 698; 212 / 290; 239 / 377 |

The last two on one machine open the connection for the first receipt before the race ends, which is what took its 90% from about 700 to 290 and 377. Two earlier runs there are void, with stalls of 10%: the tool's wire was starved, and now has priority.

A press's lag was 100 ms, and 367 at 99%. A race's worst stall was 0.8%, 8.7% at 90% and 88% at 99%, where the first table had 0.34% and 6.1% at 99%. Hosts took far more this time. The five races of the short run that had no starved machine had 83 and 116 ms, and stalled 0.1% at most. **Whether the game is worse than it was under starvation was not tested.**

### At 543 races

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

#### What broke first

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
- **A call needs a second request.** Under overload one of eight players' is late. So the rest wait 4 s and start without it, or the race is called off. 1,608 of 14,861 seats began without a link to some rival. 37 players got their call 14 to 20 s after a rival, and found that they had been removed. They were not rated, and [most likely not barred](bugs/L12-barred-for-a-paused-copy.md#under-overload).

Neither is mended. **That run failed:** 117 of 2,145 races were called off, the league never passed 2,308 results a second, and no audit was reached. All 14,859 copies of its 2,028 results verify.

#### The failover that never came

Each standby waits until neither has a primary to follow, and then the one with more is promoted. But the tool began that wait on each after its own 8 s of silence. One chose first and turned to follow the other, which by the code then finds a standby that still follows something, and waits for ever. Its log has the first's "follows", and no promotion.
This came with a change in the last minutes, to share the league's script, which passed once on one machine. The earlier way promoted in 8.4 s in the short run.
The first mend taught each standby to ignore the other, but by reading left a moment in which both could choose to follow. Now one host chooses for both, which has worked in all four runs since.

### What each fault cost then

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
