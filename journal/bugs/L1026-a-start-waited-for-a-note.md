# L1026. A copy that started after a failover could neither serve nor end

**State:** fixed. **Found by:** a tester.

## How it showed
Behind PgBouncer, the standby was promoted while the old primary stayed up. A copy that started then hung for over 2 minutes, in 3 of 3.

## Cause
Each start inserted the league's row, unless it was there. Even that waits for a change to the row, and another copy's note of uptime was waiting for the lost standby. The server was still at work, so the start saw no reason to end.

## Fix
Only a start that finds no league inserts the row.

## Tests
`a_start_does_not_wait_for_a_note_that_is_never_committed` in `crates/league/tests/service/postgres.rs`.

## Cost
None.
