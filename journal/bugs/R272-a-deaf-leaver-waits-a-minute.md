# R272. A leaver ends `no_quorum` in a race that has a result

**State:** open. **Found by:** a tester.

## How it showed
Its way in failed just as it was removed, and the rest finished meanwhile. It stayed for a minute. This was seen only in the simulator.

## Cause
Nobody is left to tell it, and it can't know that it is spare.

## What was done
No fix was tried.

## Tests
`a_leaver_that_goes_deaf_does_not_wait_out_a_finished_race` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
