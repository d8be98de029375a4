# C860. A test of the C binding demanded a draw that a pause of its own process spoils

**State:** fixed. **Found by:** the gate, once.

## How it showed
In `c_peers_race_against_rust_peers_and_one_is_killed_and_rejoins` one of the two rowers in Rust lost 38 frames, so they did not draw. A rival had lost its link to that seat, and saw no input dropped.

## Cause
Both are threads of the test's process. If the machine holds both up, there is no quorum, and the first to wake helps to strike the other, as it should.
With one held for 600 ms and the other for 300 ms, the rival printed just what it had in the gate, and the test failed in the same way, with 41 frames lost.
That the machine did so in the gate is inferred from that: nothing measured it.

## Fix
The test measures how long the machine held each seat up: by a bare sleep between refreshes, by the time that its threads waited for a core, and by the time that was stolen from one.
One that was late by under 250 ms in all may lose no frame, where 24 passed before. The draw must be just what the distances say.

## What failed
At first it timed whole refreshes and ticks. A review found that a library which blocks would then excuse itself.
Holding up one seat alone at the kill, for up to 2.2 s, cost it no frame in 36 races. Nor did 30 races at once on 8 cores.

## Tests
That test, and its twin in C#. Both still demand that seat 3 wins, which a pause of its process of over a second could spoil.

## Cost
None.
