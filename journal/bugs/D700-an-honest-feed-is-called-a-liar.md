# D700. A stranger had a spectator call an honest feed a liar

**State:** fixed. **Found by:** a tester.

## How it showed
A feed with no key sent every input, left out a ruling, and hung up. The spectator then shunned the racer's own feed, and had no result, in 5 of 6.

## Cause
It held the offered snapshot against all that it had decided by then. The honest feed's rulings had just let it decide beyond that snapshot.

## Fix
An offer is held against the frame that the visit asked with.

## Tests
`a_feed_that_hides_a_ruling_gets_no_honest_one_called_a_liar` in `crates/watch/tests/watch/lies.rs`.

## Cost
Such a spectator loads a snapshot that it could have done without.
