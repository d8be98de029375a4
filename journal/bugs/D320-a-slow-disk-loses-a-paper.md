# D320. A slow disk lost a record or a spectator's result, and a pause misfiled results

**State:** fixed, but a mover that is stopped or killed can still misfile a replay or a receipt, as in 6 of a tester's 400 takeovers. **Found by:** a review.

## How it showed
With syncs of 15 s, a peer left only `abandonment.json.partial`, which the next race deleted. `watch` left nothing. A peer that was stopped as it took over a folder later moved a third race's result in with the first.

## Cause
A paper was nowhere but on its way to the disk. A mover checked, and then moved, with nothing to stop it in between.

## Fix
A paper that is not saved is printed. A partial file that is whole is handed in, and is copied before it is removed. A move goes through a folder that the next owner removes, and that owner finishes a takeover that was cut short. See [papers](../papers.md).

## Tests
`a_result_that_the_disk_refuses_is_printed` and `a_result_whose_writer_did_not_live_to_rename_it_is_found` in `crates/cli/tests/commands/papers.rs`, and `a_spectator_prints_the_result_that_its_disk_refuses` beside it. `a_whole_paper_in_a_partial_file_outlasts_the_next_write_and_the_next_race` and `a_takeover_that_was_stopped_is_finished_by_the_next_and_moves_nothing_when_it_wakes` in `crates/net/src/tenancy/tests.rs`.

## Cost
A long line on standard error.
