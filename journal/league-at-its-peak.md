# The league at its peak

## The problem

The aim is 2,500 races a second on 32 cores, with 5,000 pages a second beside them. [Nothing had run above 200](league-at-scale.md), where a race took 29 requests, against an aim of 10.

## Fewer requests

A race had 8 entries, 8 results and up to 16 checks of receipts, and summaries would have added 8. Now all of those ride on the next entry. Only the last option was built.

| option | requests | |
|---|--:|---|
| Seven seats name only the result's hash | 9 | If the eighth keeps its result back, they need another round. A result is only 3 kB. |
| Every result waits for the next entry | 8 | A race would count up to 10 s late, and seats that queue together would have several copies verify it. |
| **The first seat hands in at once, and the rest carry the whole result** | 9 | Chosen. Of 12 results of the real `join`, 2 took a request of their own. |

The load measures 10.1 to 10.4, since its players stay for 20 races, and coming and going takes three requests.
That was with no check of receipts during a race, as are the runs of A, B and C below. It weakened a promise, and [is undone](checks-in-a-race.md).

## Every run

`tools/league/run peak SKIDLINE`, in the release profile. The load, the copies, PostgreSQL and its synchronous standby share 32 cores of an AMD EPYC with no AVX-512 IFMA. Each row is one run.
Times are the worst p99 of any 5 s, in any of the load's processes. Costs include the pages. **No run lost a race, counted one twice or gave a wrong answer.**

| code | races asked, pages | millions of players, race in s, copies | rosters a second | p99, s: roster, receipt, page | ms a race: league, PostgreSQL, load | requests |
|---|---|---|--:|---|---|--:|
| A | 2,500, none | 5, 60, 4 | 930 | 54, 9 | 9.9, 5.5, 5.2 | 24 |
| A | 2,500, 5,000 | 2, 15, 8 | 930 | 26, 11, 7.8 | 11.3, 15.0, 4.5 | 24 |
| A* | 5,000, none | 2, 15, 8 | 820 | 33, 12 | 15.7, 9.8, 6.3 | 36 |
| B | 2,500, none | 1.5, 15, 4 | 2,290 | 4.4, 4.3 | 5.1, 2.0, 3.5 | 9.7 |
| B | 2,500, none | 1.5, 15, 3 | 2,420 | 2.2, 2.2 | 5.1, 1.7, 3.4 | 10.3 |
| B | 1,500, 5,000 | 1.5, 15, 4 | 1,490 | 1.26, 1.20, 0.057 | 7.0, 4.6, 4.1 | 10.4 |
| C* | 2,500, 5,000 | 5, 60, 6 | 1,390 | 12, 12, 5.2 | 5.2, 2.7, 3.1 | 7.2 |
| C* | 2,500, none | 1.5, 15, 6 | 1,630 | 9.2, 9.4 | 5.3, 2.2, 3.2 | 8.3 |
| C* | 2,000, 5,000 | 1, 10, 6 | 1,770 | 5.2, 5.4, 7.8 | 7.2, 3.5, 4.2 | 11.5 |
| **C** | **2,500, none** | **5, 60, 4** | **2,520** | **2.5, 2.6** | 5.2, 1.9, 3.7 | 10.2 |
| C | 1,500, 5,000 | 1, 10, 4 | 1,480 | 1.08, 0.99, 0.022 | 7.3, 3.4, 4.4 | 10.3 |
| C | 1,500, none | 1, 15, 4 | 1,510 | 0.94, 0.91 | 5.4, 1.8, 3.9 | 10.1 |
| C | 1,500, none | 1, 15, 4 | 1,500 | 1.04, 1.00 | 5.4, 1.8, 4.0 | 10.1 |

In the runs marked `*` the cores waited 74 to 288 s for their host, and in the bold one 51 s. So whether six copies are worse than four is not known. Steady spans are 5 to 20 s, with no checkpoint in them.
Costs are for each race counted, so they are too low where rosters fell behind results. The filled players have no history, which makes their pages cheaper than a veteran's.

- **A collapsed.** A ticket went to the shared table after half a second, even if its own matcher had not yet seen it. Every copy then made the same races of those, most failed at the locks, and more tickets went to the table.
- **B** posts a ticket only once its own matcher has passed it over. The tables are also vacuumed, and the ranks listed, before the load begins.
- **C** matches every 100 ms from start to start, reads a race once for its errands, and has [kept plans](lean-tables.md). These were not measured apart, and the league's CPU did not fall.
- All have mimalloc, since the system's allocator was 16% of a profile. It is 9% of a later one. All have a rung for every 50th player, where it was every 2,000th.
- **Pages** are kept for a second, but only in a crowd, so that a player in a quiet league sees its result at once. A page now costs about 0.6 ms in the league and 0.5 ms in PostgreSQL.

