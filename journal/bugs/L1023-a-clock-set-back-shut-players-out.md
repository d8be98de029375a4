# L1023. A clock that was set back kept all who had lately raced out of the queue

**State:** fixed. **Found by:** a tester.

## How it showed
Four raced, and the league's clock was put back by an hour. They were then told 202 for as long as they asked, while newcomers raced, in 3 of 3.

## Cause
No request overrides a later one of its key, so that a paused copy enters nobody who has left. The time in the last request was taken to be in the past.

## Fix
A time that is over a minute ahead can't be in any request that the league would take now. It is forgotten when that key next asks.

## What is left
A step of under a minute keeps them waiting for that long. A key whose race has no result waits for that race's likely end by the old clock.

## Tests
`a_clock_that_is_set_back_keeps_nobody_out_of_the_queue` in `crates/league/tests/service/queue.rs`.

## Cost
One statement for each such key, once.
