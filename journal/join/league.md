# Joining the league's lean tables and queue to the release

"The release" is `054b4d11`, and "the scale work" is `f667d6cb`. Each commit whose subject starts with "Leave out" has been undone, and `lock_folder` came back as `FolderLock`.

## The service and the client

`crates/league` and `crates/league-client` are joined, with `cases.py`, `torture.py`, `riders.py`, `ordeals.py` and `lost_answers.py` of `tools/league`.

| the release's rule | how it is kept | test |
|---|---|---|
| Migrations 1 to 8 | They are as released. `9_lean` also copies each folio, `is_partial`, `fate`, the books, the folded names and the index `abandoned`, and notes an outage (L1025). | `upgrade.rs`, with a database of each of four releases |
| Twelve seats | The scale work's migration knew eight, and could find a key in the build's name. | `twelve_seats_keep_their_places_…` |
| A receipt covers each signature (L703, L226, L214) | An errand goes through `take_result`, and so by `has_it_all`. | `a_copy_that_rides_gets_its_receipt_only_once_…` |
| The ledger | The release's, with boards, one row of placings, and no wait for a held row. | the release's |
| Long papers (L706) | A packed paper weighs the most that it can stand for, 16 kB. | `many_packed_records_…` |
| No old name (L256) | `players.newest`, which is null unless a late race was counted last. `latest` alone is wrong after two late results. | `a_late_result_brings_back_no_old_name`, now with three races |
| Whoever is turned away makes an outage (L701, L882) | `Servers::turn_away`: a swamped gate, too many papers, a full lane, and rows that stay held. | `batch/tests.rs` has the full lane. **The other three have none.** |
| `vouch` (L213, L221) | It writes bytes. | all, on PostgreSQL |
| A new primary (L460) | `hosts.rs` makes new pools, whose first connection meets another server. | `promotion_*`. They assert the outage, but a failed batch would make one too |
| A call goes only to the next request (L12); a life is called once (L269); L270; L1031 | `stubs::enter`, and the table `lives`. | the release's, in `queue.rs` |
| Receipts (L215), TLS (L444), unsaved papers and calls (D317, L1022) | The release's bodies. `check_if_due` is due again 3 s after a full batch, as `join` was. At once, it would have used up the player's allowance. | the release's, and `a_full_batch_of_receipts_…` |

L325 and L328 now hold, and are plain tests. `league bots --trouble` stays, since it is released. So `.ci/league` stays too, and `races.py`, which had the same cases, is left out.
`Called::into_setup` keeps its type. A race's placings are served by key, as SQLite gave them, and `serde_json` reads a rating to its last bit.

### Older copies must stop first

`database/upgrade.rs` refuses before any migration runs.

| | |
|---|---|
| SQLite | It waits a second, and takes the file for itself, which fails while any other connection is open. Loose types would let an old copy write rows that no new one can read. |
| PostgreSQL | It locks `tickets` for a second, and looks whether a reader waits. Every release reads that table ten times a second. |
| Not chosen | Names of sessions: only the release has them, and a pooler's idle ones would refuse for minutes. The note of uptime: a copy writes it only while requests come. |

Shown with the release's own program, on both: the new one exits with 2, and the old one stays healthy. Three new ones that then start at once all serve.

**No look can find every copy.** On SQLite an old one has no connection for its first 100 ms, and a paused one shows on neither database. The second's wait finds the first kind. For the rest, the migration renames `league.key`,
which every release reads on each new connection, and drops the connection without. A `CHECK` on the nonces' type was the other option, and would have left the old copy its note of uptime.
Shown with the release's program on SQLite, once each: started just before the new one, it had no file open, and the new one refused. Paused there, it woke after the migration, answered 503, and opened no file.
On PostgreSQL a paused copy keeps its connections, and fails on the types. A `pg_dump` that begins in that second is taken for a copy. Two new copies that start together on SQLite may refuse each other, which was not tried with the wait.

### `9_lean`, read for what it could lose

| | |
|---|---|
| **A placing is now known by its position.** If an operator had deleted one player's rows, the later seats got their neighbours' places, for good. If it had deleted old races, their placings left each history in silence. | It now refuses, and changes nothing: `placings_that_would_go_…` |
| Migrations 4 to 8 commit one by one. If 9 then fails, a release before protocol 6 can't open the tables. | Documented. One transaction round all would need a lock of its own, since `sqlx` lets go of its lock before that commit. |
| An operator's grants, indexes and triggers go with the old tables. | Documented, not tested. |
| A face of four bytes becomes two of two, so half of a player's remembered rivals go at its next race. | Left. It only affects who is matched. |
| Notes, names and builds in the JSON that it writes | Safe: a note is one of five words, no name goes there, and a build's quotes are escaped. |

