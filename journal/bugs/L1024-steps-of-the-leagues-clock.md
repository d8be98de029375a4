# L1024. A step of the league's clock could hold up hearings, and can hide an outage or make a request good again

**State:** fixed for hearings, and otherwise open. **Found by:** a tester, each in every run of two or three.

## How it showed
- The clock was a day ahead for 3 s. Each hearing that was open then lasted a day, and a proved cheater went unfined meanwhile.
- The league was down for 40 s, and came back with its clock put back by 60 s. No outage was noted, and a quitter's record rated the race until a finisher was back. So too if the clock was put back just before it went down.
- The clock was put back by a minute, and a request of 66 s before was carried out again.

## Cause
Notes of uptime, the names of races, the ends of hearings and the sweeping of nonces all go by the wall's clock. A step forward passes for a gap, which gives each hearing its time back, and the step back undid only the note.

## Fix
Whoever takes back a note from the future first has each hearing that began before the new time end no later than that of a race which is called just then. [L1030](L1030-a-slow-clock-cut-hearings-short.md) says why no other. A race under way whose name is over 30 s ahead is taken to have had an outage, since none could be seen to fall in it.

To move the hearings back by the step would be exact, but one that began after the step would then end too soon.

## What is left
A step back that is just as long as an outage leaves no trace in the database, so no fix is whole without a second clock. And a note that is under 30 s ahead is taken for another copy's. The tester's was 20 s ahead.

For the request, the league could refuse whatever is older than the newest nonce that it has swept. That needs a column, and after a clock that was ahead it would refuse everybody. It was not built.

## Tests
`a_clock_that_was_a_day_ahead_for_a_moment_makes_no_hearing_last_a_day` in `crates/league/tests/service/abandoned.rs`.
`a_clock_that_is_set_back_hides_no_outage` in `crates/league/src/uptime/tests.rs` is expected to fail.
The repeated request has no test, which would have to step a real clock. One that deleted the nonces showed only L28, and was dropped.

## Cost
After such a step, a race that was called by the fast clock is not rated while a quorum is silent.
