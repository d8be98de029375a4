# L10. With a full, read-only or slow disk, `join --league` neither rejoined nor handed in

**State:** fixed. **Found by:** a tester.

## How it showed
With all its files on a disk that had filled up, a player who crashed could not start again, and was rated last. Nor was a saved result handed in. And after one read that took over a second,
a saved record was never sent by that process, with no warning.

## Cause
The league's key was pinned anew at each start, and the lock's file was opened for writing. A read that timed out was taken for "no such file".

## Fix
The pin is written only if it differs, and a failure is a warning. A lock's file that is there is opened for reading, since on a frozen disk to open it for writing waits for good.
The disk has 30 s for the key and the pin, and then `join` ends with an error. `Paper::read` gives `None` only if there is no file, and a read that times out is tried again.

## Tests
`players_full_disk` in `tools/league/cases.py`, and `a_paper_that_cannot_be_read_is_not_taken_for_none` in `crates/league/tests/service/keeping.rs`.
`a_lock_that_is_there_is_not_written_to` in `crates/net/src/folder_lock.rs` stands for the frozen disk. That, the read-only disk and the slow read were only run by hand.

## Cost
None known.
