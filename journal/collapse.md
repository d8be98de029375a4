# Why the league collapsed

[The first trials on separate machines](pools.md) fell over at 2,000 races a second, and never came back from a stall.
It now holds 3,000 for 10 minutes, through a killed copy and a failover. **It does not hold 5,000, and it is slow to count a minute's backlog.**

## The questions for separate machines

Each was written before they were borrowed. One machine could not say. With five busy cores, at 250 races a second, it was the load that starved: its players had waited for 50 s, while each copy had under 50 in its queue.

**The first loan.** Reading gave four suspects: the tour, the matcher, late copies of a result, and checkpoints. Which of them show after a hang of 30 s, in the league as it was? Does it come back without them? What is then full first, on the way to 5,000 a second, and where does its CPU go?

**The second.** With twelve copies, so that their CPU is not the limit: does it hold 5,000 races and 5,000 pages a second for 10 minutes? What follows a killed copy and a failover at the most that it holds, and a minute's hang at 2,500? Is the audit clean after those?

## The causes

The wrong assumption was that a race costs the same however far behind the league is. Seven things made it dearer.
The first three mends went in together, so **what each gains by itself is known only by its own counter.**

| cause | how it showed | mend | afterwards |
|---|---|---|---|
| **The tour.** Whoever has waited for 5 s goes to the pool of the world, which is at one copy. After a stall that is everyone, and each move takes a lease anew | For the 70 s after a hang the lanes for leases stayed 67 to 95% busy, and one copy came to have 4.2 cores of work where the mean was 2.3 | Only a party leaves a pool that has lately had 20 races in 10 s. Copies tell one another which those are | 12% busy after 40 s, and the busiest copy 1.1 times the mean |
| **Late copies of a result** were each verified and filed alone | 3.0 filings a race after the hang, and 1.0 before it | Late ones make the next bundle. The first waits longer the more are in hand | 1.00 after the same hang, and up to 1.8 in deep overload |
| **Pages** each kept one of four connections for five round trips | At 1,200 a second a p99 of 2 to 9 s, before any fault | Players, races, papers and the front page are read in batches | 5,000 a second, with a p99 of 0.5 s |
| **The verifiers' turns** were handed on by tasks that queued behind the requests. So a copy verified its cores' worth for each length of that queue | In run 4, saturated copies verified 14 to 31 results a second | Bundles and turns run on the batches' threads | 780 to 870 a second at such a copy, in run 5 |
| **The proxy dropped busy copies.** HAProxy 2.6 gave a check only `inter`, and not `timeout check`. Each drop cut 10,000 to 30,000 requests and sent them to the rest, which must ask the dropped copy twice for each | 54 to 61 drops at each proxy in a minute, in run 5 | `inter 2s` | 0 or 1 in run 6, and 15 in run 7 |
| **Refused players came back within 8 s,** and a refusal costs about half of an answer | By reckoning, a crowd that is all refused asks 2.5 times as often as one that races | Entries and pages are shed by lot, with a `Retry-After` of up to 20 s, when tasks wait for a thread or papers pile up | Results kept 3,100 to 5,100 a second in run 6, while rosters gave way |
| **The matcher** looked at all who waited, and then called only 200 of the races that it had found | By reading. With `--outage` the queue never grew enough to show it | All are called before the next look | Not measured |

A filing's four inserts are now one statement, and so are a call's three. That was not measured alone.

**Checkpoints are proved, and not mended.** Players, their indexes and their leases are about 3.7 GB of pages, which are touched at random, and so all logged whole within seconds of each checkpoint.
The standby took about 150 MB a second. In one sample of the primary, 56% of the busy sessions waited for it, and 10% ran.
These disks had room for a `max_wal_size` of 8 GB, which at 3,000 a second is a checkpoint every 65 s. The stack had 4 GB, and now has 32. That makes them rarer, and was not run.

## Every run

Virtual machines with AMD EPYC processors, whose speeds vary. Other tenants took up to half of a host's cores, and a round trip took 2 ms when idle.
The primary has 8 cores, each copy 8, four proxies 6 and twelve loads 4. Copies have `--outage 90 --pool-by-place`, and the load goes through HAProxy with TLS, over shared connections. Players stay for 20 races.
Runs 0 to 6 have six copies, 12 pools and one standby. The rest have twelve, 24 and two. From run 2 PostgreSQL has huge pages.
**From run 4, the tables of races, papers and placings are in memory,** or the disks would have filled. The log and all else are on disk.
A p99 is the median of the twelve loads' over 5 s. Runs 0 and 1 have races of 30 s. All have 5 million players but run 0, which has 1.2.

