# W207. Seats 8 to 11 could sign two inputs while out, and void nothing

**State:** fixed. **Found by:** a tester.

## How it showed
A suspended cheater in seat 8 or 11 equivocated and came back. The race was finished in 6 of 6. In seat 7 it was void.

## Cause
A racer shows a suspended seat's claim in the beat of that seat's number, of every 8 ([W27](W27-a-fork-while-suspended.md)).

## What was done
Higher seats borrow the turns of those that are not suspended (`policy/sending.rs::whose_turn`). At most five of twelve are out while frames go on, so each has one.
A turn of 12 beats would look less often than a run is long. With the seat's number modulo 8, two seats share a beat, and a link keeps only one such claim.

The other turns, moduli and arrays of `sync` and `protocol` were read for the same mistake, and none has it. The lab's `search` draws no race of over eight.

## Tests
The W207 rows of `crates/lab/tests/bugs/table.rs` failed on 20 seeds of 20, and now on none. In one, seats 3 and 11 are out together.

## Cost
None for eight seats or fewer.
