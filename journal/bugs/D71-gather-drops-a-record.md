# D71. `fleet gather` dropped one of two records of a seat

**State:** fixed. **Found by:** a tester.

## How it showed
A seat was run again on another host, with a new `--out`. With the folders in one order `gather` found a broken promise in a sound race. In the other it never looked at the second process.

## Cause
Each folder's files were copied over the last one's.

## Fix
It refuses two files of one seat that differ, and names both.

## What failed
A tester had a record overwritten all the same if it was in `--out`, from an earlier `gather` or as a host's own folder. A refusal also left half of the files there.
Now all are compared before any is written, and one in `--out` that the new one does not continue is kept as `NAME.earlier-N`.
A tester then gathered older copies of the hosts' folders. Their shorter traces took the place of the whole ones, and `check` blamed sound races. A file that continues the new one now stays.

## Tests
`two_records_of_one_seat_are_not_gathered` in `crates/cli/tests/commands/fleet.rs`. It was seen to fail with the comparison taken out, and before the second fix.
`an_older_copy_of_a_record_does_not_replace_the_whole_one` fails before the third.

## Cost
Such a race can't be gathered whole.
