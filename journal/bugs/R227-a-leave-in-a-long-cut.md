# R227. One polite leave in a cut of 50 s costs everyone the result

**State:** open. **Found by:** a tester.

## How it showed
Eight were parted four from four for 50 s, and one pressed Ctrl-C meanwhile. The other seven raced to the last frame and had no result, in 4 of 4.

## Cause
`policy/ending.rs::is_spare` holds as soon as the others are heard again, before the leaver has signed that it leaves. It then counts as a crash in a long standstill, which nobody may time out.

## What was done
No fix was tried. After a long standstill a leaver could stay until the log has removed it. R228, R229, R80 and R3 want one rule with it.

## Tests
`a_leave_in_a_long_cut_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
