# D58. Seats were removed when their relay was down for 8 s behind a port forwarder

**State:** fixed in a race. A lobby still backs off behind a front that answers in the relay's place. **Found by:** a tester.

## How it showed
[D54](D54-a-cut-behind-the-relay.md) again, in 4 races of 4, with a forwarder that takes each call and closes it while the relay is down.

## Cause
The proxy took a call that was accepted for a relay that was up. iroh then saw its handshake fail, and waited ever longer to dial again.

## Fix
Until the first byte of an answer has come, the proxy keeps what iroh has said, and dials and says it again four times a second (`crates/iroh/src/tunnel.rs::first_answer`).

A second tester had a forwarder take the call and hold it. The proxy then waited 10 s for that one. With the relay down for 7.5 s, seats were removed in 6 races of 6 at 60 to 75 ms, and in none of 9 when nearer.
After a second with no answer it now makes more calls beside the first, at the same pace, and takes whichever answers. To hang up on the first would never let a far or slow relay answer.

A front that answers is gone round by a [detour](../detours.md), which dials four times a second whatever it is told. `a_seat_outlasts_an_outage_behind_a_front_that_answers` in `.ci/strangers` shows that.

## Still open
A lobby has no detours. A front that ends TLS itself, and says 502, has answered. The proxy can't read that, and iroh backs off as before, by a rule that has no setting. None of these was built:

| option | why not |
|---|---|
| Look for a 502 in the first bytes | The test's front speaks plain HTTP, so it would pass, and no real front would be helped. |
| End TLS in the proxy | iroh would have to be given an `http:` address, which is also how a ticket names its relay. The check of certificates would be ours. |
| Ask the relay by HTTPS before each dial | It adds three round trips to a way back that is [too long already](D54-a-cut-behind-the-relay.md#still-open). |

## Tests
`a_relay_that_is_down_behind_a_forwarder_is_dialled_at_a_steady_pace` and `a_relay_that_is_down_behind_a_front_that_holds_the_call_is_dialled_at_a_steady_pace` in `.ci/strangers`, and
`a_call_that_is_held_is_kept_beside_new_ones_and_any_may_answer` in `tunnel.rs`. `a_relay_that_is_down_behind_a_front_that_answers_is_dialled_at_a_steady_pace` is expected to fail.
The first tester's case was run again with the relay down for 7.5 to 8.5 s. In four races every seat was kept, and the player was back within 2 s. The second's whole races were not run again.

## Cost
Four calls a second to such a front, for each connection that iroh wants. One that holds them has up to 37 open, for 10 s.
