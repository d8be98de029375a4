# R229. A finished duel has no result if the winner leaves in the loser's hitch

**State:** open. **Found by:** a tester.

## How it showed
The loser's game was busy for 16 s from just before the finish, and the winner left at the line. Neither had a result, in 5 of 5.

## Cause
In `policy/ending.rs`, a hung game waives the rule that a leaver has seen as much as the others. So a blind node calls a won race deserted.

## What was done
No fix was tried. The clause could go.

## Tests
`a_winners_leave_in_the_losers_hitch_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
