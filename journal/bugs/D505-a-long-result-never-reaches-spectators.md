# D505. A long result never reaches a spectator's spectators

**State:** open. **Found by:** a tester.

## How it showed
About 120 rulings made a result of 111 kB. In 1 race of 3, all four spectators of one feed left it every 5 s, and exited 1.

## Cause
Rulings and the result earn a feed no time, and each new visit begins with the whole log.

## What was done
No fix was tried.

## Tests
`a_long_result_reaches_a_spectators_spectators` in `crates/watch/tests/watch/known_issues.rs` is expected to fail.

## Cost
None.
