# D47. A host that was paused while bots took their seats lost all its guests

**State:** fixed in part. **Found by:** a tester.

## How it showed
After a pause of 7 s both guests were told that the race had started without them.

## Cause
A lost connection freed a guest's seat, and by then the lobby let no new person in.

## Fix
A person who is lost at that stage is let in again, and the start waits until 15 s after the host asked for it.

## Tests
`a_person_who_does_not_come_back_is_not_on_the_card` and `a_person_whose_connection_is_lost_while_bots_take_their_seats_is_let_in_again` in `crates/lobby/src/room/tests.rs`.
`a_host_that_is_paused_for_long_while_bots_take_their_seats_keeps_its_guests` there is expected to fail.

## Cost
If a guest dies or quits then, the race starts 5 s later than it did. A host that is paused there for over 13 s or so can still lose its guests.

## What failed
The first fix kept the seat. Two guests who had died in the lobby were then on the card, and the race could not start.
