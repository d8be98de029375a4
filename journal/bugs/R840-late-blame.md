# R840. A returning seat's old blame benched a steady one

**State:** fixed. **Found by:** the table of fixed bugs.

## How it showed
In `a-restart-behind-a-long-log`, seat 6 was put out for its budget 1.5 s after its return from a stall, though it had been in time ever since.

## Cause
A mark blames a seat by flipping its bit, and the roll compares each counted cell with the last that counted. Seat 5 had flipped that bit while it was out. So the blame fell with its first cell after its return, 2 s after the stall, and completed a quorum.
By reading, a new process began with no bits set, and so blamed whoever its last life had blamed an odd number of times.

## What was done
While a seat is out, its bits are those of its last counted cell, and it keeps no waits (`attendance/witness.rs::handle_roll`).

## Tests
`blame_from_while_it_was_out_does_not_fall_when_it_is_back` in `crates/sync/src/attendance/witness/tests.rs`, and the R422 row of `crates/lab/tests/bugs/table.rs`.

## Cost
What a seat waits while it is out is charged to nobody. At most one blame of that was before.
