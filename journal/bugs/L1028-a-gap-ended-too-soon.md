# L1028. A gap was taken to end before its copy had the database, so a hearing got too little time back

**State:** fixed. **Found by:** a review, in one run of `.ci/league` on a busy machine.

## How it showed
`a_hearing_adds_up_the_time_in_which_the_league_was_up` found its hearing 370 ms short.

## Cause
The league was wrong. A copy read the clock, waited for a connection and for the lock on the last note, and only then read where the gap began. The wait counted as time in which the league was up.
A new league's first note ends a gap, and the test had made its own gap during that wait.

## Fix
The clock is read once the note is locked.

## Tests
That test, as it was, and `a_gap_lasts_until_the_note_that_ends_it_has_the_database` in `crates/league/src/uptime/tests.rs`.

## Cost
None.
