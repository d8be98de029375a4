# W254. A result that could not be read was taken for none, and a past race for a new one

**State:** fixed. **Found by:** a tester.

## How it showed
`peer` waited a minute, said `no_quorum`, and saved a record beside the result. A guest whose folder could not be listed entered a race that it had left.

## Cause
Both readers gave the same answer for an error and for absence.

## Fix
If the folder is this race's and its result can't be read, that is a bad file. A guest looks up each card's race by name, and waits for the next if that is over.
To fail on the folder instead would have cost a guest who had crashed its key, and so its seat.

## Tests
`a_result_that_the_disk_will_not_read_is_not_taken_for_none` in `crates/cli/tests/commands/papers.rs`, and `a_guest_whose_folder_cannot_be_listed_enters_no_race_that_it_has_left` in `.ci/strangers`.

## Cost
None known. If the disk does not even say whose the folder is, the peer races and warns that nothing is saved, as before.
