# Joining the league's lean tables and queue to the release

**This is not whole, and must not be merged until it is.** Migration 9 may still change, so no database that matters may be opened with it.
"The release" is `054b4d11`, and "the scale work" is `f667d6cb`.

## Done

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
| A new primary (L460) | `hosts.rs` makes new pools, whose first connection meets another server. | `promotion_*` pass, but **none asserts the outage** |
| A call goes only to the next request (L12); a life is called once (L269); L270; L1031 | `stubs::enter`, and the table `lives`. | the release's, in `queue.rs` |
| Receipts (L215), TLS (L444), unsaved papers and calls (D317, L1022) | The release's bodies. `check_if_due` is due again at once after a full batch. | the release's. **That last rule has none.** |

L325 and L328 now hold, and are plain tests. `league bots --trouble` stays, since it is released. So `.ci/league` stays too, and `races.py`, which had the same cases, is left out.
`Called::into_setup` keeps its type. A race's placings are served by key, as SQLite gave them, and `serde_json` reads a rating to its last bit.

### Older copies must stop first

`database/upgrade.rs` refuses before any migration runs.

| | |
|---|---|
| SQLite | It takes the file for itself, which fails while any other connection is open. Loose types would let an old copy write rows that no new one can read. |
| PostgreSQL | It locks `tickets` for a second, and looks whether a reader waits. Every release reads that table ten times a second. |
| Not chosen | Names of sessions: only the release has them, and a pooler's idle ones would refuse for minutes. The note of uptime: a copy writes it only while requests come. |

Shown with the release's own program, on both: the new one exits with 2, and the old one stays healthy. Three new ones that then start at once all serve.
**What is left:** on SQLite an old copy opens no connection for its first 100 ms, and a first try was seemingly missed so. On PostgreSQL a paused one is missed, and then fails on the types. A `pg_dump` that begins in that second is taken for a copy.

## Tested

On a machine at a load of 130 to 280, one run each. The service was a debug build, and the players were the released client on version 7.

| | |
|---|---|
| Unit tests; `service` on SQLite | 65 of 65; 235 of 235 |
| `.ci/league`, with `SKIDLINE_TEST_ERRANDS=1`, so `service` on PostgreSQL and by errands | passes, 239 of 239 |
| The three `fixtures/saved-by-*/check.sh`, with the dump | all hold |
| `.ci/league-faults` | Both tortures and all cases pass but `friends_and_far`, which needs `join --friends`. |

Before that, a first run found that ` FOR UPDATE` had been lost from SQLite's dialect, which stopped every hearing. A second found the order of the placings.

**Not run:** the new tests without their changes; `service` on PostgreSQL without errands; `riders.py`, `ordeals.py` and `lost_answers.py`, which are not ported to migration 9; `.ci/python`; clippy;
the client for a browser; any other crate against the joined client; a migration of a big database, or one that is killed by a signal; the old bugs' reproducers, of which some read the old tables.

### Tests that were changed, for someone else to check

- `an_upgrade_that_is_cut_short_is_reviewed_from_its_beginning`, a known issue of L1032, is gone, since no old copy runs then. `no_table_is_rewritten_while_an_older_copy_runs` and `a_migration_that_is_cut_short_…` are in its place.
- `an_upgrade_is_an_outage_whose_hearings_are_reviewed` opens the release's file, and `long_upgrade` begins at migration 8.
- Those that look into the tables name the new columns: in `queue.rs`, `verdicts.rs`, `known_issues.rs`, `abandoned.rs`, `slow.rs` and `uptime/tests.rs`. `paused_matcher` gives its copy a player of its own.

## Left, in order

1. **`ranked`, and `online/src/league.rs` on it.** `git diff cba8ee36 cba8ee36~ -- PATHS | git apply -3` brings files back with their markers: `crates/ranked`, `crates/online`, `Cargo.toml`.
   Take the bodies of `folder.rs` and `outbox.rs` from today's `online`, and turn each `say!` into an `Event`. Build on `Launch` and `Seating`. `agent.rs`, `member.rs` and `race.rs` lack D238, R861, R661, D237, L440, L445, W254 and L234.
   The closure of `Client::hand_in_called` now gives a `Result`.
2. **A tab, C, C#, Bevy and the guide,** the same way, and by reverting each commit whose subject starts with "Leave out". A tab has none of W257, D481, D663, D664 and R864.
3. **`deploy`,** `.ci/stack`, and `deployed.py`, `peak.py`, `stack_faults.py` and `stack_machines.py`. Then have `.ci/league` set `SKIDLINE_TEST_ERRANDS`, and add the new files to `.ci/python`.
4. **The load gives every seat the same file.** It must give each its own signers.
5. **The cost.** The rules are kept in their dear form, and nothing is measured: a filing for each seat's further signatures, a second request and a commit for each call, eight rows of `lives`, and a commit for each page.
   Shedding now reopens hearings, so overload must be shed before a paper is.
6. **The documents:** `league.md`, `league-rules.md`, `league-api.md`, `operating.md` and `ranked.md`. The changelog must say that older copies stop first. Take L325, L328 and the rest of L1032 off the known issues.