## `ranked`

It has the release's `folder.rs` and `outbox.rs`, with an `Event` for each message. `join --league` is built on it. The tests are in `crates/guide/tests/member.rs` and `crates/ranked/src/folder/tests.rs`.

| fix | how | test |
|---|---|---|
| D238 | The agent begins a `Launch` before anything is bound. `poll` beats for it, and dropping the member ends it. `Race::start` and `Race::seating` go by `Seating`. | `a_second_launch_is_kept_out_…` |
| D237 | A locked folder opens beside a frozen racer. Otherwise it is tried for 4 s, for a member that has just been dropped. | `a_launch_beside_a_frozen_game_…`, `a_folder_that_another_process_has_…` |
| R661, R861 | The agent decides, so that it holds for `follow`, `end_race` and `queue` in every binding. Passed over and with no result, it writes no `over`, lets go of key and folder, and fails with `Replaced`. | the first of those, and `a_game_whose_race_ends_as_replaced_…` |
| L440 | `offer` saves the link. | `a_link_is_saved_with_its_race` |
| L445 | The first meeting waits, and can be closed. | `a_first_launch_with_no_key_…` |
| W254, L234 | `gave_up` is the last race with the league's call, and only if the disk says that it has no result. | `the_last_race_is_no_stray_name_…` |

A rejoin over ICE whose result is saved is marked over before that is passed on. So a second crash within 10 s passes nothing on.

## The rest

| | |
|---|---|
| C | Six functions end in `_v3`. Five structs are new and none has changed, so the layout's hash was pinned anew. A peer that is freed is followed first, in case it was replaced. |
| C# | A `League` has no callbacks, and its handle is never given out again. So it needs no lock: the handle is `readonly`, and a second `Dispose` is told `BadHandle`, and ignores that. |
| A tab, W257 | It also asks the league for the result, so its rivals may have gone. A native player in a league fills no gap in a tab's replay: its `Reel` would need the call's relays. |
| A tab, D481 | A paper's id is a hash of its file, and one with no receipt is only ever added. The shelf is the one of a link's races. |
| A tab, D663 and R864 | The pin is in the tab's own storage too, and a rejoin waits for no database. A new tab waits 10 s. It then refuses if it can't read the pin, and warns if it can't read its key. |
| A tab, D664 and L215 | The proof is in the locker, as for a link. It checks by `check_if_due`, hands in the newest first, and renews one receipt at each look. |
| `deploy` | As the scale work had it, but the prober asks for `/v1/league`, which keeps a quiet league's hearings going. |
| The load | Each seat's file has its own signature, and others at random up to a quorum. The audit demands all of them in the kept result. The number of filings was not measured. |
| The documents | The scale work's pages with the release's facts. The table of the peak is gone, since it was of a cheaper service. P119 on are "Not checked". |

## Tested as it was written

One run each, at the lowest priority on a full machine. `league`, `ranked`, `online`, `c` and `guide` were not optimised. The scripts had the release's `skidline` before these programs.

| | |
|---|---|
| `service` on SQLite; on PostgreSQL without errands | 240 of 240; 244 of 244. By errands on PostgreSQL it passed before the migration's last two changes |
| Unit tests of `league`, `ranked`, `online`; the guide's `member` and `ranked`; C's `binding` | 65, 8, 10; 7 and 4; 2 |
| 22 of the 45 cases of `cases.py`: those with a real `join`, of upgrades, of promotions, and four of backups | All pass, after the change below |
| The three `fixtures/saved-by-*/check.sh` | All hold |
| `ordeals.py`, the release's database with 110,011 races, killed until it gets through | Whole on SQLite and on PostgreSQL, each after 22 kills |
| By hand: two of `ranked.c` and one of `Ranked.cs` in a league on loopback; the new case of `Misuse.cs` | One race, counted; passes |
| `.ci/python`. Clippy of `league`, `ranked`, `online`, `net`, `c` and `guide`, of the page for a browser, and of Bevy with `league` and its example | pass |

Each test that is named on this page was seen to fail with its change taken out, but for `a_migration_that_is_cut_short_…`, the full lane's, `promotion_*` and the release's own.
A first round of that broke every new league by mistake, and only its tests of upgrades count.

**What failed.** At first ` FOR UPDATE` had been lost from SQLite's dialect, which stopped every hearing, and the placings were served in another order.
`promotion_as_planned` failed once, with `stale`: a result was on its way as the copy met the new server. That is the release's rule against replays, which the case was written without.

