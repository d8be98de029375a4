# R309. Seats that are all back on new addresses never find each other

**State:** open. **Found by:** a review.

## How it showed
Each of three restarted in turn on a new address. The last was never let in, in 6 of 6.

## Cause
A new process knows only the roster's addresses, and nobody is left at any of them.

## What was done
No fix was tried.

## Tests
`seats_that_have_all_moved_find_one_another` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
