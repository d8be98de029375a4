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

There is a fourth way. A racer keeps no cell of a suspended seat that is far behind its own frame, so it has nothing to show of a fork that comes late. With the cheater 300 ms late, 8 simulated races of 8 were void, and with 350 ms none.

## Tests
The W27 row of `crates/lab/tests/bugs/table.rs` was void on none of 20 seeds, and is now on all.
`every_fork_of_a_seat_that_is_out_voids_the_race` in `known_issues.rs` is expected to fail, for the late fork and for one that only a seat which is out sees.
The other two ways are known by reading. The simulator has no liar that replaces its run in time, and with every racer's uplink full, at 200 to 1,000 kbit/s, the fork was still found unless it also came late.

## Cost
Up to 7.5 more claims a second for each seat that is out and sending. In `dropout` the most upload went from 479 to 480 kbit/s.

## What failed
To show it to every member found no more, and cost 14 kbit/s there.
