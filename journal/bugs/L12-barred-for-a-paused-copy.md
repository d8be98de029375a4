# L12. A paused copy had its waiting players called, marked as no-shows and barred

**State:** fixed in part. **Found by:** a tester.

## How it showed
A player waited at a copy that was paused for 20 s. Another copy matched its ticket. It never learned of the race, and was barred for a minute.

## Cause
The client waited 15 s for an answer, and `start_by` is 9 s after the call. And the league holds a call against a player whether or not it was ever handed out.

## Fix
A request for a race that has no answer after 5 s is made again beside the first, so that the call can be fetched from another copy in time.

## What failed
To give the first up after 5 s. A tester showed that with accounts that take 2.3 s every request then timed out, and the player missed the start.
To ask only once more: one 502 for that, and the player asked nothing for 10 s, and was barred. It now asks on.

## Still open
A player who can reach no other copy is still barred. The league would have to note each call that it hands out, which is one more write for each player. That was not tried.

## Tests
`a_request_that_hangs_is_made_again_and_one_that_is_slow_is_not_given_up` in `crates/league/tests/service/queue.rs`. `a_player_who_was_never_given_its_call_is_not_barred` in `known_issues.rs` is expected to fail.

## Cost
A league that takes over 2 s to answer, beyond the 3 s that it holds a request, is asked twice.
