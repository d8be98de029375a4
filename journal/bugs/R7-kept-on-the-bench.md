# R7. The bench keeps an honest seat out for too long

**State:** fixed. **Found by:** a review, and a tester.

## How it showed
A seat that had restarted six times sat out for 16 s with a good line. One with 3.6 s of outages in all was out for 38% of the race. One liar's bad snapshots kept a seat on a narrow line out for over 10 s.

## Cause
A penalty ran for up to 64 s, and the time for which a line had to prove itself doubled without end. A returning seat went on telling a liar that it needed a snapshot, in every beat, after it had caught that liar out. Each such report drew an offer and a piece, and those filled the line.

## Fix
No penalty and no proof lasts over 4 s. The seat with the outages is still out for as long, since they come every 3 s, but it is back 2.9 s after the last.

A server of a false piece is no longer told that a snapshot is needed. In 8 races the seat was then back in 5.9 s in the median, where 12 took 14.6 s before. With no bad snapshots it is 5.5 s.
This stops only a cheater that answers what it is asked. One that fills the line unasked is a flood, which no program can stop: [X9](X-no-fix.md).

## Tests
The R7 rows of `crates/lab/tests/bugs/table.rs`. Also `a_server_of_a_false_piece_is_no_longer_told_that_a_snapshot_is_needed` in `crates/sync/src/node/tests/recover.rs`.

## Cost
A cheater with a lag switch looks like a line with outages, so it now gets a new chance every 4 s, where that was 16 s and then 64.
In a race of 60 s at 60 ms, one that returns only to drop out came back 14 times and not 6, and the others stalled 1.73% and not 0.69%. One that sends its inputs in bursts stalls them 8.9% and not 2.4%, and adds 1.7 frames of lag. With the fixes that came with this one, poor Wi-Fi across the world is out for 0.81% and not 0.76%, and its gate was raised by as much. The first one's test had demanded ever fewer chances, and now demands 4.5 s between them.

## What failed
A proof of 80 beats every time brought the 38% down to 27%, but let a cheater come and go every 2 s.
