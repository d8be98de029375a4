# Lean tables, with modes and seasons

## The problem

A race of eight cost PostgreSQL 2.3 ms and 41 kB of WAL, and kept 10 kB. The aims are 1 ms, 10 kB, and 2 kB beside the paper. It wrote about 60 rows, with keys in hex.
Modes and seasons had to go into the keys of the same tables. And a hung copy's row locks held up whole batches of other copies.

## The floor

A result is 3.1 kB, nearly all hex, and so 1.6 kB of signatures and hashes. Eight keys and lives are 0.3 kB, and what it takes to undo a race is 0.5 kB. Each record of WAL costs 50 to 70 bytes more.
A race must write those, eight ratings with two index entries each, eight holds, its call, and ten nonces. That is about 70 records, and **9 to 10 kB with nothing wasted**, before any whole page that is logged after a checkpoint.
An earlier estimate of 4 kB had no queue, no nonces and no index of scores.

## The design, and what each part gains

| for each race | WAL now, kB | kept before, kB | kept now, kB |
|---|--:|--:|--:|
| The paper, in zlib's format | 2.2 | 4.1 | 1.8 |
| Placings: one packed row for eight, and no index by player | 0.9 | 4.4 | 0.6 |
| The race: a packed roster, written at the call and again with the result | 1.8 | 1.5 | 1.1 |
| Tickets: one write that touches no index, where two touched five | 1.7 | | |
| Players: keys and faces as bytes | 4.1 | | |
| The call, packed, and one handout for all seats that are told at once | 1.2 | | |
| Sixteen nonces | 3.7 | | |

- **A ticket is written only if it has to wait.** Entering is a read. The call then does at once what entering and calling did, under the lock of the key's row, and looks at bars there too. So, unlike a queue in memory alone, it calls nobody who has left or been barred.
  The row remembers when its latest request was signed, and no older one may take it. Before, a paused copy's old request could be called after its player had left, if that player had raced within the hour.
- **A player's history is a chain.** Each race names each seat's race before. With 1.2 million players an index by player has a page for each, and would log all of those whole after every checkpoint: reasoned, 13 kB a race at one in five minutes.
- **Packed columns hold JSON,** and may hold it plain. So the migration is SQL alone, and any tool can read a row. A binary form would save little: eight placings pack to 0.45 kB.
- **A board is part of a player's key,** and not a table of its own, which saves a look-up for each seat. A bar is kept on the board where it was earned, and found through an index that holds only barred keys.
- **A season has a start time,** so that all copies turn at once. The call names it, so a race that comes back after a restore counts where it did.
- **Nothing waits for a lock.** Each batch skips held rows, and only their requests ask again. A missing row is inserted outside any transaction, since an insert waits for an uncommitted one. That deleted the rule that the ninth try has its batch wait.
  It was not enough: a held ticket that had waited longest was picked for every race, and spoiled each. It is now left out of the next round.

## Figures

One copy, PostgreSQL 15 on a disk in memory, and `league load --rate 200 --race 5 --busy 0`, all on four cores of a very busy machine. CPU time over 15 s, with every seat handing in by itself.
The old build is a release and the new ones are not, so the league's own column flatters the old.

| for each race | PostgreSQL, ms | WAL, kB | league, ms |
|---|---|---|---|
| before | 2.57, 1.78, 2.15, 2.15 | 40.5, 40.6, 40.0, 40.3 | 3.9, 3.3, 3.9, 3.7 |
| lean tables | 1.77 | 16.2 | 4.6 |
| and an array for each column, in place of JSON | 1.68 | 16.2 | 4.4 |
| and kept plans, and faces of two bytes | 1.58, 1.46, 1.39 | 18.5, 16.5, 15.8 | 5.2, 5.0, 4.5 |

The first two of the last runs fell 2 to 3 s behind at p99, and the third took 0.5 s to a roster. By itself, a player's upsert took 37 and 50 µs from JSON, and 28 and 29 from arrays.
Migrating 100,000 races and as many players took PostgreSQL 15 s.

### On an idle machine

The same load, with no pages, on an otherwise idle virtual machine with 32 AMD EPYC cores. One copy in the `dist` profile had five threads, and PostgreSQL began empty, with its usual settings and no standby.
`costs` of `tools/league/peak.py` read the figures over 15 s, or 3,000 races. The two commits ran alternately, each under its own `league load`, so the new one also has [fewer requests](league-at-its-peak.md). Each cell has the three runs in order.

| for each race | PostgreSQL, ms | WAL, kB | league, ms | requests | p99 to a roster, ms | to a receipt |
|---|---|---|---|---|---|---|
| `b1fb6974` | 2.51, 2.24, 2.44 | 40.2, 40.2, 40.2 | 5.80, 5.33, 5.69 | 17.7, 17.8, 17.7 | 419, 424, 427 | 123, 125, 115 |
| `0b0f2b37` | 1.59, 1.41, 1.60 | 14.7, 14.7, 14.7 | 5.12, 4.62, 5.22 | 9.0, 9.0, 9.0 | 410, 409, 407 | 399, 402, 398 |

Every run held the rate with no retry, and passed the load's own check. A receipt takes longer now, since one that rides on an entry comes with the call.

## Wrong guesses

- **That forbidding sequential scans makes kept plans safe.** On empty tables the planner then walked a whole index for two statements: the reading of the queue, and the search. Each table of a statement now has a condition of its own.
  `auto_explain` over the service's tests finds no scan without one, but of the waiting tickets and the league's one row.
- **That posting a ticket after half a second would do.** A copy that fell behind then posted all, and every copy made the same races of them. The first run at 2,500 a second fell to 900.
- **That a migration need only lock what it rewrites.** Older copies went on noting that the league was up while nobody could hand in, so a long migration would not have counted as an outage.

## What is missed

WAL is 14.7 kB with nine requests. What is left to cut would each weaken a promise, so none was tried:
unlogged nonces (2.3 kB) let a request be replayed after a crash, unlogged calls (1.0) lose the call of a player whose answer was lost, and with no index of scores (about 2) the leaderboard can't be paged to its end.
