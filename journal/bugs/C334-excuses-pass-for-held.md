# C334. `check` says that every promise held in races that show a known bug

**State:** open. **Found by:** a review.

## How it showed
It passes X7, R227, R81, W313, R327 and W24.

## Cause
Where an excuse applies, it demands nothing and does not say so.

## What was done
No fix was tried. It should report each as known.

## Tests
`the_checker_does_not_pass_a_race_that_lost_its_result_to_one_leave` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
