# D1042. A launch that was paused for half a second got past the seat's lock

**State:** fixed. **Found by:** the gate's tests, run with pauses of 0.1 to 0.7 s.

## How it showed
Two tests of `crates/net/src/seat_lock/tests.rs` failed in 2 of 6 runs. A launch that should have waited for the seat's holder went on at once.

## Cause
A launch waits 500 ms for each word from the thread that looks at the lock, and then takes the disk for stuck. A pause of the whole process used that time up.
The tests also kept their locks on the disk, where real ones are in memory, so a slow disk would have done the same to them.

## Fix
It waits five times for 100 ms, and a pause uses up only one of those. The tests keep their locks where real ones are.

## Tests
`a_launch_that_is_paused_itself_still_hears_that_the_seat_is_taken`, which feigns the pause. With one real pause of 0.7 s, the lock's tests failed in 56 of 80 runs before, and in none of 80 now.

## Cost
None.
