# L465. With PgBouncer's default pool, two copies shut out the backup

**State:** open. **Found by:** a tester.

## How it showed
After 15 s of load, `/health` was 503 and `pg_dump` failed.

## Cause
That pool has 20 servers, and each copy may keep 17.

## What was tried
`docs/league.md` now gives the size that the pool needs. Nothing in the league was changed: a copy can't see that limit. A short life for idle connections would not help under load, when none is idle. With nine for a copy, its batches and chores would wait for one another whenever some wait for a lock, and a batch that waits 3 s is an outage. Neither was built.

## Tests
`two_copies_leave_the_backup_one_of_pgbouncers_twenty_servers` in `crates/league/tests/service/postgres.rs` is expected to fail.

## Cost
None.
