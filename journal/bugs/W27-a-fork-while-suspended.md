# W27. Two inputs for one frame didn't void the race if their signer was out

**State:** fixed in part. **Found by:** a tester.

## How it showed
One of four was suspended for a slow line, signed two inputs for one frame, and came back. 10 of 10 real races finished, and it won one. Neither input had counted, so no ranking was changed. `check` excused it, and its page didn't say so.

## Cause
The search for forks starts from the roll's digest, which has no cell of a suspended seat. And nobody passes on a stream that all hear directly.

## Fix
Every 8 beats, each racer shows the next one its newest claim of each suspended seat whose stream flows (`policy/sending.rs::uncounted_claim`). However the fork splits the racers, two neighbours differ, and one of them makes the proof.

That is a sample. A cheater can hide the cell in a run that it replaces within 8 beats, or show it only to seats that are out. Nothing is shown over a full uplink. To cover every cell takes a print of those streams
in the digest, which is a new version of the wire. The cheater gains nothing by it.

There was a fourth way. A racer skips the cells of a suspended seat that are far behind its own frame, on the assumption that what can't count is of no use. So it had nothing to show of a fork that came over 0.3 s late.
Such claims are now checked and kept apart (`inputs/late.rs`), shown in the same turn, and held against each claim that comes. No other rule reads them, so they are no sign of life.
Each must end after the last one and at a frame that was skipped, and those 150 frames behind the newest are forgotten. A proof is still two signed cells for one frame, so no honest key can be framed.

Simulated races of 20 that were void, with the cheater so late:

| | before | after |
|---|---|---|
| 300 ms, of four and of eight | 20 | 20 |
| 350, 400, 600 and 1,000 ms, of four and of eight | 0 | 20 |
| 400 ms with 5% loss and jitter, or with `link_fork` | 0 | 20 |
| 2 and 4 s | 0 | 20 |
| 400 ms, and its line recovers 0.2 s after the fork | 18 | 19 |
| 1 s, and it recovers 0.5 s after | 0 | 13 |
| 2 s, and it recovers 2 s after, of four and of eight | 0 | 0 |
| 150 and 400 ms with `quiet_fork` | 0 | 0 |

Of 4 real races at 400 ms, none was void before and all are now. In the last rows the fork is seldom or never in a racer's newest claim, so the sample misses it.

## Tests
The two W27 rows of `crates/lab/tests/bugs/table.rs` were void on none of 20 seeds, and are now on all. `inputs/tests.rs` has the bound on late claims.
`every_fork_of_a_seat_that_is_out_voids_the_race` in `known_issues.rs` is expected to fail: for a fork that is replaced at once, one that newer inputs overtake, and one that only a seat which is out sees.
The full uplink is known by reading. With every racer's uplink full, at 200 to 1,000 kbit/s, the fork was still found unless it also came late. That was not tried again with late claims kept.

## Cost
Up to 7.5 more claims a second for each seat that is out and sending. In `dropout` the most upload went from 479 to 480 kbit/s.
A late seat costs up to one signature check a frame, as a racing one does, and 151 claims of memory. With one of eight 500 ms late the most upload went from 385 to 390 kbit/s, and with three from 418 to 430.

## What failed
To show it to every member found no more, and cost 14 kbit/s there.

At first a late claim could be of any frame. A tester had three liars of eight sign frames from before the race, and the honest seats' CPU went from 11% of a core to 24%: `a_late_claim_is_checked_only_for_frames_that_are_kept`.
