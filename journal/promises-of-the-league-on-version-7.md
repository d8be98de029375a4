# The league's promises, on version 7

On 2027-01-10, by a tester who wrote none of the league. [The promises](../docs/promises.md) are those whose source is the league's pages.

**No run showed a lost paper, a race counted twice or a wrong rating.** That is 31 runs of a new trial, of which two could not be judged to their end, and 15 of older ones. Each flag is traced below: A only to a likely cause, and G by a sample and a count.

One sentence of the manual is too strong. It says that `league load` does all that `join` does, but that hands in no call for a race that is `unknown` (flag G).

## What was missing

`torture` has eight seats, no standby, no restore and no `--outage`, and its clients name no copy. `ordeals` restores once, with the faults over. Nothing upgraded a league that was racing. So `tools/league/run annals` is new. CI only lints it.

| | |
|---|---|
| Clients | 261 players of a notary, in races of 2, 4, 5, 8 and 12, and four real `join`s. They name their copy, ask again with a life that has its call, send requests twice, forge results, and check their receipts |
| Papers | Results with draws and with other signers, no-shows, voids, late proofs, two results, and records before, beside or with no result |
| A copy | It is killed, stopped, paused, given an empty disk, and cut from the database or from the others. So are all three at once. Much of that comes while the database is frozen |
| PostgreSQL | It is frozen, killed, left without its synchronous standby, and failed over, also with the old primary alive |
| SQLite | Its disk fills, fails to sync and loses power |
| `--restores` | Backups by the manual's commands under load, and restores to any of the last three |
| `--old` | The programs of `054b4d11` serve and race for the first third. The upgrade is killed ever later until it gets through, and so is PostgreSQL. Races, hearings and papers are under way across it |
| Each run | A season turns. Two archivers are killed until they get through, and the same keys race on |

`annals_check.py` holds the record to the promises, and works out each rating again from the tables and the archive's files. Two controls show that it can fail. A restore that it was not told of gave 447 flags, and 0.001 and a win added to some players' rows gave 140.

## On b0de102f

The machine's load was 100 to 700, and up to five runs shared two to four cores with other work. So these runs are thin, and say nothing of times.

| seed | database | seconds | options | faults | restores | races | real races | receipts | archived | outcome |
|--:|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| 3 | SQLite | 90 | `--restores` | 8 | 2 | 386 | 4 | 3,341 | 0 | Held |
| 4 | PostgreSQL | 120 | `--outage 30` | 11 | 0 | 243 | 1 | 899 | 112 | Held |
| 11 | PostgreSQL | 200 | `--outage 30` | 21 | 0 | 306 | 2 | 1,121 | 293 | Held |
| 12 | PostgreSQL | 150 | `--restores` | 12 | 1 | 413 | 5 | 1,557 | 334 | Held |
| 13 | PostgreSQL | 120 | `--old --outage 30 --restores` | 7 | 1 | 325 | 4 | 1,506 | 218 | Flag A |
| 13 | PostgreSQL | 36 | `--old --outage 30 --restores` | 3 | 1 | 29 | 4 | 284 | 13 | Held |
| 13 | PostgreSQL | 120 | `--old --outage 30 --restores` | 7 | 1 | 53 | 9 | 212 | 49 | Held |
| 14 | SQLite | 90 | `--old --restores` | 5 | 0 | 906 | 6 | 3,533 | 633 | Held |
| 15 | SQLite | 120 | `--crowd 30` | 12 | 0 | 125 | 1 | 464 | 1,611 | Flag B |
| 16 | PostgreSQL | 200 | `--crowd 30` | 7 | 0 | 8 | 2 | 24 | 66 | Flag C |
| 17 | PostgreSQL | 200 | `--outage 30 --restores` | 15 | 1 | 247 | 3 | 1,027 | 180 | Flag D |
| 18 | PostgreSQL | 150 | `--outage 5` | 8 | 0 | 149 | 0 | 541 | 110 | Held |
| 19 | SQLite | 90 | `--restores --outage 30` | 11 | 3 | 608 | 4 | 3,575 | 335 | Held |
| 21 | PostgreSQL | 120 | `--old --restores` | 8 | 2 | 807 | 7 | 4,609 | 456 | Flag E |
| 22 | PostgreSQL | 180 | `--outage 30` | 19 | 0 | 679 | 8 | 2,546 | 576 | Flag E |
| 23 | PostgreSQL | 120 | `--outage 10 --restores` | 10 | 3 | 70 | 4 | 536 | 27 | Held |
| 24 | PostgreSQL | 150 | `--crowd 15` | 8 | 0 | 75 | 0 | 265 | 119 | Held |
| 25 | SQLite | 100 | `--old --restores` | 6 | 3 | 808 | 5 | 9,537 | 140 | Held |
| 28 | SQLite | 50 | `--restores` | 5 | 2 | 197 | 4 | 811 | 134 | Held |
| 29 | PostgreSQL | 40 | `--restores` | 5 | 1 | 231 | 2 | 969 | 168 | Held |

