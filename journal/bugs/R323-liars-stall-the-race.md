# R323. Liars can stall a race, mostly uncharged

**State:** open. **Found by:** a review.

## How it showed
One stalls the others by 23 to 44% on `world`. Two freeze the race for 3 to 5 s at will. [The threat model](../../docs/threat-model.md) has the figures.

## Cause
A stall is charged only if a quorum has waited, and rounds of voting grow longer whether or not anyone waits.

## What was done
No fix was tried. [budgets](../budgets.md) argues that being late for a few has none.

## Tests
`two_liars_do_not_freeze_the_race_at_will` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail. Since one juror can be outvoted its race has three liars. What two can still do among eight has not been measured.

## Cost
None.
