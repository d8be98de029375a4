# R642. A far seat that stalls every 4 s hardly races

**State:** open. **Found by:** a tester.

## How it showed
At 110 ms, a seat that stalls for 0.7 s in every 4 is out for 80% of the race.

## Cause
By reading, each stall comes within 3 s of its return, and so is a relapse. After three of those it must be in time for 4 s on end, which it never is.

## What was done
No new fix was tried. It looks just like a lag switch, and [R7](R7-kept-on-the-bench.md) has the shorter proofs that let one in.

## Tests
`a_far_seat_that_stalls_every_four_seconds_races_half_of_the_time` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
