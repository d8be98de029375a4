# R33. With an analog stick, an outage of 1 s kept a player out for good

**State:** fixed. **Found by:** a tester.

## How it showed
A seat's way out failed for a second, on a near network. It was never readmitted, in 8 of 8 real races. The last release has it too.

## Cause
The outage gave it an extra delay, and a moving stick's run covers only 8 frames. So its runs began after the frame that the others needed. They skip a suspended stream as the race goes on, which looks like progress, so nothing was sent again.

## Fix
A suspended seat's runs go back to what the others report holding, however often its input has changed.

## Tests
The R33 row of `crates/lab/tests/bugs/table.rs`. It failed on 8 seeds of 8, and now on none of 20.

## Cost
While it is out, such a seat's runs have up to 32 values and not 8.
