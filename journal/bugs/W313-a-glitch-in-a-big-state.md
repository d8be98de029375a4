# W313. One glitch that repeats removes a player whose state is big

**State:** open. **Found by:** a tester.

## How it showed
With 1 MiB at 100 ms on uplinks of 1 Mbit, it was removed in 6 of 6. At 25 ms and 10 Mbit, in 0 of 4.

## Cause
The fetch takes over 3 s, and the seat goes on differing meanwhile.

## What was done
No fix was tried.

## Tests
`a_glitch_in_a_big_state_removes_nobody` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
