# W45. A seat came back with an early clock, and a good line lost inputs

**State:** fixed. **Found by:** the search (seed 91001, race 3596).

## How it showed
Among three, seat 2 was out behind a queue of 950 ms on its uplink. It was readmitted with its clock 25 frames early. Seat 0 then had a spike, both jurors lacked seat 1, and 14 inputs of a perfect line were dropped.

## Cause
A seat takes half of the round trip off each arrival to read another's clock. With a queue on the way out only, that makes every other clock look early by half of the queue, and it jumped to them.
A juror is lenient while half of the others are later than usual, but it had got used to one of the two streams, and the other was too old to be sampled at all.

## Fix
A suspended seat takes the queue that it has measured on its way out off the round trip (`policy/pacing.rs::steering`).

The round trip is smoothed and the queue is not. So as the queue drained, the difference was up to 400 ms too long, and the clock jumped early just before the readmission, on 15 seeds of 24. The smoothed value is now never over a frame above the last sample.

A process that starts behind the queue has never seen it empty, and can't tell it from distance. So a seat that is out, or has been back for under 4 s, also takes any stream for late that is over 10 frames old and beyond the other jurors' deadline, however usual (`attendance/witness.rs::is_crowded`).

| races of 100 that were flagged, with a spike on seat 0 every 2 s | before | the first alone | both, at a bound of 20 frames, in 200 |
|---|--:|--:|--:|
| the queue fills in the countdown: in all; for a lost input, of the first ten flags | 15; 7 | 2; 0 | 4; 0 |
| the seat restarts behind it | 9; 5 | 8; 3 | 9; 0 |

What is left is a longer delay that seat 1 takes when both of its rivals are silent at once, which it can't tell from its own line ([C4](C4-false-alarms.md)).

## What failed, or was not tried
- A fixed bound of 20 frames still lost 20 inputs in one race of 100, when both rivals had a spike just after the clock was set right.
- Dropping the rule that holds a returning juror to the others' deadlines ended the losses in the first row, and not in the second.
- To take the queue off for racing seats too was not kept. By reasoning, two that both do so each see the other late, and fall back for ever.
- To believe no round trip over 400 ms does the same on a network that really is so far.
- Jurors could refuse to vouch for an early stream. But liars can draw a suspended seat's clock on, and would then keep it out.

## Tests
The W45 rows of `crates/lab/tests/bugs/table.rs`, `a_seat_that_is_out_behind_a_full_uplink_keeps_the_others_time` in `crates/lab/tests/faults/poor_lines.rs`, and
`to_a_seat_that_is_out_or_just_back_streams_beyond_the_others_patience_are_a_crowd_however_usual` in the witness's.

## Cost
None was measured. With a queue of 250 ms a seat is out for as long as before (5.6% of the race at the median, in 14 races).
