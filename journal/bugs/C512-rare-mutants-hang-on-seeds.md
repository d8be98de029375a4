# C512. The model's rare mutants hang on their seeds

**State:** fixed in part. **Found by:** a review.

## How it showed
By reading. `heir_skips_streams` needs 123,749 of its 400,000 seeds, and a change to the roll deals them anew. A panic in a seed beyond the first break failed a test by the scheduler's chance.

## Cause
They are found by sampling, on several threads.

## What was done
A panic now counts only below the first break, so one commit always gives one verdict. The ten rare mutants have no scripted runs yet.

## Tests
Two tests in `crates/model/src/check/sample/tests.rs`. The rest has none.

## Cost
None.
