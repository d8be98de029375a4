# L464. On PostgreSQL's Unix socket, one paused copy stopped all matching

**State:** fixed. **Found by:** a tester.

## How it showed
Behind PgBouncer, the other copy called 0 of 8 in 60 s.

## Cause
The queue was read under the lock, and only `tcp_user_timeout` ended a write that nobody read.

## Fix
The queue is read with no lock, as on SQLite. The tickets of each race are locked and looked at again anyway.

## What is left
By reading, a copy that is paused as it reads megabytes of one race's papers by that socket keeps the races of that batch locked.

## Tests
`paused_matcher` in `tools/league/cases.py`, which now goes by that socket.

## Cost
Every copy reads the queue ten times a second.
