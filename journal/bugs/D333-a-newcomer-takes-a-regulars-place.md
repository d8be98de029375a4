# D333. The next race starts with a newcomer in a regular's place

**State:** open. **Found by:** a review.

## How it showed
By reading, and in a unit test.

## Cause
`Room::reopen` remembers how many people there were, and not who.

## What was done
No fix was tried. It could wait for the same keys.

## Tests
`the_next_race_does_not_start_with_a_newcomer_in_a_regulars_place` in `crates/lobby/src/room/tests.rs` is expected to fail.

## Cost
None.
