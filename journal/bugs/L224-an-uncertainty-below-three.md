# L224. A late result took an uncertainty below 3

**State:** fixed. **Found by:** a tester.

## How it showed
A newcomer's first result came when it was settled, and left it ± 2.73.

## Cause
`Form::amend` lacked the floor that a race has.

## Fix
It has that floor.

## Tests
`a_late_result_takes_no_uncertainty_below_that_of_a_settled_player` in `crates/league/src/rating/tests.rs`.

## Cost
None.
