# D81. A guest by the link whose address changed in the lobby was ranked last

**State:** fixed. **Found by:** a tester.

## How it showed
A guest moved to another address, and the host started a few seconds later. The guest was on the card, never got it, and was ranked last. If the host moved, every guest by the link was thrown out.

## Cause
Since [D48](D48-a-new-address.md) an endpoint tests its socket to the introducer while it lacks a link. A lobby wants no links, so a dead socket was noticed only after 45 s.

## Fix
An endpoint that wants no link tests it too (`switchboard.rs`). It waits 4 s for the answer, and not 2, since a host drops a guest whose socket closes.

## Tests
`an_endpoint_in_a_lobby_notices_a_mute_introducer_too` in `crates/webrtc/src/switchboard/tests.rs`.

## Cost
A host, a feed or a follower that hears nothing sends one short letter a second. One that moves is deaf for 5 s.
After the host has been without the introducer, a guest by the link who says no hello for 4 s is out until its next. For a long-hidden tab that can be a minute.
After 10 s with no introducer every guest by the link is out until its next hello, and misses a race that starts before that.

## What failed
A second tester cut the host's line for 6 s, and a guest quit meanwhile. The word of that was lost with the socket that the host now drops, so the guest stayed in the lobby and was ranked last, in 4 of 4 runs.
Hence those 4 s (`room.rs`), and `a_guest_who_left_while_the_host_had_no_introducer_is_seen_out`.

A tester found two holes in that roll call. It waited for the introducer to be back, so guests who had given up on it kept their seats, and were ranked last or kept the race from starting. Now they are seen out after 10 s without it. And it took a loss to last until the host next looked, but a browser dials again at once. Now the endpoint counts its losses (`Endpoint::introduction`).
The tests are `a_guest_is_seen_out_while_the_introducer_stays_away_and_can_come_back`, `the_roll_is_called_though_the_introducer_was_lost_and_found_between_two_looks` and `a_loss_of_the_introducer_shows_after_it_is_found_again`.

Last, a start within those 4 or 10 s gave a seat to a guest who had quit. The card now waits until each guest has answered or is seen out: `a_guest_who_has_not_answered_the_roll_call_is_dealt_no_seat`.
