# L12. A paused copy had its waiting players called, marked as no-shows and barred

**State:** fixed. **Found by:** a tester.

## How it showed
A player waited at a copy that was paused for 20 s. Another copy matched its ticket. It never learned of the race, and was barred for a minute. So was one whose only copy was killed just after the call.

## Cause
The client waited 15 s for an answer, and `start_by` is 9 s after the call. And the league holds a call against a player whether or not it was ever handed out.

## Fix
A request for a race that has no answer after 5 s is made again beside the first, so that the call can be fetched from another copy in time.

And a copy notes each call that it hands out before `start_by`. Only a no-show with such a note is barred. The answer does not wait for the note, so a copy that dies errs on the player's side.

A tester then cut a waiting player's line, and it was barred for a call that went to its open request. So a call goes only to a request that comes after it is made, and an open one is answered 202 at once.
One who does not ask again has not seen the roster either, so a look at it still costs the bar. An answer that is lost within that one round trip, and every later time, still counts as given: only the player could say otherwise, and a dodger would.

## Under overload
At [full size](../full-size.md#what-broke-first) 37 players got their call 14 to 20 s after a rival, and found that they had been removed. That league's books were not kept, so this is from the code and a test.

| the call reaches its player after | rating | bar |
|---|---|---|
| under about 14 s | It is let into a race that began after 4 s, and is rated as it finishes | None |
| more, and the league gave it out after 9 s | None: a no-show has no place | None |
| more, though the league gave it out within 9 s | None | A minute |

`054b4d11` has the same three rules. The last takes 5 s on the way back, for that answer and for each that follows it. Version 7 has one more stop on that way, if a copy has passed the request on.
No call is given out after 20 s, and the latest of 8,204 came 19,994 ms after a rival's. So those were most likely late on the way in, and barred nobody.
To go by when a request was signed would not do, since a dodger can date it back.

## What failed
To give the first up after 5 s. A tester showed that with accounts that take 2.3 s every request then timed out, and the player missed the start.
To ask only once more: one 502 for that, and the player asked nothing for 10 s, and was barred. It now asks on.
To ask on after any refusal: a final one, such as `missed`, was then hidden for 10 s, until the first request timed out. A review found that.

## Tests
In `crates/league/tests/service/queue.rs`: `a_request_that_hangs_is_made_again_and_one_that_is_slow_is_not_given_up`, `a_refusal_is_not_hidden_by_a_request_that_hangs` and
`a_player_who_was_never_given_its_call_is_not_barred`. For the cut, `nobody_is_barred_for_a_call_that_was_made_after_its_last_request`. For overload, `a_player_whose_call_comes_too_late_is_neither_barred_nor_rated`.

## Cost
Each call takes one more request.
A league that takes over 2 s to answer, beyond the 3 s that it holds a request, is asked twice. There is one more row for each player and race, written in batches and kept for two hours.
A result that comes later than that bars nobody.
