# W25. The votes of removed seats could hide from a seat that it was misled

**State:** fixed. **Found by:** a tester, by reading the code.

## How it showed
In no race so far. A seat that may have been [misled](W3-misled-seat-removed.md) stops signing, so that it can't be convicted, unless enough seats have voted after the same inputs.

## Cause
Enough is one more than the members who may be liars, but the count took in removed seats too. Their keys could make up the difference.

## Fix
`Checkpoints::with_inputs_of` counts only members' votes, and the signers of a certificate.

## Tests
`the_vote_of_a_seat_that_was_removed_vouches_for_no_inputs` in `crates/sync/src/checkpoints/tests.rs`. No race shows it.

## Cost
None seen.
