# R7. The bench keeps an honest seat out for too long

**State:** open. **Found by:** a review.

## How it showed
A seat with 3.6 s of outages in all was out for 38% of the race. One liar's bad snapshots kept a seat on a narrow line out for over 10 s.

## Cause
A penalty runs its whole length, up to 64 s, though the line is good again. Pieces that nobody asked for fill the line.

## What was tried
Nothing yet.

## Tests
R7 in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
