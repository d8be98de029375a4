# D212. Two seats in one folder wrote over each other's record and state

**State:** fixed. **Found by:** a tester.

## How it showed
Each was told that its record was saved, and only one was. So it was with `diverged-240.own`.

## Cause
Records were compared by how far they reached, whoever had signed. States and rulings were always replaced.

## Fix
Another seat's record, and a state that differs, move to `earlier-N/`. Longer rulings are kept.

## Tests
`two_seats_in_one_folder_each_keep_their_record` in `crates/cli/tests/commands/papers.rs`. `two_seats_each_keep_their_diverged_state` and `seats_that_save_at_one_moment_each_keep_their_paper` in `crates/net/src/tenancy/tests.rs`.

## Cost
The earlier seat's record is no longer at the path that it was told. It is handed in from where it lies.

## What failed
With the first form, four seats that saved at one moment removed each other's partial files until one ran out of tries. A writer that has been undone now waits for its turn, for 250 ms at first.
