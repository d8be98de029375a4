# W8. A valid void named an honest key

**State:** fixed. **Found by:** a review.

## How it showed
Three keys and a partition forked the log. An honest seat restarted twice, and each log gave one of its lives term 1. Their runs differed, and made a proof.

## Cause
A run was bound to the start and a term's number, and a term was taken to have one life.

## Fix
A run is bound to the log as it was when its term was opened. A proof for a term that the log lacks waits.

## Tests
`two_lives_that_two_logs_give_the_same_term_make_no_proof` in `crates/sync/src/node/tests/holes.rs`. The W8 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
What a run signs changes. A seat that was never admitted can no longer void a race.
