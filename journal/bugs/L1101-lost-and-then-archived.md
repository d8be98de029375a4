# L1101. A race that a restore has lost stayed lost, once its day was archived

**State:** fixed. **Found by:** [a second reader](../attacks-on-leases.md).

## How it showed
A race had its receipt, and then the database went back to before its call. Its day was archived before any of its players came back. The league then said that it had not lost that receipt's paper, though the race is in no table and in no file.

## Cause
The league noted only up to which name it had archived. It took each race before that, which it lacked, for archived.

## Fix
The table `archived` has the name of each race that was moved, written in the transaction that deletes it. A row has those of one batch and a quarter of a second, at 9 bytes each. The horizon is gone.

The same assumption had a second case. A backup has a race as abandoned, its late result is confirmed, and the restore loses that. Once archived, the race could never take it. So a race with no result now stays.

The receipt's folio was no way out. The database never reaches that of a lost race, but it stays unreached after the race has come back by another seat, has been counted and has been archived.

## What is left
An archived race takes no more papers. So a proof or a second result is not taken again if a backup fell between the race's result and it, and the race is archived before its player is back. The same paper would be refused had it come that late for the first time.

## Tests
`a_race_that_a_restore_has_lost_comes_back_though_its_day_is_archived` and `a_race_with_no_result_is_not_archived`, in `crates/league/tests/service/archive.rs`.
