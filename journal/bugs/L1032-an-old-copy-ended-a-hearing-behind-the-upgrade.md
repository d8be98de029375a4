# L1032. An old copy ended a hearing just after the upgrade, by what it had read before

**State:** fixed, and since the lean tables also if the new copy is killed: older copies must have stopped. **Found by:** a tester. It is what [L1025](L1025-an-upgrade-was-no-outage.md) left.

## How it showed
A hearing ran out while the new index waited to be built. The old copy had turned the finishers away, and rated the race by its quitter's record as soon as the index was there, in 3 of 4.

## Cause
An old copy reads the last outage before it waits for the table, and then writes the race's whole row. So nothing that the migration writes can reach it.

## Fix
The copy that brings the tables up to date takes that time for one in which it turned players away. So it rates anew the races whose hearings ended since, as after [a cut](L882-one-copy-cut-off.md). The migration is as it was, and takes no more locks.

## What is left
If that copy is killed before it has done so, nobody knows when the old ones began to refuse. The tester showed that in 2 of 2. An old copy notes nothing, and the killed one's transaction is undone.
Stopping the old copies before the first new one starts avoids it, and the steps of an upgrade say so.

## Tests
`an_upgrade_is_an_outage_whose_hearings_are_reviewed` in `crates/league/src/database/tests.rs`. `an_upgrade_that_is_cut_short_is_reviewed_from_its_beginning` there is expected to fail.
`paused_start` in `tools/league/cases.py` held a table that a start now reads before it takes the lock on the migrations, so its paused copy held nothing. A tester found that. It now has the copy wait for that lock itself.

## Cost
None beyond L1025's.
