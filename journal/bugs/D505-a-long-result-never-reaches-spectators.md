# D505. A long result never reaches a spectator's spectators

**State:** fixed. **Found by:** a tester.

## How it showed
About 120 rulings made a result of 111 kB. In 1 race of 3, all four spectators of one feed left it every 5 s, and exited 1.

## Cause
Rulings and the result earn a feed no time, and each new visit begins with the whole log.

## Fix
The result is sent without its log, which the spectator has checked already. So none is too long for an item either. Each of the rulings that a stream begins with earns its feed 0.1 s, once and in order.

## Tests
`a_long_result_reaches_a_spectators_spectators` in `crates/watch/tests/watch/results.rs`.

## Cost
It changes the feed, in version 6. A feed that drips the log can keep a spectator for 0.1 s more for each ruling.
