# Pools, and what a race costs

[Leases](leases.md) has the design that lets a copy call races from memory. This page has where players wait, and the first figures. [The causes of its collapse](collapse.md) have been found since, and that page has the later ones.

## The question for separate machines

Written before they were borrowed. One machine can't say, since the load, the proxy, the copies and PostgreSQL need over 100 cores together.

1. Do seven copies and a primary of 8 cores hold 5,000 races a second for 10 minutes, through HAProxy with TLS, with 5 million players, 5,000 pages a second and checkpoints, at a p99 of 0.7 s? If not, which part is full?
2. At that rate, are a killed copy's pools served in 5 s? Is no roster late when the primary crashes, and are receipts normal 10 s after the promotion?
3. At 2,500, do rosters go on through a minute's hang, and is the backlog counted in 30 s?
4. Was it connections that made the prototype collapse? The same fault, with HTTP/1.1 from the proxy to the copies, would show it.

## The answers

**No goal of capacity was met.** There were 25 virtual machines with 152 cores: three databases, seven copies, three proxies and twelve loads. Other tenants took a tenth to a half of their CPU, and at times the primary had four of its eight cores.
A round trip took 2 ms when idle and 5 to 15 under load, and a commit 80 ms or more. Copies had `--outage 90 --pool-by-place`. Each row is one run. One more is left out, whose players were still held from the run before.
The build also refused entries when short of CPU, and its load read the database for the audit.

| races a second | besides | what happened |
|--:|---|---|
| 5,000 | Races of 10 s, and 40,000 newcomers a second | It fell to about 1,200. A race's copies of its result came over 80 ms apart, and were filed in four goes. The proxy's checks of 0.5 s failed now and then, and later runs had 1 s. |
| 2,500 | Six copies, 5,000 pages a second | It fell behind from about 1,700, and served 600 pages a second. The log grew by 83 MB a second. |
| 2,000 | No pages, for 40 s | It held. Rosters had a p99 of 0.9 to 2.8 s, and receipts of 1.6 to 5.5 s. Of 39,000 races none was wrong. |
| 2,000 | Races of 60 s, 720 pages a second | It held for 115 s, with pages at 4 s. Then a checkpoint began, no result was confirmed for 5 to 10 s, and waits grew to 30 s and stayed. |

**Faults** were tried at 1,200 a second, with races of 60 s and 240 pages a second. A copy is killed at 125 s and started at 147. The primary crashes at 170, and its successor hangs from 215 to 275.

| | goal | first run | second | third |
|---|---|---|---|---|
| Before any fault, a roster's p99 | 0.7 s | about 1 s | 0.75 to 0.85 s | 0.5 to 0.9 s, and up to 14 in the worst pool |
| A copy is killed | served in 5 s | p99 up to 3 s in the worst pool seen. A checkpoint at 145 s then tipped it over | p99 0.9 s, and 2.8 in the worst pool | p99 1.6 s, and 17 in that pool |
| The primary crashes | no roster late | void | 14% fewer for 5 s. p99 2.4 s, and 9.9 in the worst pool | 18% fewer for 5 s. p99 4.2 s, and 16 in that pool |
| Receipts after the promotion | normal in 10 s | void | in 7 to 12 s | in 12 to 22 s |
| Rosters during the hang | go on | void | 93% of them. p99 up to 2.5 s, and 11 in the worst pool | 93% of them. p99 up to 7 s, and 18 in the worst pool |
| The backlog after it | counted in 30 s | void | **8% was left after 70 s, and rosters still took 20 s after 130** | void |
| The audit | nothing wrong | not reached | void | not reached |

In the first run the script promoted the standby that had less. The other could not follow it, so nothing was confirmed again.
The second used 20,000 players on each load that had raced in an earlier run, and the audit takes each to be as it was made. It counted 242,429 faults, and all 120 that it printed were such players' standings. The third differs only in its players, and in a standby that was made anew as it began. Its primary's disk filled up 5 s after the hang. Why one pool was slow before any fault is not known.
**So no run with faults has a clean audit, and the second's count is explained only by that sample.** A p99 is the median of the twelve loads' over 5 s, each of which is one pool.

The fourth question was not tried. **So the cause of the prototype's collapse is not proved.** This design collapses too, with few connections.

## What stands in the way

- **Overload outlasts its cause.** Clients sent over 150,000 retries a second in the hang. Afterwards backlog, retries and new work share the same lanes, and little is left for catching up.
- **Checkpoints.** Both unprovoked stalls began within a second or two of one's start, when each page that is touched is logged whole. No update of `players` stays in its page, since the leaderboard's index has the rating. It is the dearest statement.
- **Round trips.** A batch of filings took 180 ms, and the lanes were always busy at 2,000 a second. A page takes about five trips, on one of a copy's four connections.
- **A copy spends 9 to 10 ms on a race,** with a flat profile. At 1,200 a second the primary spent 2.7 ms, 5.7 statements, 0.85 commits and 18 kB of log.

## On one machine

The league before the leases, and after. One run each, on a busy machine, so only the counts are firm. The steps were not measured one by one.

| for each race | 25 a second, two copies | 100 a second, three copies |
|---|--:|--:|
| CPU of the copies, ms | 29.0 → 18.6 | 19.7 → 18.2 |
| CPU of the primary, ms | 20.9 → 9.2 | 11.7 → 8.1 |
| Statements | 82 → 34 | 34 → 27 |
| Commits | 15.9 → 7.1 | 6.8 → 5.2 |
| Log, kB | 37 → 16.6 | 34.5 → 15.1 |
| Results verified | | 4.88 → 1.06 |
| Requests | | 19.5 → 25.3 |
| A roster's p50, ms | 743 → 452 | |
| A receipt's p99, ms | 3,021 → 50 | 2,000 → 90 |

In `league world`, rivals are as well matched as before. **Starved of CPU it does worse than before:** at 300 a second on about five cores, receipts took 11 s, where they took 1.5.
