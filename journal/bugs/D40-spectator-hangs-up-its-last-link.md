# D40. A spectator hung up a link that it could not make again

**State:** fixed. **Found by:** a tester.

## How it showed
In the browser test `mixed`, on an overloaded machine. Just after the server was killed, the spectator left its feed as too quiet or too slow.
It was never fed again, and ended with no result, though that feed raced on to the end.

## Cause
A spectator closed the link to each feed that it left, and a feed that to each spectator that it had not fed for 2 s.
Both took it that a link can be made again. That takes the introducer.

## Fix
While the introducer is gone, neither end closes a link. No new one can be made meanwhile, so they can't pile up.
A spectator whose only linked feed dies then still has nobody to turn to.

## Tests
`a_spectator_can_go_back_to_a_feed_that_it_left_after_the_introducer_had_died` in `crates/watch/src/webrtc/tests.rs`.
By hand, `mixed` with its spectator frozen for 3 s after the server's death failed without the fix, and passed with it.

## Cost
An idle link's keep-alives, for as long as the introducer is gone.
