# D12. Small faults of the native libraries

**State:** fixed. **Found by:** a review.

## How it showed, and the cause

1. Dropping a player took 29 s with a stuck disk, though 20 s is promised: the wait for the disk came after the wait for the others.
2. C reported impossible `details`, and a panic of the thread that talks, as `IO` and not `BROKEN`: every error of a refresh had one code.
3. `check_determinism` passed a game whose `standings` or `details` depend on something outside its state: it did not look at them.
4. `sim` ran out of memory with an outage every nanosecond: it keeps each one.
5. The documents said that three quarters of a roster with no first lives can start. Three of four can't.

## Fix

1. A leaver whose race is over stays for the disk only until its 20 s are up.
2. Only an error of the system's is `IO`.
3. It compares both.
4. A scenario whose outages or spikes are under a millisecond apart is refused.
5. They give the numbers. With first lives, which are now the default, three of four do start.

## Tests

1. `a_leaver_with_a_stuck_disk_is_gone_within_twenty_seconds` in `crates/net/tests/limits.rs`.
2. `crates/c/tests/callbacks.c`.
3. `standings_and_details_are_compared_too` in `crates/sync/tests/determinism.rs`.
4. `outages_too_many_to_keep_are_refused` in `crates/lab/src/scenario/tests.rs`.

## Cost

A leaver whose disk is stuck may go with its record unsaved, and has been told so.
