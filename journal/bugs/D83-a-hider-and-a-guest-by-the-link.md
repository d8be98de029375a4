# D83. With a guest who hid and a guest by the link, the race could not spare its host

**State:** fixed in part: for one who hides. **Found by:** a tester.

## How it showed
Three guests hid, and four came by the link. The host left politely, and nobody had a result. With one who hid, that one was timed out instead, on a good line.

## Cause
One who hides has no WebRTC, and a guest by the link has nothing else. So only the open seats with a ticket joined the two groups, and that could be the host alone. A quorum takes every pair of seats to be able to have a link.

## Fix
The lobby lets in only one of the two kinds, and tells the other why (`room.rs::admit`). One who hides says so by a mark after its address, which older programs ignore.

## What is left
One who hides can now join by the link itself, through the TURN relays of the link's server, and then races anyone (`hidden_by_link` in `.ci/nat`). The refusal stays for one who hides behind iroh's relay.

The host, and the one who hides, must have this fix. A player who begins to hide only as it rejoins a race is let in, and is still reached through the others.

A guest by the ticket who can't reach the link's server has no way to a guest by the link either. That is so with the default options, if the host is at home and that guest is not.
The tester lost the result in 3 of 3 such races when the host left or died. The lobby does not know who can reach the server, so to refuse that mix takes a new word in it. That was not tried: it would end races that work today, and to reach the server does not show that there is a path.
A leaver could go on passing things on, but only for its 80 s, and a crash would still cut the rest apart.
Racing everyone over ICE [was weighed](../party.md): a host's own server has no relay, so that would lose the friends whom only iroh reaches. The test that fails is simulated, with no link between the two sides, so no transport can make it pass.

## Tests
`one_who_hides_and_one_who_comes_by_the_link_are_never_in_one_race` in `crates/lobby/src/room/tests.rs`, and `one_who_hides_is_not_let_in_beside_a_guest_by_the_link` in `.ci/strangers`.
`the_leave_of_the_only_go_between_costs_no_result` is expected to fail.

## Cost
The two can't race together, not even one who hides only because its disk says nothing ([D7](D7-rejoin-reveals-address.md)). An older guest can't read the new refusal, and ends with another error.

## What failed
A tester had a hider refused on the host's own data folder. Its note then hid the host's bots, which had no link to the guests, and the host's leave cost the result.
A bot now reads no note: it hides if its player does, and otherwise that player has given the address already. So that costs nothing.
The test is `the_bots_of_a_player_who_does_not_hide_heed_no_later_note` in `.ci/strangers`.
