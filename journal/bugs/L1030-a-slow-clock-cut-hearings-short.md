# L1030. A clock that was behind for a moment had a race rated that might still be running

**State:** fixed, at the price of a delay that is open. **Found by:** a tester. It came of the fix of [L1024](L1024-steps-of-the-leagues-clock.md).

## How it showed
The clock was an hour behind for 3 s. A hearing then ended 16 s after its race's call, and not 154.

## Cause
After a step back, the new time was taken for the right one, and every race was made due by it. The step forward then gave each no more than a hearing.

## Fix
Only a hearing that began before the new time is brought back. It then ends no sooner than it was first due, whichever clock is right. An open race keeps its end.

## What is left
A race that was called or first reported while the clock was ahead waits for that clock's time, unless it gets a result. The database looks just the same as after a step to a wrong time, and a delay is better than a wrong rating.

## Tests
`a_clock_that_is_behind_for_a_moment_cuts_no_race_short` in `crates/league/src/uptime/tests.rs`. `a_race_that_was_called_by_a_fast_clock_is_heard_in_time` there is expected to fail.
`a_clock_that_was_a_day_ahead_for_a_moment_makes_no_hearing_last_a_day` no longer asks that the open race be brought back, which was this bug.

## Cost
That delay.
