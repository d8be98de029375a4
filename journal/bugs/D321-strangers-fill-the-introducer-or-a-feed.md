# D321. Strangers can fill the introducer, or starve a feed

**State:** open. **Found by:** a review.

## How it showed
- Strangers who share a seat's address, or its proxy, or who have very many addresses, can take every connection that the introducer allows. A seat that reloads then can't get back in, and is removed.
- A racer reads 16 of its feed's datagrams in a beat. In a simulated race, 5,000 a second for 17 s stalled its spectator for 34 s. The race does not notice.

## Cause
Both share out what is scarce before they know who is asking. The introducer hangs up at the door, and a key is shown only after that. A feed's datagrams all wait in one queue of the system's.

## What was tried
- **Reading 256 in a beat** ended that spectator's stall. But greedy spectators then cost a racer on a thin uplink 0.11% of stall on one seed, where `gluttons_get_only_the_idle_time_of_a_thin_uplink` allows none, and a greater flood would still do. It was undone.
  A socket for each spectator that has a place would give each a queue of its own.
- **Keeping a place for a room's seats** was not built. A caller must live long enough to show its key, so a flood of silent connections would still push it out.

## Tests
`a_seat_that_reloads_gets_back_in_though_strangers_have_filled_the_introducer` in `crates/webrtc/src/introducer/door/tests.rs` and `a_feed_withstands_the_flood_that_a_race_does` in `crates/watch/tests/watch/uplink.rs` are expected to fail.

## Cost
None.
