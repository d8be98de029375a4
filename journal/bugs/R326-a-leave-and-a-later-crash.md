# R326. A polite leave shrinks the race, and a later crash costs the result

**State:** open, with an argument that it has no fix. **Found by:** a review.

## How it showed
Of three, one left and one died 5 s later. There was no result in 8 of 8.

## Cause
A leaver's vote goes with its seat, and a duel survives no crash.

## What was done
Nothing can be, while a leaver may go within seconds. Two are then left, and neither can tell the other's death from a cut. If each could finish alone, a cut would give two results.
If the leaver left its vote to one of them, that one could drop its rival and win whenever it liked. To keep every leaver until the finish would break P28. The guide now says that a smaller race survives fewer crashes.

## Tests
`a_race_of_three_survives_a_crash_after_a_leave` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
