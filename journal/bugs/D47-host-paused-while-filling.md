# D47. A host that was paused while bots took their seats lost all its guests

**State:** fixed. **Found by:** a tester.

## How it showed
After a pause of 7 s both guests were told that the race had started without them.

## Cause
A lost connection freed a guest's seat, and by then the lobby let no new person in.

## Fix
A person who is lost at that stage is let in again, and the start waits until 15 s after the host asked for it.
That wait ran on while the host was paused, so one of over 13 s still lost the guests. A host that has not run for 3 s now waits afresh.

A bot gives up after 30 s, which a pause and the fresh wait can outlast. A host that was left alone then exited with "a roster needs 2 to 8 keys". It now gathers again, and starts new bots. One who still has a guest races without them.

## Tests
`a_person_who_does_not_come_back_is_not_on_the_card` and `a_person_whose_connection_is_lost_while_bots_take_their_seats_is_let_in_again` in `crates/lobby/src/room/tests.rs`.
`a_host_that_is_paused_for_long_while_bots_take_their_seats_keeps_its_guests` there is the long pause, and `a_host_that_is_left_alone_deals_no_card` the lone host.

## Cost
If a guest dies or quits then, the race starts 5 s later than it did. After a pause it starts up to 15 s later, if a bot or a guest has given up.
A guest gives up on a host that stays away, [as in any lobby](D27-a-guest-gives-up-early.md).

## What failed
The first fix kept the seat. Two guests who had died in the lobby were then on the card, and the race could not start.
