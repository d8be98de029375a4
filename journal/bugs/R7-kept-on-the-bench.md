# R7. The bench keeps an honest seat out for too long

**State:** fixed in part. **Found by:** a review, a tester, and the search.

## How it showed
A seat that had restarted six times sat out for 16 s with a good line. One with 3.6 s of outages in all was out for 38% of the race. One liar's bad snapshots kept a seat on a narrow line out for over 10 s. The search then found seats on far, lossy lines that stayed out for good once they had been put out twice.

## Cause
A penalty ran for up to 64 s, and the time for which a line had to prove itself doubled without end. Even 4 s of proof had to be without one late beat, which a line at the edge of the allowance never manages. A returning seat went on telling a liar that it needed a snapshot, in every beat, after it had caught that liar out. Each such report drew an offer and a piece, and those filled the line.

## Fix
No penalty and no proof lasts over 4 s. The seat with the outages is still out for as long, since they come every 3 s, but it is back 2.9 s after the last.

While a seat proves its line, a beat that is one frame late no longer starts the proof again. In 40 s of `a-frame-late-now-and-then`, 3 seeds of 10 were flagged, and now none. A cheater gains that one frame, and only while it is out.

That row still failed on 10 of 200 seeds, and had passed by luck: one lost datagram started a proof of 4 s again. A proof now lets one late beat in 40 pass, and up to four at once (`attendance/witness.rs::poll_pardon`).
It fails on 1 of 200, and `never-in-time-for-long`, which was an expected failure, on none of 40. One that sends in bursts gains nothing: 0.19% of stall, as before.

In `restarts-earn-the-bench` a penalty of 4 s mostly falls on the sixth restart. On 2 seeds of 20 the blame came a little sooner, it fell on the fifth, and the sixth came in the middle of it. The seat had proved its line by then, had to prove it again, and was out for 350 frames.
A new process now needs only the usual 6 beats if the seat has already kept in time for 80 in the same suspension. A cheater still pays one proof for each return, and no penalty is shorter.

A server of a false piece is no longer told that a snapshot is needed. In 8 races the seat was then back in 5.9 s in the median, where 12 took 14.6 s before. With no bad snapshots it is 5.5 s.
This stops only a cheater that answers what it is asked. One that fills the line unasked is a flood, which no program can stop: [X9](X-no-fix.md).

## Fixed later
- `put-out-once-at-180-ms`, from the search: a seat is 183 ms from three of seven, and right at the allowance from three more, so it takes no extra delay. It is put out by its budget and stays out, on 38 seeds of 40. Since [R640](R640-just-too-far.md) it gets back, on 20 of 20.
  In `put-out-once-at-174-ms`, also from the search, such a seat took a delay only after 5 s on the bench, on 2 seeds of 8. That is mended, since a seat that is out goes by its usual round trips.
- `slow-catch-up-on-a-narrow-line`: a seat loads a snapshot only when it is two intervals behind. With an interval of 6 s it fetches 13 s of inputs over 600 kbit/s instead, and is back after 5.6 s or more. With the default interval it is in time. Since [R233](R233-a-stick-never-catches-up.md) it is back in 4.5 s.

## Still open
- `probation-on-a-far-clumpy-line`: at 165 to 187 ms one way, with clumps, the most extra delay is not enough for the deadline of its probation, which lasts for 16 s. It shows on 10 seeds of 200, and its test tries them until one does. To ask less of it there cleared both of those among the first 40, but that deadline is what it would race under, so its inputs would be dropped instead.

## Tests
The R7 rows of `crates/lab/tests/bugs/table.rs`. Also `a_server_of_a_false_piece_is_no_longer_told_that_a_snapshot_is_needed` in `crates/sync/src/node/tests/recover.rs`. The open ones are in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
A cheater with a lag switch looks like a line with outages, so it now gets a new chance every 4 s, where that was 16 s and then 64.
In a race of 60 s at 60 ms, one that returns only to drop out came back 14 times and not 6, and the others stalled 1.73% and not 0.69%. One that sends its inputs in bursts stalls them 8.9% and not 2.4%, and adds 1.7 frames of lag. With the fixes that came with this one, poor Wi-Fi across the world is out for 0.81% and not 0.76%, and its gate was raised by as much. The first one's test had demanded ever fewer chances, and now demands 4.5 s between them.

## What failed
A proof of 80 beats every time brought the 38% down to 27%, but let a cheater come and go every 2 s.
To take any seat back that had been out for 4 s ended the long bench too, but failed the tests of the lag switch and of bursts.
Forgiving 2 or 4 frames in the proof ended it as well, but one that sends in bursts then stalled the others 8% and not 0.3%.
To load a snapshot from 4 s behind took the slow catching up from 5 seeds of 8 to 1, and was not kept.
To give a seat that had been benched an extra delay at that distance mended all three of those races. But the model check showed that liars could then impose it on a good line of 133 ms, and three narrower forms failed on more of its seeds. It was taken out.
To let one late beat in 20 pass had bursts stall the others 1.8%.
