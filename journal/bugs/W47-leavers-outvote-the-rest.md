# W47. Liars who leave together can remove an honest seat

**State:** open. **Found by:** a review.

## How it showed
On the roll alone, three of seven leave in one frame, and say in it that a suspended seat has expired. It is removed, and ranked below them. No whole race has shown it.

## Cause
A step removes leavers first, and then holds their marks to the quorum of those who remain.

## What was done
[The unreleased work](../unreleased.md) counts whoever played the frame as a member there. That changes the roll, so it waits for version 6.

## Tests
`liars_who_leave_remove_nobody_with_their_last_marks` in `crates/protocol/src/protocol/roll/tests.rs` is expected to fail.

## Cost
None.
