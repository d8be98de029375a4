# D443. One lost roster kept a fleet's host out of all its races

**State:** fixed. **Found by:** a tester.

## How it showed
With one of the plan's rosters empty, as a power cut can leave it, `fleet run` exited with 2, and its seat was removed in all three races.

## Cause
It read only the plan's copy, and the first error ended the run.

## Fix
It takes the synced copy in `--out` if that seats this host's key. A race that can't be entered fails alone.

## Tests
`a_lost_copy_of_a_roster_costs_no_race_and_the_loss_of_both_costs_only_that_one` in `crates/cli/tests/commands/fleet.rs`.

## Cost
None known.
