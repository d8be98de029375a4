# Checking receipts in a race

**The problem.** The last release promised that `join` asks about its papers every 30 s. To get a race [down to 10 requests](league-at-its-peak.md), a race put that off for up to two minutes.
That promise may not get weaker, so it comes before the aim.

| option | requests for a race of a minute | |
|---|--:|---|
| No check in a race | 10 | Weaker. |
| One seat checks for all | 12 | Weaker: each seat holds receipts of other races. Not built. |
| A request that is held open through the race | 18 | It takes a socket for every player who is online. Not built. |
| **An unsigned check, 30 s after the last one or the last entry** | 26 | Chosen. Entries are over a minute apart, so each player needs two. |

A result that waited for a ride also held up the check, by up to 10 s. Now it goes when the check is due, and carries it.
A check that fails is made again after 3 s, and that doubles up to 30 s. At a steady 3 s, an outage at the peak would end in 400,000 checks a second.

With the real `join`, and a restore 8 s into a race of 100 s, the paper was back after 95 s before and 22 s after, in one run each.

| for each race | requests | league, ms | PostgreSQL, ms |
|---|---|---|---|
| before | 8.6, 9.2, 9.9 | 5.9, 5.4, 6.5 | 4.7, 4.1, 4.8 |
| after | 25.0, 23.5, 25.7 | 7.4, 6.9, 7.5 | 5.2, 5.1, 4.7 |

That is `peak --rate 40 --pages 0 --players 30000 --seconds 20 --copies 1 --loads 1`, all six at once on four cores. Batches are small at that rate, so each race costs more than at the peak.

## Answers that may be old

A player who must hear within 30 s, and enters every 61, has to ask twice between. So players can't send fewer than 24 requests a race, unless a socket is held for each, or rivals pass the league's word on inside the race. Neither was built.
But nearly all ask about the same few books, so a copy need not hear them.

`/v1/recent-books` is kept for a second by each copy, and for another by a proxy, which may round that up to two. The client allows for all 3 s: after such an answer it asks again in 27 s. So a loss is still found within 30 s, and a player who never queues checks 11% more often.
An old answer is believed only if it leaves no receipt in doubt, since it may be from before one. Otherwise `/v1/books` is asked, as it is at a start, and always by a tab.
A read that takes over a second is given to nobody who came that long after it began, and no proxy may keep it.

| µs of CPU for a check | league | HAProxy | that reach the copy |
|---|---|---|---|
| `/v1/books` | 54, 42, 54 | | all |
| `/v1/recent-books` | 36, 31, 41 | | all |
| `/v1/books`, by the proxy | 61, 50, 60 | 73, 64, 79 | all |
| `/v1/recent-books`, by the proxy | 0.5, 1.2, 1.0 | 32, 37, 36 | 0.4, 1.4, 0.4% |

That is `wrk` over 500 open connections with no TLS, in alternate runs of 3 s, with one copy in the `dist` profile, on four cores of an overloaded machine. All asked about the same three books, which is the best case: the share of hits among real players is not measured.
By those figures a race's 16 checks cost 0.2 ms less with no proxy. With one they cost the league 0.9 ms less and the proxy 0.6, and 10 requests a race reach a copy.

At first the proxy kept nothing, since every answer said that it varies by origin. The stack's trial now fails on that.

## What did not help

A profile of one copy at 200 races a second is flat: signatures take about 27%, the allocator 15%, the kernel 15% and packing 4%.
One layer round the routes in place of three gained nothing that shows. A check cost 43, 41 and 43 µs without [that patch](data/league-one-layer.patch), and 43, 40 and 41 with it, in alternate runs of 30,000 over 500 open connections, on SQLite.
Not tried: unpacking a request's key once (about 1%).
