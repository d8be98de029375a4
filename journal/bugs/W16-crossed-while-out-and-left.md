# W16. A player who crossed the line and then left was ranked last

**State:** fixed. **Found by:** a tester.

## How it showed
After an outage of a second, a player saw its kart cross the line and left, before it had been readmitted. It was timed out in 5 of 8 real races, and lost places in 3. The last release has it too.

## Cause
A suspended leaver goes by falling silent, and a time-out dates from the suspension. That was before it crossed.

## Fix
Such a seat says nothing of its leaving until it has been readmitted (`policy/player.rs::reports_leaving`).

## Tests
The W16 row of `crates/lab/tests/bugs/table.rs`.

## Cost
Its process stays until then, or until the race ends.

## What failed
A tester had it ranked last all the same, in 3 of 4 real races: once the race was over it went after 2 s, as a seat that the rest can spare. Now it stays then too.
A player who quit between seeing the crossing and its being settled, some 20 ms, still lost its place on 1 seed of 20: a leave could not be taken back. Now it can, and the test quits at that moment again.
That let a kart keep its place if it coasted over the line long after the quit ([W20](W20-quit-while-out.md)), so only a crossing from before the quit counts.
