# R330. A player who comes back on a longer route stays out

**State:** open. **Found by:** a review.

## How it showed
After a cut of 2 s its route was 110 ms longer. It was out for the rest of the race, in 6 of 6.

## Cause
The unloaded round trip may rise by only 0.5 ms a second, so the route passes for a full uplink.

## What was done
Deleting the rule of [R327](R327-an-upload-at-home.md) took the time out from 90% to 24% in the simulator. That is still nearly 10 s. It was not kept.

## Tests
`a_longer_route_keeps_nobody_out` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
