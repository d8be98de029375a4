# D680. A restarted player's record can be one checkpoint old

**State:** open. **Found by:** the search.

## How it showed
Of three, one left, and another crashed and was launched again, so there was no result ([X3](X-no-fix.md)). The new process saw frame 720 certified, and its record had the standings of 600, in 3 of 10.

## Cause
Not traced. That certificate is signed by the leaver and one other, who are no quorum once the leaver is removed.

## What was done
No fix was tried.

## Tests
`a_record_has_the_standings_that_a_leaver_helped_to_certify` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
