# D320. A slow disk lost a record or a spectator's result, and a pause misfiled results

**State:** fixed, but on Windows only for a mover that is killed. **Found by:** a review.

## How it showed
With syncs of 15 s, a peer left only `abandonment.json.partial`, which the next race deleted. `watch` left nothing. A peer that was stopped as it took over a folder later moved a third race's result in with the first.

## Cause
A paper was nowhere but on its way to the disk. A mover checked, and then moved, with nothing to stop it in between.

## Fix
A paper that is not saved is printed. A partial file that is whole is handed in, and is copied before it is removed. A move goes through a folder that the next owner removes, and that owner finishes a takeover that was cut short. See [papers](../papers.md).

## What failed
At first only the moves went through that folder. A tester then parted a result from its replay or receipt in 6 of 400 takeovers under kills and stops. A taker that woke could still write its label over a later race's, or shut a later taker's way, whose remaining files then went to another `earlier-N/`.
Now every step of a takeover goes through one door, and so does the shutting of other doors (`tenancy/takeover.rs`).
Of 200 pairs of real peers, stopped at each rename and each new or removed folder, 15 parted a race from its files before, and none does now.

## Tests
`two_takeovers_part_no_race_from_its_files_wherever_they_are_stopped` in `crates/net/src/tenancy/interleavings.rs` stops two takers after every pair of looks at the disk.
`a_result_that_the_disk_refuses_is_printed` and `a_result_whose_writer_did_not_live_to_rename_it_is_found` in `crates/cli/tests/commands/papers.rs`, and `a_spectator_prints_the_result_that_its_disk_refuses` beside it. `a_whole_paper_in_a_partial_file_outlasts_the_next_write_and_the_next_race` and `a_takeover_that_was_stopped_is_finished_by_the_next_and_moves_nothing_when_it_wakes` in `crates/net/src/tenancy/tests.rs`.

## Cost
A long line on standard error. A kill can leave an empty `door-ID/` until the next takeover.
