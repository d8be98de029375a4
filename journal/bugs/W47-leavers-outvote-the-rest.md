# W47. Liars who left together could remove an honest seat

<<<<<<< HEAD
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
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
**State:** fixed. **Found by:** an attack on the fix of [W46](W46-a-liar-keeps-an-absent-seat.md). It is older than that.

## How it showed
On the roll alone, three of seven left in one frame, and said in it that a suspended honest seat had `expired`. It was removed from the frame of its suspension, and so ranked below them. No whole race has shown it.

## Cause
A step removes leavers first. It then held the marks of all who had played that frame, theirs too, to the quorum of those who remained.

## Fix
Whoever played the frame counts as a member there (`protocol/roll.rs::time_windows`). To leave out the leavers' marks would be as safe, but could start a running window afresh.

## Tests
The model's liars may leave as they accuse, and its mutant `leavers_outvote_the_rest` is the old rule. `crates/protocol/src/protocol/roll/tests.rs` has it for 4 to 12 seats.

## Cost
None.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
