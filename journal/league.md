# A league that is stateless over one database

## The problem

30,000 live races of a minute are 500 rosters and 500 results a second. That is 8,000 signed requests, since each of eight players queues and
each hands in the result. Any copy may get any of them, and may die at any moment. What is confirmed must survive, and count once.

## The design

- **Everything is in the database**, the queue and the used nonces too. A counter for each key would be cheaper than nonces, but would refuse a player's own requests when they overtake one another.
- **Everything is batched.** A copy has one batch of each kind at the database while the next gathers, and a batch is one JSON parameter. So the 8,000 requests are a few hundred commits, and
  one text of SQL serves both databases.
- **A race is a function of its papers.** A new paper has it rated anew, [by its players as they then were](attacks-on-the-services.md#a-record-that-came-late-was-worth-rating), under the lock of its row. Counting once, a late record, a result that overrides and a conflict are all that one path.
- **A result is verified once in each copy.** The other seven files have the same identity, and only need the receipt.
- **One copy at a time matches**, ten times a second, so that the queue is not split. Whichever gets the lock does it. [That lock has since gone](league-at-scale.md).

Confirming a result when its paper is saved, and rating it later in one writer, would have hidden the contention below. But that writer would not grow with the copies, and a player could see a receipt before the leaderboard knew of it. It was not built.

## On separate machines

PostgreSQL 15 had 8 cores, 4 GB of shared buffers, and `fsync` on, on a disk that syncs in under a millisecond. Each copy had 4 cores. Three more machines each ran `skidline league load` with a third of the rate and `--busy 6`.
All were virtual, about 2 ms apart, with an MTU of 1,500 and no TLS, and their network took up to half a core of each. Their speed varies from run to run, and each line is one run.

Every result is signed as a real one is, with 15 signatures, and all eight players hand it in, each to any copy. Eighteen players queue up to four times a second. Requests are due at a fixed
rate, and are timed from then. The time to a roster includes waiting for rivals. Times are of the worst of the three.

| copies | races offered a second | rosters, results a second | ms to a roster: median, p99 | ms to a receipt: median, p99 | cores: each copy, database |
|--:|--:|---|---|---|---|
| 3 | 500, of 60 s each, for 150 s | 504, 505 | 371, 926 | 231, 748 | 0.9, 2.8 |
| 1 | 500 | 502, 506 | 426, 1,902 | 503, 3,969 | 1.8, 1.7 |
| 1 | 900 | 897, **642** | 523, 1,417 | falls behind | |
| 3 | 1,000 | 992, 968 | 1,984, 3,913 | 594, 1,560 | 1.7, 3.9 |
| 3 | 1,500 | **950, 1,011** | falls behind | falls behind | 1.8, 3.8 |

The first line has 30,000 live races and 245,000 players, the busiest in 300 races. The others have races of 10 s, for 35 or 40 s. So one copy holds the load with little to spare, and
counts about 640 a second at most. Three hold about 1,000, which is 1.6 times as many and not three.

**The bottleneck** of one copy is its one batch of filings, which is at the database all the time, in about ten round trips. No machine's cores are full. With three, rosters stop near 950 a second too, because one copy at a time
matches, and the three between them hold that lock all the time. To go further, give each region or build a lock of its own, and each copy several batches of filings.

### What was slow

| | three copies, offered 1,000 | one copy, offered 500 |
|---|--:|--:|
| Filings wait for their rows, in order (`a1d842f`, in the dev profile) | 611 results a second | 354 |
| They skip rows that are locked, and try again in the next batch | 795 | 414 |
| And batches have threads of their own, are twice as large, and test no connection first | 968 | 506 |

A busy player is in nearly every batch, and each race is filed by all three copies. So with plain locks the copies counted one after another. Now a filing waits only at its ninth try. Then the database was mostly idle in a transaction:
a round trip took 3 ms on the wire, and a batch of nonces 27 ms, behind thousands of requests on the same threads.

A copy that is far behind took 20 s to accept a connection. I blamed the scheduler's global queue, and polling that more often did not mend it. The load then holds up to 24,000 sockets, and the copy could open 20,000, which is the likely cause.

### Faults

At 500 races a second on three copies, for 200 s:

| at | fault | what players saw |
|--:|---|---|
| 40 s | a copy is killed, for 10 s | they retried at another, and p99 to a receipt stayed near 400 ms |
| 60 s | PostgreSQL is stopped without a checkpoint, and started | 7 s of recovery; receipts took 10 s at most |
| 110 s | its machine loses power, and with it all that was not synced | 9 s down; receipts took 14 s at most |
| 170 s | a copy is paused for 8 s | its own requests waited for it, and the others went on |

**90,745 races were confirmed, none was lost, and none counted twice.** The load checks that through the public API. All eight receipts of a race must be alike, down to the time of counting, and so must its page at the end. And each player's races,
wins and rating on the leaderboard must be just the sum of the confirmed races. It does fail when a row is changed by hand.

The first such run ended at the power loss with nothing checked. PostgreSQL was started once, while its dead process was still listed, refused because of its lock file, and stayed down. The second differed only in trying again until it started.
SQLite has been killed under load, in `.ci/league`, but has not had a power loss.