## Its first runs

All on `29fc81e0`, once each, at a load of 130 to 290 on 32 cores. None found a fault in the service, `ranked`, the bindings or the page.

| | | seconds | CPU, s |
|---|---|--:|--:|
| `.ci/browsers run`, 20 tabs at once | 67 of 67 | 231 | 690 |
| `.ci/stack run` | Both trials, twice | 214 | 335 |
| `.ci/league-faults` | 45 cases, and `torture` on both databases | 171 | 186 |
| `.ci/league` | The bots, and the load under kills. The service by errands on PostgreSQL: 244 of 244 | 196 | |
| `.ci/nat`, the four `league_*` | 4 of 4 | 51 | 61 |
| The rig, `one` and `during-rejoin` among 3 and 8, over ICE, TURN and iroh | 12 of 12 | 36 | 179 |
| `.ci/packages`, `.ci/bevy`, C's `programs`, the three saved releases, licences, the header, `cargo check` for Windows | pass | | |
| `.ci/strangers` | **81 of 82** | 143 | 133 |
| The 27 old reproducers that are about a league and need no older program | K19's abandoned race shows, as on version 6. The rest hold | | |

**What failed.**

- `a_guest_by_the_link_keeps_its_seat_while_its_new_links_open`, at a load of 270. The guest had its folder 0.2 s after its start, so the lock that moved is not the cause. The test lets its datagrams through about 0.6 s before its seat is removed.
- The service's tests on PostgreSQL, twenty at a time in each of two lanes, beside four other steps: 44 of 488 got a 503, as their first connections timed out together. That was a try to shorten the step, and gained nothing, since one test is its tail. It is twelve again.
- `lost_answers.py` took the audit's new `GET` of a result for a result that was handed in.

**What got slower.** Nonces are batched every 20 ms, where the release had 5. A test that sends one request after another pays that each time: `odd_input` took 171 s for its 6,000, and the whole step had taken 60.

### The changed tests, by a second reader

| | as strict? |
|---|---|
| `.ci/league` sent every result as an errand | **No.** Results by their own route had no run of the service's tests on PostgreSQL. It now has a lane for each. |
| `a_clock_that_is_set_back_keeps_nobody_out_of_the_queue` no longer moved `since`, and `…_uses_up_nobodys_patience` no longer `held_until` | Nearly. Each moves the column that took over the job, `signed_at`. |
| A request may be stale once in `promotion_*` | Yes. The release had no such case, and its `switched_postgres` allows two. |
| The load and `lost_answers.py` let a race's receipts differ in their folio | Yes. Each folio is still held against the league's books by its player's checks, and every signature is now demanded. |
| The layout's hash | Yes. `_v3` is not released, and no struct in it changed. |
| The known issue L1032 is gone | Yes. It needs an old copy that runs during the upgrade, which is now refused, with tests. |
| The upgrades' tests | Stricter. They compare every column, each player's history and all that the release served. |
| Those that name the new columns, `paused_matcher`, `torture.py`, the moved tests of the folder and its lock | Yes |

### Tests that were added

Each fails with its rule taken out.

| | |
|---|---|
| `follow` with an ending of `Replaced` | `a_game_whose_race_ends_as_replaced_gives_way_though_no_lock_tells_of_it` |
| D481 in a tab | `league_missed_result` reloads twice with the league down. Before, a lost receipt would have been fetched again, and been the same. |
| L215 in a tab | In `league`, 130 old receipts are looked at before the one that was lost. |

## After leases, addresses in the call, and places

The same steps on those three together, once each, at a load of 100 to 200.

| | |
|---|---|
| `.ci/strangers`; the league's and the party's worlds of `.ci/nat`; the stack's `machines` | 82 of 82; 5 of 5; passes |
| `.ci/browsers`, without the two `sleepers` | **64 of 65.** `narrowest` held the rows of a list that the page makes anew at each change of its status, and a row that is gone has no size. That is from reading. It now measures in one turn of the page. |
| The stack's `faults` | **A race was lost,** below. With the mend it passes in 148 s, and service is normal 0.9 to 1.3 s after each promotion, where it had been 2.6 to 9.4. |
| `.ci/packages`, and lints for wasm, Windows and Bevy | pass |

**The lost race.** Of two relays, one was down for a few seconds. Its players told the league, which gave them the other alone, and they kept that login. Two races later the other died, and four hidden players had no way to one another.
The wrong assumption was that a relay which is of no use now is of no use for as long as a login lasts. A player now always gets two. No test of one race could show it: it takes a fault, a recovery and a second fault in one process's life.
