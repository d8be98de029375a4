# L1031. After the clock was set back, whoever was in the queue had waited since 1970

**State:** fixed. **Found by:** a tester. It came of the fix of [L1023](L1023-a-clock-set-back-shut-players-out.md).

## How it showed
With `--patience 300`, four were called at once after a step of two minutes, and one address had three of the seats.

## Cause
A time from the future was set to 0. In a called ticket that column is the time of a request, but in a waiting one it is when the wait began.

## Fix
A waiting ticket's wait begins anew.

## Tests
`a_clock_that_is_set_back_uses_up_nobodys_patience` in `crates/league/tests/service/queue.rs`.

## Cost
None.
