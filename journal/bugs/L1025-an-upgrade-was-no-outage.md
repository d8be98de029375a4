# L1025. Old copies turned results away during an upgrade, and no outage was noted

**State:** fixed. **Found by:** a tester. It came of the index for [L882](L882-one-copy-cut-off.md), which was never released.

## How it showed
The first new copy waited 40 s behind an `ANALYZE` to build that index. The old copies refused three finishers meanwhile, and the race was rated by its quitter's record, in 3 of 3.

## Cause
The build locks the races and not the notes of uptime, and an old copy notes no failure of its own.

## Fix
The same transaction ends by noting an outage up to the latest note.

## Tests
`a_database_of_protocol_5_is_migrated_whole_and_its_papers_move_nobody_again` in `crates/league/tests/service/upgrade.rs`.

## Cost
That upgrade is an outage however short it is, so a race that is under way then is not rated while a quorum is silent.
