# R228. A leaver is let go on the strength of a seat that can't vote

**State:** open. **Found by:** a tester.

## How it showed
Of three, one restarted and heard nothing for 20 s, and another left. The two that were left could never admit the new process, in 5 of 5.

## Cause
After one and a half windows, `protocol/roll.rs` takes a seat that is merely heard for one that is there.

## What was done
No fix was tried. Going by the jurors changes the roll, and so the protocol's version.

## Tests
`a_leave_beside_a_seat_with_no_vote_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