## Faults

| the primary crashes | at | what followed |
|---|---|---|
| promoted at once | 1,500 and 5,000 pages | The last retries were within 8 s, and every 5 s had its 1,500 results. |
| the same | 2,500, three runs above | In the two with no pages, retries ended within 3 s. None was normal before or after. |
| promoted after a minute | 1,500 | 48 s to clear. The load was at fault: its players held one of its sockets through each pause. |
| the same, with that mended | 1,500 | 18 s to clear. Copies turned away up to 128,000 requests a second meanwhile. |

Afterwards p99 was 1.0 to 1.4 s. The script calls only under 1 s normal, so it fails all of these. Races of 15 s leave a quarter of the backlog that races of a minute would.

## With checks in a race

The code has [answers that may be old](checks-in-a-race.md#answers-that-may-be-old), reads and writes rows with fewer allocations, and signs a race's receipt once at each copy. It is the `dist` profile, with four copies, 5 million players, no proxy and disks in memory.
These 32 cores have AVX-512 IFMA, so the rows can't be held against those above. Neither run gave a wrong answer.

| races asked, pages, race in s | results and pages a second | p99, s: roster, receipt, page | ms a race: league, primary, load | WAL, kB | requests | cores idle, and waiting for their host |
|---|---|---|---|--:|--:|---|
| 2,500, none, 60 | 2,490 | 2.3, 2.4 | 4.66, 1.90, 3.84 | 16.6 | 25.2 | 3.8, 0.7 |
| 2,500, 5,000, 15 | 2,130 and 4,690 | 4.5, 4.5, 2.5 | 5.33, 2.82, 3.66 | 16.2 | 16.3 | 5.0, 1.9 |

The first run's four spans had a roster in 1.5, 2.3, 2.1 and 1.9 s. Its primary then crashed, and the standby was promoted. Retries ended within 2 s of that, and all 273,949 races were there, once.
But p99 was 6.5, 5.1, 5.4 and 4.2 s in the next spans, with 2,500 to 3,000 results a second: **not normal within 10 s**, nor by the run's end after 22.

**Cores were idle, so CPU is no longer the only limit.** Matching and filing each took 1.4 ms a race on the clock, and a copy does one batch of each at a time. At 625 races a copy, both lanes are 87% busy, so four copies would end at about 3,000.
More copies, or two batches at once, are the next thing to try. Neither was run.

The rows and the receipts gain about 3% together. They were not told apart, and the whole gain at the peak is not known. Here the code without them and with them ran alternately, in the release profile, on 32 idle cores with no IFMA:

| `peak --rate 1000 --pages 0 --players 120000 --race 5 --seconds 15` | league, ms | primary, ms | p99 to a roster, s |
|---|---|---|---|
| before | 6.61, 5.91, 5.96 | 2.37, 2.09, 2.12 | 1.47, 1.49, 1.45 |
| after | 5.88, 5.79, 5.46 | 2.22, 2.18, 2.04 | 1.46, 1.53, 1.54 |

Two other tries said nothing:

- `aafaf3c8` and this code ran alternately on an idle machine, at 2,500 races with 2 million players. A limit of 260 s cut all six runs off before they printed. It was too short: the load's last check alone takes two minutes at that size.
- Three builds ran side by side at 60 races a second, on four overloaded cores, and mostly fell behind. The league took 4.8, 5.7 and 4.8 ms before, 5.7, 5.1 and 6.6 with the rows, and 4.6, 4.8 and 5.1 with the receipts too.

## What is missed

- **p99 under 1 s at 2,500**, and the pages at that rate. The machine is nearly full, and the load takes 9 of its cores. The matcher's own rule also makes an unusual rating wait: 1.7 s at p99 in `league world --rate 2500`. Here there are 12 pools too, since each process of the load has its own build. A receipt that rides comes with the call.
- **4 ms in the league.** It is 4.7. Signatures are about 30%, and nothing else is over a tenth.
- **1 ms in PostgreSQL, and 10 kB of WAL.** They are 1.9 and 16.6. [What is left to cut](lean-tables.md#what-is-missed) would weaken a promise.
- **A minute's outage at the peak** was not run. 1.2 million players in 30 s is 5,000 races a second.
- **5,000 a second.** Does the rate grow with the copies once the load and PostgreSQL have cores of their own? Only more machines can say, and that was not run.