Four earlier runs were flagged by the trial's own mistakes. Its notary signed twelve seats with blanks at the end, and gave records of version 7 to the old league. It also took three right answers for wrong: 204 for a call, `unknown` before `archived`, and a lost record that is not kept again once its race has a result.

| flag | cause |
|---|---|
| A | The tables differed across the upgrade, and the trial did not say how. The start that got through lived on while PostgreSQL was restarted, and one race had all its records and a hearing that was due. So it most likely rated that race, as it should. That was **not reproduced**, in two short tries. Those starts now end no hearing, and the trial names each row that differs. Every upgrade since was whole |
| B | The audit of `league load` found 2,747 faults. It reads one season, and the season had turned. For four players that were looked up, the two seasons add up to what it expected. A run with a crowd now has no turn |
| C | It was starved, and had too few receipts to go on. Its first check held |
| D | 32 races were `unknown` with no restore. They were called with the database frozen. For the next 67 s the starved copies saved nothing, and then all three lost their disks. The manual says that such races come back with their players, and all did. The checker had allowed that only for races of the last freeze |
| E | Five times a proved cheater's entry got 202, and not `barred`. A copy that can't take the lease in time says that too. None of 1,594 cheaters in the records so far was called after its proof. The trial now asks until it is `barred`, and looks for such calls |

| older trial | SQLite | PostgreSQL |
|---|---|---|
| `riders`, 45 s, seeds 21 and 22 | 332 rosters and 2,784 receipts held | 123 and 962 held |
| `torture`, 45 s, seeds 26 and 27 | 484 and 2,864 held | 196 and 1,312 held |
| `ordeals`: six real players, and a restore | 22 races counted once, in 12 faults | 25, in 13 |
| `ordeals`: the tables of `054b4d11`, with 110,011 races | Whole after 27 kills | Whole after 23 |

## On the final code, ffa41f8d

Fresh seeds, two or three runs at a time on three cores, and on six for the first two minutes. The races and receipts are the notary's. Each crowd had 5,200 to 6,700 more races, and then 700 to 1,500 after the archive.

| seed | database | seconds | options | faults | restores | races | real races | receipts | archived | outcome |
|--:|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| 701 | PostgreSQL | 200 | `--outage 30` | 27 | 0 | 1,742 | 10 | 6,598 | 1,406 | Held |
| 702 | PostgreSQL | 140 | `--old --outage 30 --restores` | 10 | 2 | 1,528 | 8 | 7,216 | 1,039 | Held |
| 703 | SQLite | 120 | `--old --restores` | 9 | 3 | 2,144 | 6 | 12,455 | 1,378 | Held |
| 704 | PostgreSQL | 200 | `--restores` | 8 | 2 | 688 | 0 | 2,556 | 0 | Not judged: F |
| 705 | SQLite | 120 | `--crowd 30` | 21 | 0 | 1,384 | 3 | 5,761 | 7,512 | Held |
| 706 | PostgreSQL | 200 | `--outage 30 --restores` | 8 | 2 | 713 | 6 | 4,468 | 481 | Held, and see F |
| 707 | PostgreSQL | 140 | `--old` | 9 | 0 | 1,590 | 10 | 6,205 | 1,224 | Held |
| 708 | PostgreSQL | 180 | `--crowd 30` | 22 | 0 | 767 | 7 | 2,926 | 5,714 | Held |
| 712 | SQLite | 100 | `--restores --outage 30` | 12 | 4 | 1,494 | 5 | 12,523 | 1,108 | Held |
| 714 | PostgreSQL | 150 | `--outage 5 --crowd 20` | 21 | 0 | 1,061 | 4 | 4,037 | 6,581 | Flag G |
| 718 | PostgreSQL | 130 | `--restores` | 15 | 3 | 1,267 | 7 | 8,055 | 808 | Held |

