# D83. With a guest who hid and a guest by the link, the race could not spare its host

**State:** fixed. **Found by:** a tester.

## How it showed
Three guests hid, and four came by the link. The host left politely, and nobody had a result. With one who hid, that one was timed out instead, on a good line.

## Cause
One who hides has no WebRTC, and a guest by the link has nothing else. So only the open seats with a ticket joined the two groups, and that could be the host alone. A quorum takes every pair of seats to be able to have a link.

## Fix
The lobby lets in only one of the two kinds, and tells the other why (`room.rs::admit`). One who hides says so by a mark after its address, which older programs ignore.

## What is left
The host, and the one who hides, must have this fix. A player who begins to hide only as it rejoins a race is let in, and is still reached through the others.

## Tests
`one_who_hides_and_one_who_comes_by_the_link_are_never_in_one_race` in `crates/lobby/src/room/tests.rs`, and `one_who_hides_is_not_let_in_beside_a_guest_by_the_link` in `.ci/strangers`.

## Cost
The two can't race together, not even one who hides only because its disk says nothing ([D7](D7-rejoin-reveals-address.md)). An older guest can't read the new refusal, and ends with another error.
