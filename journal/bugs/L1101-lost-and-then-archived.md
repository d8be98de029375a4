# L1101. A race that a restore has lost stays lost, once its day is archived

**State:** open. **Found by:** [a second reader](../attacks-on-leases.md).

## How it showed
A race had its receipt, and then the database went back to before its call. Its day was archived before any of its players came back. The league then said that it had not lost that receipt's paper, though the race is in no table and in no file.

## Cause
The league notes only up to which name it has archived. It takes each race before that, which it lacks, for archived.

## What is left
It takes a restore, and every seat of the race staying away for over a day, or for as many days as the operator keeps. So after a restore, archive none of the days that the backup lacks until their players have had time.

The receipt's folio shows the difference: the database never reached that of a lost race. But it stays unreached after the race has come back by another seat, has been counted and has been archived. So it can't by itself let a race be counted.
A list of the archived names would do, at 14 bytes a race. It was not built.

## Tests
`a_race_that_a_restore_has_lost_comes_back_though_its_day_is_archived` in `crates/league/tests/service/archive.rs` is expected to fail.
