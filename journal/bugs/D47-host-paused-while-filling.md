# D47. A host that was paused while bots took their seats lost all its guests

**State:** fixed. **Found by:** a tester.

## How it showed
After a pause of 7 s both guests were told that the race had started without them.

## Cause
A lost connection freed a guest's seat, and by then the lobby let no new person in.

## Fix
From the moment that the host starts, a person keeps their seat, as they already did once there was a card.

## Tests
`a_person_whose_connection_is_lost_while_bots_take_their_seats_is_let_in_again` in `crates/lobby/src/room/tests.rs`.

## Cost
A guest who quits in that moment, 10 s at most, is on the roster and is ranked last. If too many do, the race can't start.
