# L1031. After the clock was set back, whoever was in the queue had waited since 1970

**State:** fixed, unless the clock then steps forward again. **Found by:** a tester. It came of the fix of [L1023](L1023-a-clock-set-back-shut-players-out.md).

## How it showed
With `--patience 300`, four were called at once after a step of two minutes, and one address had three of the seats.

## Cause
A time from the future was set to 0. In a called ticket that column is the time of a request, but in a waiting one it is when the wait began.

## Fix
A waiting ticket's wait begins anew.

## What is left
A second tester had the clock an hour behind for 8 s. The wait began anew by that clock, and the step forward then counted as an hour waited, in 2 of 4. No fix was tried, and it has no test.

## Tests
`a_clock_that_is_set_back_uses_up_nobodys_patience` in `crates/league/src/leases/room/tests.rs`.

## Cost
None.
