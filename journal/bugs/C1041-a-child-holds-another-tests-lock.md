# C1041. A child of one test held the lock of another

**State:** fixed. **Found by:** a review.

## How it showed
`only_old_locks_that_nobody_holds_are_removed` failed in 14 of 600 runs beside `no_missing_or_stuck_disk_keeps_a_launch_out`.

## Cause
The second ran `mkfifo`. Until a child has started its program it has a copy of every open file, and so kept a lock that the first had just closed. The spool's tests close pipes in the same way.

## Fix
The unit tests of `net` and `online` make their pipes by the system call, and start no process. No demand has changed.

## Tests
Those two, side by side.

## Cost
None.
