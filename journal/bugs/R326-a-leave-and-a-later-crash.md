# R326. A polite leave shrinks the race, and a later crash costs the result

**State:** open. **Found by:** a review.

## How it showed
Of three, one left and one died 5 s later. There was no result in 8 of 8.

## Cause
A leaver's vote goes with its seat, and a duel survives no crash.

## What was done
No fix was tried.

## Tests
`a_race_of_three_survives_a_crash_after_a_leave` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
