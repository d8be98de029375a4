# D333. The next race starts with a newcomer in a regular's place

**State:** fixed. **Found by:** a review.

## How it showed
By reading, and in a unit test.

## Cause
`Room::reopen` remembers how many people there were, and not who.

## Fix
It remembers their keys, and starts by itself only when all of those are in. In a full room the latest newcomer gives way to a regular.

## Tests
`the_next_race_does_not_start_with_a_newcomer_in_a_regulars_place` and `a_regular_gets_its_place_back_from_the_latest_newcomer` in `crates/lobby/src/room/tests.rs`.
`again` in `.ci/nat` relied on the head count, and its host now presses Enter.

## Cost
If a regular has gone for good, the host must start the race, even if a newcomer has come.
