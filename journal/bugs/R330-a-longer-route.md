# R330. A player who comes back on a longer route stays out

**State:** fixed. **Found by:** a review.

## How it showed
After a cut of 2 s its route was 110 ms longer. It was out for the rest of the race, in 6 of 6.

## Cause
The unloaded round trip may rise by only 0.5 ms a second, so the route passes for a full uplink.

## What was done
As for [R327](R327-an-upload-at-home.md): a delay that does not drain is taken for the route, both ways. The seat races 2.9 s after the cut.

Deleting R327's rule had left it out for nearly 10 s. Its downlink seemed full for that long, so it did not steer its clock.

## Tests
The R330 row of `crates/lab/tests/bugs/table.rs`.

## Cost
None that was measured.