The three upgrades were of 524 to 532 races. Each took 8 to 10 starts, and changed no player and no race's state.

| flag | cause |
|---|---|
| F | The trial's fault, and **not mended**. After a restore its clients ask the stopped copies again and again, which fills the one loop that also carries the lines to PostgreSQL. A copy then gets no answer in 3 s, and does not start. PostgreSQL itself answered in 0.05 s. Seed 704 was stopped after eight minutes of that, with nothing flagged until then, and 706 came out of it after 215 s. Seed 718 was added for that reason, and is shorter. The lines need a process of their own |
| G | The crowd's audit had 452 faults, and the trial kept only the last two. Both are results refused as `unknown`, of races called in the 2.6 s before all three copies lost their disks with the database frozen. That time has about 420 of the crowd's seats. Such races come back only with their calls, which the crowd does not hand in. The notary's came back |

| older trial | SQLite | PostgreSQL |
|---|---|---|
| `riders`, 45 s, seeds 709 and 710 | 629 rosters and 5,269 receipts held | 347 and 2,824 held |
| `torture`, 45 s, seeds 716 and 717 | 514 and 3,038 held | 461 and 2,810 held |
| `ordeals`: six real players, and a restore | 24 races counted once, in 12 faults | 24, in 13 |
| `ordeals`: the tables of `054b4d11`, with 110,011 races | Whole after 21 kills | Not run |

## Verdicts

These are the same for both checks.

| promises | verdict |
|---|---|
| P50, P51, P53, P92, P99, P100, P119, P121, P135, P136 | Held, on both databases. P135 needs copies, so only on PostgreSQL. P92 had draws, and no teams |
| P102, P120 | Held for `054b4d11`, on both, but see flag A. That no upgrade runs beside an older copy was not tried |
| P52, P57, P91 | Held for repeated and forged requests, one race for each life, and one race at a time for each key, also across restores. Lapses, relays and seats by address were not tried |
| P54 to P56, P101 | Held for the papers above, with every seat's record handed in. A no-show's bar and a seat left alone were not tried |
| P95 | Held for `/health` with the database frozen, and for service after each failover |
| P122, P123, P125, P126, and the choice in P134 | Held |
| P58, P93, P94, P96 to P98, P124, P127 to P132, P137 to P139, P145 | **Not checked** against this record |

"Held" does not undo a [known issue](../docs/known-issues.md#the-league). The record has no stepped clock, no quitter who keeps a record back, and no client without `waited_ms`.

## Stored data

`fixtures/protocol-7/make.sh` with the program of b0de102f writes `strike`, `unsigned`, `void` and `abandoned` byte for byte. `removed` and `twelve` are other races in the same form, since the policy has changed, and `divergent` is of real processes. `protocol-6` has only `wire.txt`.
No league of version 7 is saved. Its tables are the newest, so it would test no upgrade. Each `saved-by-*` was made by the released programs, once the next version had begun.

## The changes to tests

| change | verdict |
|---|---|
| "Hold a silent relay's port for TCP too…", "Keep a stopped copy's port from other tests" | As strict. A held port does not listen, so it still refuses |
| The new test of a call that comes too late | Sound. On a machine that is 11 s late it passes and shows nothing |
| The search for names waits for two that are not empty | As strict: both searches must still succeed |
| `crowd_takes_the_files` asks `/health` while PostgreSQL starts | As strict. The copy must still open a connection beside the crowd, within 15 s |
| Two tests of relays wait for the link before they ask for its path | As strict: it must still be direct |
| Their races beat at 60 Hz, and make up for a late wake | As strict. They send no less than before |
| Two tests of leases first wait until both copies know each other | As strict. That rules out only a pool's move while rows are deleted by hand under running copies, which is no promise |

The mends of iroh's path and of the seat lock's sweep were read too, and no fault was found.
