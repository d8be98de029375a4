# D824. The record of spikes overwrote any file of its name

**State:** fixed. **Found by:** a review, after a tester had found the same in [R309](R309-all-have-moved.md)'s fix.

## How it showed
By reading. After a race with a spike, a user's own `spikes.txt` in the data folder was replaced by the record.

## Cause
Whatever could not be read as a record was taken for a spoilt one.

## Fix
A file that has anything but a record's marks, zeros and white space is left alone (`crates/net/src/line_record.rs`).

## Tests
`another_file_of_that_name_is_left_alone` in `crates/net/src/line_record/tests.rs`.

## Cost
Beside such a file no spikes are remembered.
