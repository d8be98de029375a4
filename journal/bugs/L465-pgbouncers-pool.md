# L465. With PgBouncer's default pool, two copies shut out the backup

**State:** open. **Found by:** a tester.

## How it showed
After 15 s of load, `/health` was 503 and `pg_dump` failed.

## Cause
That pool has 20 servers, and each copy may keep 17.

## What was tried
`docs/league.md` now gives the size that the pool needs. Nothing in the league was changed: a copy can't see that limit. A short life for idle connections was not tried.

## Tests
None of its own.

## Cost
None.
