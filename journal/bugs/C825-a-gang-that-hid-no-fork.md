# C825. A gang that hid a fork was mostly removed before it had made one

**State:** fixed, and never released. **Found by:** a review.

## How it showed
Of 16 simulated races with three `hide_fork` liars, 6 were finished and not void, and 38 of the 48 liars were removed. With the last release all were void, and none removed. Its test passed by its seed.

## Cause
A liar keeps its padded terms from being readmitted by telling rivals that it has ended. With three of eight out, it must tell four. Since [W46](W46-a-liar-keeps-an-absent-seat.md), four also time it out.
So the gang was made to tell three. The other two then vouched for its padding, and it was removed as divergent.

## Fix
It tells four again, but after 3 s takes a new term, and there lets the fourth hear it for a moment (`crates/lab/src/liar/smother.rs`). That starts its window afresh, while there is nothing to vouch for.

## What failed
A pause every 6 s, in whatever term: liars were vouched for in it, and 44 of 96 were removed. After 4 s in place of 3, a new term came too late for 8 of 96.

## Tests
`a_hidden_fork_comes_to_light_before_anyone_votes_against_its_victims` in `crates/lab/tests/liars/forks.rs` now demands that nobody is removed. Of 16 seeds each on a near and a far network, all 32 were void, with no removal.

## Cost
On a far network a gang cuts some terms short.
