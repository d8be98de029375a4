# L1033. A call that the disk had refused was not saved while the league hung

**State:** fixed. **Found by:** a tester. It is what [L1022](L1022-a-refused-call-was-never-saved.md) left.

## How it showed
The disks were full at the call, and had room 2 s later. The league hung at the finish, and the players quit with their result saved and no call. After a restore, the league had no such race for good, in 3 of 3.

## Cause
The call was saved again only once the league had answered, or the request had timed out.

## Fix
It is also saved on a thread of its own as the paper is sent.

## Tests
`a_call_that_the_disk_refused_is_saved_though_the_league_hangs` in `crates/league/tests/service/handing_in.rs`.

## Cost
A short-lived thread for each such paper.
