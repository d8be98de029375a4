# L1. The league's backup had none of its results, and an empty or old database answered as the league

**State:** fixed, but for a wait that has no fix. **Found by:** a tester.

## How it showed
- A league was stopped with SIGTERM, and the two files that the documents named were copied. The copy had 0 of 20 confirmed results, and started without a word.
- A copy with the league's key and no database made an empty one, was healthy, and signed receipts. So did one of several that was started without `SKIDLINE_DATABASE`.
- With an old database a confirmed race was open again, and a second result was confirmed. Players who held a receipt never sent again.

## Cause
SQLite's newest commits are in a third file, its log. Any empty database was taken for a new league. And a receipt was taken for the end of the matter, as if a database could never go back.

## Fix
- `docs/league.md` gives commands to back up and restore both databases. On SIGINT or SIGTERM a league also moves its log into the main file, so the old advice now works for a league that was stopped.
- An empty database is taken only by the start that makes the key, or by `skidline league init`. Each new connection checks whose database it has reached.
- No database can know that it is old, so the players are asked. `join` shows the league its receipts, and hands in again what is missing, with the signed call if the race itself is (`losses.rs`).
  That needs no word from whoever restored it, so it covers an old disk too. The league warns and counts each loss. A second result that came first is undone as a conflict.

Until one player of a lost race is back, the league knows nothing of it, and takes a second result as it would a first. No fix can change that: its database is the same as if the first had never been sent.
`an_old_database_counts_no_second_result_before_any_player_is_back` in `known_issues.rs` is expected to fail.
That assumes that the database is the league's only memory, and holds where a restore is marked too. A tester has checked this. The mark is on every race that was under way, whether or not it had a result later. So take two pasts with the same backup: in one the result that comes is the only one,
and in the other a first was confirmed, whose holders stay away for a time T. The league must count it in the first past after some wait (P50), and then does so in the second for any longer T.
A hearing would only hide the second result from holders who are back within it, and who undo it within 30 s as it is. It would put off every honest result after a restore, and was not built.

## What failed
A tester broke the first version of the fix in three ways, which are mended.
- A player who had been cut off came back first, with a record. The race was rated as abandoned, and the signers of its confirmed result were fined. Now a race whose result is known to be lost is rated by standings only once every seat's record is back.
- In a data folder that is used for several races, the second overwrote the first's call and receipt, and its result was sent for the first.
- The commands for SQLite, tried a second time, could put the first try's files in place.

A second tester had the signers fined again, with no liar, by a record that the backup had already, or that came with no receipt. The commands for a restore now mark every race
that was under way as one that may have lost papers. A third had them fined after a restore of the last release's backup, which can't be marked. Now the league finds the gap in
its own uptime, however it was restored ([L14](L14-an-outage-ends-the-hearing.md)). A database that goes back by less than that can see, 3 s at a start or 30 s under a running copy, looks like one that
never did. So no abandoned race fines anyone now ([L13](L13-fined-for-outwaiting-a-pause.md)): `a_database_that_goes_back_by_a_moment_fines_nobody`. Such a race is rated by its records until a receipt is back.

## Tests
- `tools/league/cases.py`: `backup_of_sqlite` and `backup_of_postgres` run the documents' own commands under load, and then the real `join`. Also `restore_of_sqlite_fines_nobody`, the same of PostgreSQL, `old_disk_fines_nobody`, `stopped_league` and `swapped_database`.
- `crates/league/tests/service/keeping.rs`, and in `upgrade.rs` a database that `a830270` made.
- `tools/league/torture.py` now runs in CI, on both databases.

## Cost
A league whose key comes from `keygen` needs `init` once. Each player makes [one more request](../receipts.md) every 30 s.
There are two new routes. After a restore, races count in the order of their return, so ratings are near what they were and not the same.
If a seat of a lost race never hands in a record, it is [never rated](L319-a-restore-unrates-a-race.md). A game with its own client has to ask for itself.
