# D43. A feed that restarted with its result saved never gave it to its spectators

**State:** fixed. **Found by:** a tester.

## How it showed
A racer with `--feed` was killed just after it had saved the result, and was back at once. Its spectator waited 30 s, and ended with none.

## Cause
A process that finds its result passed it on to the racers, and opened no feed.

## Fix
It opens its feed too, in `join`, in `peer` and in the page.

## Tests
`a_feed_that_restarts_with_the_result_gives_it_to_its_spectators` in `.ci/strangers`.
`a_peer_that_restarts_with_the_result_gives_it_to_a_spectator` in `crates/cli/tests/commands/watch.rs`. No test shows the page.

## Cost
Such a process stays 5 to 30 s longer, as any feed does after a race.
