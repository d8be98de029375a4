# C3. The adversary's search was blind in a race that had shrunk

**State:** fixed. **Found by:** a review.

## How it showed

In `halt-one-of-eight`, one player leaves and three liars then get a timely honest seat removed. `sim` said that every promise held.

## Cause

`sim/breach.rs` counted the faulty against the whole roster, so the leaver was a fourth of eight. The threat model counts the members of the moment: three of seven.

## Fix

The ledger keeps the members at each height. A row of the threat model applies from the first height at which its condition holds, if the honest logs
had not forked by then and the liars had never been a quorum by themselves.

## Tests

`twins::the_faulty_are_counted_among_the_members_of_the_moment`. On the last release's library `halt-one-of-eight` is now flagged on 20 seeds of 20.

## Cost

None.
