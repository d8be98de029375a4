# W11. `replay` confirmed a removal that the marks deny

**State:** fixed in part. **Found by:** a review.

## How it showed
Two keys of three recorded that the winner had timed out at frame 0. The winner's own replay, in which all its inputs count, confirmed that it came last.

## Cause
The ranking went by the log's removals, which were never held against the roll.

## Fix
They are now (`replay/check.rs::confirm_end`). Still open, and not tried: a forged strike passes, and the charges and a void's standings are not checked. Each takes a quorum of liars.

## Tests
`a_replay_does_not_confirm_a_removal_that_its_marks_deny` in `crates/lab/tests/holes.rs`, and beside it `a_replay_does_not_confirm_charges_that_its_marks_deny`, which is expected to fail.

## Cost
None.
