# Towards 2,500 races a second

## The problem

One copy at a time matched, under one lock, so a distant copy delayed everyone. A player's page counted all who were ahead, which is 950 ms among 5 million. A copy could not find a new primary, checked
every signature however far behind it was, and dropped its requests on SIGTERM. The aims for a race are 4 ms in the league, 1 ms in PostgreSQL, 10 requests, 10 kB of WAL, and 2 kB kept beside its paper.

## The design

- **Each copy matches its own players**, from memory, for their first half second. After that any copy may, but only into a race with a player of its own. The tickets' row locks settle who gets them, as they did already against a player who leaves.
  So the table alone still says who may be called, and no proxy needs to route by region. A queue in memory alone would save the ticket's first write, but a prototype of it called a player who had been barred meanwhile.
- **A rank is counted from the nearest rung** of a ladder of every 2,000th player. That is exact while nobody moves, where reading between two rungs is not. Making ladders takes at most a fiftieth of one connection's time for each copy.
- **The primary is the host with the highest timeline.** Taking the first that can write, as libpq does, would go back to an old primary that returns, and confirm results there that the real one lacks.
  At first a batch that was at the old primary was left to time out, and a whole race took until 3.3, 3.3 and 10.2 s after the promotion, for a planned stop, a crash and a hang. Now it is given up, and that is 0.5, 0.3 and 0.4 s. Both are with twelve races in flight, and not at the peak.
- **A race that is called off frees its players** when they say so, if too few are left for it to be running. One whose rivals all fetched the call and vanished still waits.

## What each change gains

One copy and PostgreSQL 15 on two cores of a shared machine, in the dev profile. `league load --rate 100 --race 10 --busy 0`, CPU time over 20 s, and one run each.

| for each race | league, ms | PostgreSQL, ms | requests | commits | WAL, kB | ms to a receipt: p50, p99 |
|---|--:|--:|--:|--:|--:|---|
| before | 5.31 | 4.35 | 26.9 | 2.6 | 39.1 | 39, 86 |
| a greeting holds for ten minutes; own players first; an index for the sweep | 5.24 | 4.85 | 19.1 | 2.7 | 40.4 | 37, 70 |
| and batches gather for two to four times as long, and the tickets' upsert is reworded | 4.86 | 3.39 | 18.9 | 1.2 | 40.4 | 71, 101 |
| the same at 200 a second | 3.81 | 2.28 | 19.0 | 0.6 | 40.9 | 102, 213 |

Matching from memory saved 0.4 ms of reads. But in that run the upsert of tickets took 0.83 ms, where it had taken 0.34. The likely cause is a plan that hashes all of `races` for an `EXISTS`. With a subquery that can't be hashed it took 0.30.

## With all that `join` does

`league load` now gives each player a client of its own, and runs `join`'s code to greet, time the relays, queue, pause, hand in and check receipts. Its players still share connections, and write no files.
Races of a minute, at 50 a second, with the old and the new build side by side. So few make small batches, and 80% of a steady league's checks had begun.

| for each race | league, ms | PostgreSQL, ms | requests | WAL, kB |
|---|--:|--:|--:|--:|
| `96d1da74`: its load at 200 a second | 7.4 | 4.1 | 16 | 39 |
| the same, with what `join` [also sent](receipts.md) | 47 | 21 | 56 | 39 |
| with folios, and before these changes | 7.25 | 7.49 | 37.3 | 44.5 |
| now | 5.95 | 5.50 | 29.3 | 46.2 |

## What is missed

- **PostgreSQL, WAL and what is kept.** No statement is over a tenth of the cost. A race writes about 60 rows, with keys in hex. Only lean tables would get near, and that is a migration of every row that users have stored.
- **Requests.** A race of a minute has 8 entries, 8 results and 16 checks of receipts. A check that rode on the entry would save none, since entries are a minute apart and checks 30 s. Checking less often finds a loss later.
  To reach 10, seven seats must also get their receipt with the next call, and send no result.
- **Pages.** Among a million players, a player's page costs PostgreSQL 2 ms, so 5,000 a second would take ten cores. At 500 a second none was refused: the median was 14 ms, and the worst 472. No page is cached.
- **A hung copy's row locks** hold up, for 3 s, the whole batch of entries at any copy that its players turn to.
- **Nothing was run above 200 races a second.** The limits at which a copy sheds load are reasoned.
