# L14. The league's own outage used up a hearing, and the signers of a result were fined

**State:** fixed. **Found by:** a review, and then a tester.

## How it showed
One of four quit during a hold-up, and the league took its record. The league was killed. The other three finished, could not hand in their result, and quit. Two seconds after the league was back it had
rated the race by the quitter's record, and fined each of the three 10.83.

## Cause
A hearing went by the wall clock, so the time in which nobody could be heard counted as silence.

## Fix
Each copy notes in the database, every second, that it is up (`uptime.rs`). A hearing adds up that time: whichever copy ends a gap gives each what it had left.
That saves those who wait. For those who gave up, a race that an outage fell in is not rated while a quorum is silent, since that may hold a result. Since [L13](L13-fined-for-outwaiting-a-pause.md), silence is never fined.

## What failed
The notes only ever moved forward. A tester started a league with its clock two hours ahead for 3 s, and it then closed no hearing, even after a restart.
A last note from the future now counts as a gap, and an outage that ends in the future ends now.

That caused another. A copy was cut off from PostgreSQL for 36 s, and its last note came late. It took the others' notes for the future, and so made an outage that never was.
A copy now reads the last note before it reads its clock, and takes back only that very note: `a_note_that_comes_a_minute_late_makes_no_outage` in `crates/league/src/uptime/tests.rs`. It was seen to fail with the old comparison put back.

At first a hearing needed `--hearing` seconds with no gap. A tester paused a league for 3.5 s in every 55, or set two copies' clocks 4 s apart, and none ever ended. A note is now taken back only if it is 30 s ahead.

An older copy that ends a gap gives nothing back, and a tester had a hearing cut short so. After such a gap the old rule holds: `a_hearing_begins_anew_after_a_gap_that_an_older_copy_has_ended`.

## Tests
`a_copy_whose_clock_is_seconds_behind_leaves_no_gap_for_the_others` in `crates/league/src/uptime/tests.rs`.
`a_clock_that_was_ahead_holds_up_no_hearing_and_is_no_lasting_outage`,
`a_hearing_adds_up_the_time_in_which_the_league_was_up` and `nobody_is_fined_for_silence_in_a_race_that_an_outage_fell_in` in `crates/league/tests/service/abandoned.rs`, and `old_disk_fines_nobody` in `tools/league/cases.py`.

## Cost
Two small reads and writes a second for each copy, and three new columns.
