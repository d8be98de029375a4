# L1091. The first `/health` after PgBouncer has restarted is 503

**State:** open. **Found by:** a tester, in the last record of the promises.

## How it showed
PgBouncer was restarted. Even 40 s later the first `/health` was 503, and the next 200, in 2 of 2. The last release does the same.

## Cause
An idle connection has died, and the pool hands it out untested (`test_before_acquire(false)` in `crates/league/src/database.rs`).

## What was done
Nothing. It was found too late for a change to go through the gate.

## Tests
None.

## Cost
None.
