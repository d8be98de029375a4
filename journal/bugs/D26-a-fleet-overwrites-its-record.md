# D26. A fleet's host that is run again overwrites its record with a worse one

**State:** fixed. **Found by:** a tester.

## How it showed

`fleet run` was run again after its `--data` had gone back to an older copy. The whole replay in `--out` was replaced by its first quarter. With `--data` lost, a record of abandonment with standings
was replaced by one with none.

## Cause

The record was taken for a copy of the data folder. It is on storage that outlives the host, so it may be the only one.

## Fix

`fleet/record.rs` joins two replays of one race, keeps the record of abandonment that reaches further, and keeps a result that says the same. Anything else that is in the way is kept as `NAME.earlier-N`.

## Tests

`a_host_that_is_run_again_on_an_old_data_folder_takes_nothing_from_its_record` in `crates/cli/tests/commands/fleet.rs`.

## Cost

A joined replay can have some inputs twice.
