# R46. Leavers took the record of their removal away with them

**State:** fixed. **Found by:** a tester.

## How it showed
All but one player quit. That one was cut off for 1.5 s, just as their removal was voted. It came back to nobody, and by its own log it had no quorum. 11 of 204 real races ended so, over a scan of the moment of the cut. `check` passed them.

## Cause
A removed leaver waited only for members that it heard just then, since those who stay would see to the rest. But the leavers can be the whole quorum, and so the only ones to hold that record.

## Fix
Until some member who stays has reported the same log, a removed leaver waits for them all, for the window and a second at most (`policy/ending.rs::is_needed`).

## Tests
The R46 row of `crates/lab/tests/bugs/table.rs` had no result on 10 seeds of 10, and now has one on all 20.

## Cost
If everyone who stays dies just then, leaving takes 11 s more. A stayer that is away for longer than that still has no result, as any seat that misses its window.

## What failed
At first it waited only for members that were not leaving. A winner who has closed the game reports a leave, and stays a member for the result: `a-winner-who-quit-misses-the-record`, 6 of 6 real races.