| run | code | races, pages a second | what happened | audit |
|--:|---|---|---|---|
| 0 | Before | 1,200, 1,200, and a hang of 30 s | 70 s after it, half of the rosters still took over 3 s, and pages 4.5 s | Stopped |
| 1 | The first three mends | The same | Rosters and pages were normal 25 s after it, and the last late receipts came after 30. Up to run 2 each load had only 800 streams, which made it look worse | 126,000 races, clean |
| 2 | The same | 3,600, 5,000 | Void. Every copy had just been killed, so their players rightly waited | |
| 3 | The same | 3,600, 5,000, for 130 s | It held. Rosters had a p99 of 0.7 to 0.9 s and receipts 0.4 to 0.8, but 3 to 7 s at each checkpoint. Three loads had spans of 10 to 19 s | 575,000, clean |
| 4 | The same | 5,000, 5,000 | One copy lost half of its cores, and all collapsed, to 240 to 930 rosters and 70 to 1,200 results | Stopped |
| 5 | And the verifiers, shedding, one statement | The same | It collapsed, to 700 rosters. The proxy's check had 0.5 s | Stopped |
| 6 | And a check of 2 s | The same | 700 to 1,700 rosters, and 3,100 to 5,100 results. The loads' own hosts were full. The standby's disk then filled | Stopped |
| 7 | `b52b841a` | The same | Near 5,000 rosters at a p99 of 0.9 s, until the first checkpoint. With one every 40 s it swung between 1,600 and 5,800, and sank to 2,500 after 250 s. Some players waited for 150 s. The primary had 7 of its 8 cores busy, and half of the loads were short of CPU | Stopped |
| 8 | The same | 3,000, 5,000, for 600 s, and then two faults | Below | **2,244,992, clean** |
| 9 | The same | 2,500, 5,000, and a hang of 60 s | Below | **544,295, clean** |

The audit now also holds each key's calls against the race's length. It reads its players before it begins, so a player of an earlier load is no false alarm.

| | goal | measured |
|---|---|---|
| Races a second for 10 minutes | 5,000 | **3,000.** The mean was 2,991 rosters, 2,988 results and 4,827 pages |
| A roster's p99 | 0.7 s | **0.97 s** in the median span, and under 0.7 in one of 120. The worst was 17 s |
| A receipt's p99 | 0.7 s | 0.37 s in the median span, and under 0.7 in **89 of 120**. At a checkpoint it is 1 to 5 s. The second stopped all receipts for about 13 s, with a p99 of 27 s afterwards, and why is not known |
| CPU for a race | 20 ms, with real clients' connections | 12.8 ms: copies 8.7, proxies 1.9, primary 1.7, standbys 0.5. With their hosts' networks it is 17.6. **Connections of their own were not run** |
| A copy is killed | Served in 5 s, at 5,000 | At 3,000, 5% fewer rosters for 5 s, and a p99 of 3.2 s in the worst load. When it came back after 20 s, the worst was 4.0 s, and some pages took 7 |
| The primary crashes | No roster late, and receipts normal in 10 s, at 5,000 | At 3,000, 10% fewer rosters for 5 s, and a p99 of up to 4.5 s, newcomers included. Receipts flowed within 10 s, and **were normal after 20 to 25** |
| It hangs for a minute at 2,500 | Rosters go on, and the backlog is counted in 30 s | 95% went on, which is all but the newcomers, at a p99 of 0.9 to 1.2 s. **Two thirds of the backlog were left after 30 s,** and a tenth after 115. A checkpoint fell in it, while the primary lacked two cores, and rosters fell to 500 for 10 s |

Runs 7 to 9 had one rule that has gone since: see below.

## Where the time goes

The means of run 8's ten minutes, in cores.

| | has | busy | of that, its own program | taken by other tenants |
|---|--:|--:|--:|--:|
| The primary | 8 | 6.0 | 5.1 | 0.4 |
| Standbys | 16 | 2.5 | 1.5 | 0.7 |
| Copies | 96 | 33.4 | 26.1 | 9.0 |
| Proxies | 24 | 11.0 | 5.8 | 2.5 |
| Loads | 48 | 25.8 | 20.6 | 3.3 |

A race is 30 requests, 3.4 statements, half a commit and 23 kB of log. With no whole pages it is about 16.
A copy's profile is flat: signatures are about a quarter, and allocation a seventh. One of 8 cores is full at about 830 races a second.
The limit for the primary is its rows: a race updates 16 by random keys, and the eight of `players` each add to two indexes.

## What stands in the way

- **The primary.** It files about 4,500 a second beside its calls. A minute's backlog at 2,500 needs 7,500 to go in 30 s.
- **Whole pages.** Only a design that updates no row for each seat would be rid of them: ratings in an append-only log, with `players` written behind.
- **The leaderboard's index,** for which none of 3.1 million updates of `players` stayed in its page. An index of a lagging score would mend that, but deep pages would be out of order. It was not built.
- **Fewer copies are cheaper.** With six and one standby the primary had 5.4 cores busy at 3,600. With twelve and two it had 6.0 at 3,000.

## What failed

- **A check by HTTP/1.1,** on the guess that HTTP/2 was why the proxy ignored `timeout check`. It was not, and going back to `inter 500ms` with it made run 5 worse.
- **Shedding by the median age of requests,** since a copy's backlog can sit in its sockets, where no task waits. In run 7 copies with idle cores shed, most likely because a load was slow to send. And in a quiet league a few free keys could be the median. It is [a patch](data/shedding-by-the-age-of-requests.patch).
- **That connections were the cause.** There are few now, and it collapsed all the same.

## The tests that changed

The four that [had been weakened](attacks-on-leases.md#the-changed-tests) are as strict as before. `slow_pages` now fills the pages' connections with searches, since the front page's readers share one.
`load_through_outages` in `tools/league/cases.py` has three copies with an `--outage` under load, through a hang, a kill, a pause and a crash.
