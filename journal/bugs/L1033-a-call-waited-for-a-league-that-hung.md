# L1033. A call that the disk had refused was not saved while the league hung

**State:** fixed. **Found by:** a tester. It is what [L1022](L1022-a-refused-call-was-never-saved.md) left.

## How it showed
The disks were full at the call, and had room 2 s later. The league hung at the finish, and the players quit with their result saved and no call. After a restore, the league had no such race for good, in 3 of 3.

## Cause
The call was saved again only once the league had answered, or the request had timed out.

## Fix
It is also saved on a thread of its own as the paper is sent.

## What failed
A second tester gave the players an earlier receipt. `join` was then waiting for its check of that, and never came to send the paper, in 3 of 3. So `join` also saves the call as the race ends.

## Tests
`a_call_that_the_disk_refused_is_saved_though_the_league_hangs` in `crates/league/tests/service/handing_in.rs`, and `a_call_that_the_disk_has_refused_is_saved_as_its_race_ends` in `crates/ranked/src/folder/tests.rs`.

## Cost
A short-lived thread for each such paper. A stuck disk holds `join` for 4 s more after such a race.
