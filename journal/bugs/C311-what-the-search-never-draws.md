# C311. The gate's searches draw no stick, and at most eight seats

**State:** open. **Found by:** a review.

## How it showed
They found neither W207 nor R232 nor R233. The adversary never draws the `fair` bit, and the rig and the audit stop at eight seats too.

## Cause
`search/conditions.rs` was not extended with those features.

## What was done
No fix was tried.

## Tests
`the_search_draws_sticks_and_more_than_eight_seats` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
