# R272. A leaver ends `no_quorum` in a race that has a result

**State:** fixed, unless it stays deaf for over 11 s after the finish. **Found by:** a tester.

## How it showed
Its way in failed just as it was removed, and the rest finished meanwhile. It stayed for a minute. Real processes showed it in 3 of 3.

## Cause
`policy/ending.rs::is_needed` has the rest linger only for members, and not for a seat that has yet to hear of its removal.

## What was done
Those who stay linger for a removed seat that they hear and that lacks the log, as they do for a member.

## What is left
To linger for as long as it is heard would mend the rest. But any rival could then hold every player's process for a minute, so that was not done.

## Tests
The R272 rows of `crates/lab/tests/bugs/table.rs`. `a_leaver_that_goes_deaf_does_not_wait_out_a_finished_race` in `crates/lab/tests/bugs/known_issues.rs`, in which it is deaf for 30 s, is expected to fail.

## Cost
A removed seat can keep the rest lingering for 11 s, as a member could.
