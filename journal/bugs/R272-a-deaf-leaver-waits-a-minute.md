# R272. A leaver ends `no_quorum` in a race that has a result

**State:** open. **Found by:** a tester.

## How it showed
Its way in failed just as it was removed, and the rest finished meanwhile. It stayed for a minute. Real processes showed it in 3 of 3.

## Cause
`policy/ending.rs::is_needed` has the rest linger only for members, and not for a seat that has yet to hear of its removal.

## What was done
No fix was tried.

## Tests
`a_leaver_that_goes_deaf_does_not_wait_out_a_finished_race` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
