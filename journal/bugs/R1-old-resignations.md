# R1. Old resignations ended a healthy race

**State:** fixed. **Found by:** a tester, and a review.

## How it showed
Three of seven resigned in a standstill, and the race recovered. Later two left, and all the rest ended at once with no result.

## Cause
A resignation counted for ever, among the members of any later height.

## Fix
Resignations are deleted: see [W2](W2-ranked-last-for-giving-up.md).

## Tests
The R1 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
As for W2.
