# R232. With a stick, an outage of 0.8 s still kept a player out for good

**State:** fixed. **Found by:** a tester.

## How it showed
On clean lines of 35 to 125 ms, the seat signed every frame in time, and none counted, in 7 of 7 real races.

## Cause
[R33](R33-a-stick-and-an-outage.md) had its runs go back to what the others report, but no report over 32 frames old was heeded. Beyond 30 ms all are that old.

## What was done
A suspended seat's runs also go back to its own first undecided frame (`policy/signing.rs::unacknowledged`).

## Tests
The R232 row of `crates/lab/tests/bugs/table.rs` failed on 20 seeds of 20, and now on none.

## Cost
Longer runs from a seat with a stick, while it is out.
