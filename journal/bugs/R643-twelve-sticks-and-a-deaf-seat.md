# R643. Twelve with sticks take a longer delay beside a deaf seat

**State:** gone in version 7, on 20 seeds of 20. Which change ended it was not traced. **Found by:** [drawn races with a stick](../sticks.md).

## How it showed
Twelve with sticks race on `jitter`, and one hears nothing for 7.5 s. Eight steady seats took a longer input delay, and the race stalled 8%. Nobody lost an input. It repeats on most seeds.

## Cause
It is [R10](R10-full-uplinks-stall.md). With no fault these seats already send 916 kbit/s of the 950 that `uplink_kbit` allows by default, and hold every promise, in 2 of 2. On lines of 1,571 kbit/s the race with the fault is flagged as before, so it is that setting which binds.
Screens wait mostly in the 4 s after the cut begins. The delays are all of 4 frames, and are taken in the 5 s after it ends, while everyone serves the return.
By reading, that traffic displaces the second datagrams which so much jitter needs, and the delay is the one that [R8](R8-steady-seat-put-out.md) gives a jittery seat in debt, so that it is not benched.

## What was done
No fix was built. To take that rule out would bring R8 back. To send a seat that reports hearing nothing no second datagrams and no old inputs is left to try.

## Tests
R643 in `crates/lab/tests/bugs/table.rs`.

## Cost
None.
