# R24. A ruling froze every screen for three refreshes

**State:** fixed. **Found by:** a test.

## How it showed
When a restarted seat was admitted, the others froze for 51 to 58 ms in 9 of 12 races. The last release froze in none. The test that forbids it had passed by the luck of its seed.

## Cause
Everyone passes a ruling's votes on at the same moment, and they could queue for two frames on each line. That was harmless until [W4](W4-settled-frames-undone.md) made frames wait for the others' words, which stand in that queue.

## Fix
While its frames flow, a racing peer passes messages on only as far as they make no queue, or within their own share. Its own word still goes at once. The longest freeze is now 41 ms in 16 races, which is just inside the limit of 42.
The next change to the wire made that 46 ms on the test's seed. A peer's own votes still went to all seven at once, so they now go a quarter of a frame apart. Two of 16 races have a freeze, of 34 and 42 ms, where all 16 had one.

## What failed
To do that only toward the seat that is back: 7 of 12. Shorter queues for gossip, entries and snapshots left a freeze in 13 of 16.

## Tests
`a_snapshot_of_one_mebibyte_comes_within_the_uplinks_and_stalls_nobody` in `crates/lab/tests/faults/rejoining.rs`.

## Cost
A vote that is passed on over a busy line goes a beat or two later, and a peer's own up to 25 ms. So far peers record a suspension up to 50 ms later, and the report no longer named it beside
the freeze that led to it. It now goes by the frames too.
