# L6. One paused copy stopped all matching, and a copy never recovered from a database that hung

**State:** fixed. **Found by:** a tester.

## How it showed
- With 10,000 tickets waiting, a copy was paused while it read them. Another copy called 0 of 8 players in 60 s.
- The database hung for 30 s, and then forgot its connections. `/health` stayed 503 for the 6 minutes that it was watched, and after four such outages no result was taken.

## Cause
- PostgreSQL was stuck writing to the paused copy, and kept its lock. Neither of our two timeouts ends a blocked write.
- sqlx pings a connection that is given back, with no limit, so each one that hung lost its place in the pool for good.

## Fix
- `tcp_user_timeout` is 3 s.
- A connection that is given back is first pinged for 3 s at most. A hang can still fall between that ping and sqlx's own, so a pool that has had nothing to give for 15 s is replaced.
- `/health` only read. It now also writes, through the pool that results go by.

## Tests
`paused_matcher` and `silent_database` in `tools/league/cases.py`. `a_pool_whose_connections_never_come_back_is_replaced` in `crates/league/src/database/pool/tests.rs`,
and `a_copy_that_cannot_write_is_not_healthy` in `crates/league/tests/service/keeping.rs`.

## Cost
One more round trip each time that a connection is given back, and a small write for each `/health`. It takes PostgreSQL 12 or later, on Linux for the timeout.
