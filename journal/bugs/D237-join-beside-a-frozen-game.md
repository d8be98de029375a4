# D237. `join` beside a frozen game was refused its seat

**State:** fixed. **Found by:** a tester.

## How it showed
It drew a new key, and said that the race had started without it. By reading, `join --league` refused too.

## Cause
The folder's lock has no heartbeat, and the seat's lock was never asked.

## Fix
A locked folder is used all the same if its seat's lock is held, and has been frozen for 3 s.

## Tests
`a_second_launch_has_the_seat_of_a_frozen_guest` in `.ci/strangers`, and `a_folder_that_another_process_has_opens_only_once_that_is_frozen_in_a_race` in `crates/ranked/src/folder/tests.rs`.

## Cost
Among players who share a folder and give no names, a latecomer can take a frozen seat as it can a dead one (D85).

## What failed
A tester woke the frozen launch of `join --league`. It queued again, took the next call and reached nobody, so its player was removed, in 3 of 4.
A launch that was passed over now ends instead of queueing. `a_holder_that_wakes_finds_that_it_was_passed_over` in `crates/net/src/seat_lock/tests.rs` tests the lock's part of that.
