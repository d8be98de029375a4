# C512. The model's rare mutants hang on their seeds

**State:** fixed in part. **Found by:** a review.

## How it showed
By reading. `heir_skips_streams` needs 123,749 of its 400,000 seeds, and a change to the roll deals them anew. A panic in a seed beyond the first break failed a test by the scheduler's chance.

## Cause
They are found by sampling, on several threads.

## What was done
A panic now counts only below the first break, so one commit always gives one verdict.
Six of the ten rare mutants now have runs of 8 to 11 steps that are written out (`check/holders/plots.rs`). Each was cut down from the first seed that broke it, by leaving out every step that it did not need.
Four break whatever the liars' marks are, and the other two on 10 and 28 draws of 200, so each gets 500.

The four of the timed models still hang on their seeds: `quick_to_change`, `any_vote_clears_doubt`, `any_height_clears_doubt` and `void_certificate_kept`. Those draw each delay as a message is sent, and have no list of steps to write out.

Expected failures in the lab accepted any violation. Each now names its own, and fails for real if its race has two results or frames an honest seat, unless that is its bug.

## Tests
Two tests in `crates/model/src/check/sample/tests.rs`. `the_plots_break_no_claim` in `crates/model/tests/holders.rs`. The rest has none.

## Cost
None.
