# R30. One player missed the start, another restarted, and there was no result

**State:** fixed. **Found by:** a tester.

## How it showed
The race began with a bare quorum, and one of those crashed before the late player was let in. All were there, and gave up after a minute: 9 of 9 real races. The last release had waited for more seats.

## Cause
A first life that the start had left out lost the vote that it had had in the lobby, as if it had forgotten what it signed.

## Fix
It votes until the log admits a life for its seat. It has no state, so it proposes and accepts only admissions (`Facts::is_latecomer`).

## Tests
The R30 row of `crates/lab/tests/bugs/table.rs`, on its first seed.

## Cost
None.
