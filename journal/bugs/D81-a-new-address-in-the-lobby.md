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

## What failed
A second tester cut the host's line for 6 s, and a guest quit meanwhile. The word of that was lost with the socket that the host now drops, so the guest stayed in the lobby and was ranked last, in 4 of 4 runs.
Hence those 4 s (`room.rs`), and `a_guest_who_left_while_the_host_had_no_introducer_is_seen_out`. If the host starts within them, the guest who quit still gets a seat, like one whose machine has just died.
