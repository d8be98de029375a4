# D71. `fleet gather` dropped one of two records of a seat

**State:** fixed. **Found by:** a tester.

## How it showed
A seat was run again on another host, with a new `--out`. With the folders in one order `gather` found a broken promise in a sound race. In the other it never looked at the second process.

## Cause
Each folder's files were copied over the last one's.

## Fix
It refuses two files of one seat that differ, and names both.

## Tests
`two_records_of_one_seat_are_not_gathered` in `crates/cli/tests/commands/fleet.rs`.

## Cost
Such a race can't be gathered whole.
