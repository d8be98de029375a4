# R28. A seat that heard nothing for 48 s took the race to have stood still

**State:** fixed. **Found by:** a tester.

## How it showed
One of four received nothing while the rest raced on, and another crashed as it came back. The three ran to the line and had no result, in 3 of 3 real races. The last release had one.

## Cause
It came of the fix for [W2](W2-ranked-last-for-giving-up.md). The seat's own long wait seemed to have ended at the frame of the snapshot that it loaded. So it never voted to time out the dead seat, which might have given up.

## Fix
The race ran for as long as the frames that a snapshot skips, so that time comes off the longest wait (`finish/lookback.rs::handle_skipped`).

## Tests
The R28 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
None was seen.
