# W47. Liars who left together could remove an honest seat

**State:** fixed. **Found by:** a review.

## How it showed
On the roll alone, three of seven left in one frame, and said in it that a suspended seat had expired. It was removed, and ranked below them. No whole race has shown it.

## Cause
A step removed leavers first, and then held their marks to the quorum of those who remained.

## Fix
Whoever played the frame counts as a member when windows are timed (`protocol/roll.rs::time_windows`). The other parts of a step read no leaver's mark against anyone. Replays of version 5 keep the old count.

## Tests
`liars_who_leave_remove_nobody_with_their_last_marks` and `a_replay_of_version_5_times_windows_as_that_did` in `crates/protocol/src/protocol/roll/tests.rs`, and the model's mutant `leavers_outvote_the_rest`.

## Cost
[Version 6](../version-6.md).
