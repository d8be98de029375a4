# D1082. Feeds that withhold only the result can cost a spectator the result

**State:** open. **Found by:** a tester.

## How it showed
Each spectator's link named an honest feed, and two that passed on all but the result. 3 of 20 exited with 1 and no result. One such feed is enough if the honest one is full for a moment. The last release does the same.
No spectator took a false result.

## Cause
A spectator gives each feed 5 s to bring news (`spectator/inbox.rs`), and an honest feed that nobody asks stays for 5 s after the result (`feeder.rs`).

## What was done
Nothing was built. A longer stay only takes more liars, and keeps every feed's process for longer. The fix left to try is to ask all feeds of the link at once when the last frame has been shown, since a feed that is asked stays for 30 s.

## Tests
`two_feeds_that_withhold_only_the_result_do_not_cost_it` in `crates/watch/tests/watch/lies.rs` is expected to fail.

## Cost
None.
