# L464. On PostgreSQL's Unix socket, one paused copy stopped all matching

**State:** fixed. **Found by:** a tester.

## How it showed
Behind PgBouncer, the other copy called 0 of 8 in 60 s.

## Cause
The queue was read under the lock, and only `tcp_user_timeout` ended a write that nobody read.

## Fix
The queue is read with no lock, as on SQLite. The tickets of each race are locked and looked at again anyway.

A copy that was paused as it read a batch's rows by that socket still kept those races locked. So each copy's sweep ends any session of the league that has been stuck writing to its client for a statement's 8 s.

## Tests
`paused_matcher` in `tools/league/cases.py`, which now goes by that socket. `a_copy_that_is_paused_as_it_reads_loses_its_locks` in `crates/league/tests/service/postgres.rs`.

## Cost
Every copy reads the queue ten times a second, and `pg_stat_activity` every 2 s.
