# W7. Honest seats signed a finish whose hash they never had

**State:** fixed. **Found by:** a review.

## How it showed
A liar forked its last inputs. Three seats settled one state, and endorsed another. That was a passing test.

## Cause
It was taken that a ruled finish has a certified snapshot to load. A liar can vote for the finish and keep back its vote on that checkpoint, so a rule let misled seats sign unseen.

## Fix
That rule is deleted. The finish carries its checkpoint, so the ruling itself certifies a snapshot. A seat whose signature is wanted loads it, and then signs.

## Tests
The W7 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
`Tally` has a new field, so votes and results change.
