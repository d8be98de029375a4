# The promises, checked in part on 0366dbbc

On 2027-01-10, by a tester who wrote none of the code. **This is a small part of the check that version 7 needs, and none of it ran on the final code.**
The plan was 500 races, parties, tabs, the league's restores and upgrade, and 19,000 searched races. The machine was never free for it. What ran had about four cores, at a load of 150 to 200.

No run showed a wrong or second result, an undone frame or a lost paper. With so few races that says little.

| build | |
|---|---|
| A | A branch, from before the league's mends of `b52b841a` |
| B | Another, from before those too |
| C | The main branch at about `0366dbbc`, built by someone else. It lacks the mends of the cushion and of a far seat's deadline |

## Every run

| what | build | seed | outcome |
|---|---|--:|---|
| `tools/rig/run --only '^endings/'`, among 2 to 8 over UDP | C | 6801 | 27 of its 43 races were judged before it was stopped. Each had one result, and none was flagged. In 2 the load held a peer for over 100 ms |
| The scripts that first showed the bugs of 5b4cea25 | A | | 60 of the 79 were started. 50 hold, one shows [L319](bugs/L319-a-restore-unrates-a-race.md), which is open, and 9 did not run, since their namespace hid the programs' folder |
| Those 9, and one that had held | B | | All hold |
| The trial of leases, below | B | 1, 2 | Not judged: the trial misread the archive's papers, and crashed |
| The same, with that mended | B | 1, 2 | The first held. The second was flagged |
| The same, with clients that name their copy | C | 3, 4, 5 | All held |

The 19 scripts that did not run are those of the bindings, four more that share a bug with one of those, and three that need the programs of 96d1da74.

### The trial of leases

`torture` never sets `--outage`, and its clients name no copy, so they get no race while the database is away. This trial has its load and its checks, with three copies at `--outage 30` and PostgreSQL with a synchronous standby.
Copies are killed, stopped, paused, cut off and given empty disks, also while the database is frozen, and the primary is killed and failed over. Seeds 2 and 5 have every kind of paper, and the rest only results.

It also checks that a call has each seat's own life and choice, and that a request which is sent again is refused. With only results, it checks that no key is called again before its race has one.
Then `league archive` runs with its clock three days ahead, and is killed ever later until it gets through. The files must have every race with a result and no other, and handing papers in again must move nobody.

| seed | seconds | faults, and failovers among them | rosters | receipts | calls with the database frozen | archived |
|--:|--:|---|--:|--:|--:|--:|
| 1 | 70 | 8, 0 | 306 | 1,224 | 0 | 306 |
| 2 | 70 | 6, 0 | 280 | 1,830 | 0 | **280, of 251 with a result** |
| 3 | 100 | 9, 1 | 374 | 1,496 | 48 | 374 |
| 4 | 100 | 12, 1 | 461 | 1,844 | 40 | 461 |
| 5 | 100 | 4, 2 | 295 | 1,516 | 7 | 276 |

**The one flag** was that abandoned races went to the archive. B has the query from before `b52b841a`, which mended just that. On C, seed 5 left the 19 that had no result. The trial is not in the tree.

## Verdicts

| promises | verdict |
|---|---|
| P1 to P4, P6, P8, P10, P11, P13, P14, P16, P18 to P21, P31, P33, P40, P42 to P46, P48, P71 | Held in 27 races. Few of those had a restart |
| P17 | Held in 18 |
| P7, P9, P12, P15, P22, P23, P26 to P28, P34, P35 | Held in 2 to 10 |
| P50 to P53, P57, P91, P92, P135, and the choice in P134 | Held on PostgreSQL, in three runs of C, as far as the checks above go. No restore was among the faults |
| P55, P56 | Held in one of those runs |
| P136 | Held in three. That old receipts stay good was not checked |
| All the rest of [the list](../docs/promises.md) | **Not checked against a record.** The scripts of old bugs touch some, each in one case |

"Held" does not undo a known issue. Where the list says that a promise is broken, it still is.

## Still to do, on the final code

| | |
|---|---|
| Races | 500 of 2 to 12 under load: `tools/rig/run`, with and without `--online`, and the decks of `tools/audit/run`. No race here had over eight seats, a hung game, a liar, a thin line or half pace, and the rig ran none over iroh, ICE or TURN |
| Parties, tabs, guests and bots | None ran. [`member.rs`](data/promises/member.rs) no longer compiled, since a party takes a `Launch` |
| The league | SQLite under load, a restore, and the upgrade from 054b4d11 with real players: `torture`, `riders` and `ordeals` |
| The old bugs | All 79 scripts |
| Searches | None ran: 10,000 races on fresh seeds, 6,000 of `--endings`, and 1,000 of the adversary with each of one, two and three keys |
