# R5. Two liars and an outage stopped the log for good

**State:** fixed. **Found by:** the model check.

## How it showed
Honest peers that were parted were locked on different rulings, and were still voting in round 76.

## Cause
A rival polka that came late backed nothing, ever.

## Fix
It backs its ruling once more have prevoted it since than can be faulty, with those who signed both polkas. Had the first been decided, no good peer would have.

## Tests
`an_outage_and_two_double_prevotes_do_not_stop_the_log_for_good` in `crates/sync/src/node/tests/holes.rs`, and the model check.

## Cost
One more rule in the agreement.
