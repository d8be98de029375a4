# D42. A spectator hung up its last link while the introducer was silent

**State:** fixed. **Found by:** a tester.

## How it showed
[D40](D40-spectator-hangs-up-its-last-link.md) again, with a server that was paused or cut off, and not killed. A spectator was then paused for 3 s, and was never fed again.

## Cause
D40's fix took it that a peer knows when the introducer has gone. A socket can stay quiet for 45 s.

## Fix
Each end leaves its last two idle links open, and only stops dialling them. Such a link was at first closed once it had been silent for 10 s, as a stranger's is, so a pause of 14 s still lost the feed.
It is now kept until it breaks, as a racer's is ([D23](D23-a-link-is-given-up-before-the-race.md)).

## Tests
`a_spectator_can_go_back_to_a_feed_that_it_left_before_the_introducer_died` in `crates/watch/src/webrtc/tests.rs`.
The longer pause is `a_released_link_outlasts_a_long_pause_of_its_other_end_but_not_a_break` in `crates/webrtc/src/switchboard/tests.rs`, and
`a_spectator_that_is_paused_while_the_introducer_is_silent_is_fed_again` in `.ci/strangers`.

## Cost
The keep-alives of two more links at most, each 2.5 small datagrams a second. To a spectator that has vanished they go for 75 s, where it was 10.
