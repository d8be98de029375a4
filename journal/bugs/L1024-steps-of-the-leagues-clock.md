# L1024. A step of the league's clock can hide an outage, hold up hearings, or make a request good again

**State:** open. **Found by:** a tester, each in 3 of 3.

## How it showed
- The league was down for 40 s, and came back with its clock put back by 60 s. No outage was noted, and a quitter's record rated the race until a finisher was back. So too if the clock was put back just before it went down.
- The clock was a day ahead for 3 s. Each hearing that was open then lasted a day.
- The clock was put back by a minute, and a request of 66 s before was carried out again.

## Cause
Notes of uptime, the names of races, the ends of hearings and the sweeping of nonces all go by the wall's clock. A step forward passes for a gap, which gives each hearing its time back, and the step back undoes only the note.

## What was thought of
None of these was built, for lack of time.

- A step back that is just as long as the outage leaves no trace in the database, so no fix is whole without a second clock. A note from the future could count as an outage for every race that is under way.
  But one that is under 30 s ahead is taken for another copy's, and the tester's was 20 s ahead.
- Whoever takes back a note from the future could move the hearings back with it. One that began after the step would then end too soon, and a late rating is better than a wrong one.
- The league could refuse whatever is older than the newest nonce that it has swept. That needs a column, and after a clock that was ahead it would refuse everybody.

## Tests
These are expected to fail: `a_clock_that_is_set_back_hides_no_outage` and `a_clock_that_was_a_day_ahead_for_a_moment_makes_no_hearing_last_a_day` in `crates/league/src/uptime/tests.rs`,
and `a_request_is_good_once_though_the_clock_is_set_back` in `crates/league/tests/service/known_issues.rs`.
