# Races with a stick and one fault

A tester's 300 simulated races with a stick, 4 to 12 seats and one kill, pause or cut of up to 8 s had 50 flagged. How they were drawn was not kept.
[`data/sticks.py`](data/sticks.py) draws such races on the networks of `metro`, `home`, `world`, `jitter`, `edge` and `beyond`, with seats in any region, sticks of 8 to 32 bits and states of up to 40 kB.
Each race goes on for 9 s after its fault.

| code | first seed | races | flagged |
|---|--:|--:|---|
| with R232's fix, and races of 22 s | 1,000 | 200 | 9. Four were cuts on `jitter` or `world`, as in R233, and five had 11 or 12 seats on `beyond`, as in [R640](bugs/R640-just-too-far.md) |
| with trial forms of those two fixes | 2,000 | 300 | 0 |
| with both, and R8's for a seat that returns | 10,000 | 400 | 0 |
| with the new rules for leavers and restarts too | 20,000 | 1,000 | 1: [R643](bugs/R643-twelve-sticks-and-a-deaf-seat.md) |
