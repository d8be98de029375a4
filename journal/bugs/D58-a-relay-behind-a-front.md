# D58. Seats were removed when their relay was down for 8 s behind a port forwarder

**State:** fixed in part: for a front that hangs up, and not for one that answers in the relay's place, or holds the call. **Found by:** a tester.

## How it showed
[D54](D54-a-cut-behind-the-relay.md) again, in 4 races of 4, with a forwarder that takes each call and closes it while the relay is down.

## Cause
The proxy took a call that was accepted for a relay that was up. iroh then saw its handshake fail, and waited ever longer to dial again.

## Fix
Until the first byte of an answer has come, the proxy keeps what iroh has said, and dials and says it again four times a second (`crates/iroh/src/tunnel.rs::first_answer`).

## Still open
A front that ends TLS itself, and says 502, has answered. The proxy can't read that, and iroh backs off as before. No fix was tried.

A second tester had a forwarder take the call and hold it. The proxy then waits 10 s for that one. With the relay down for 7.5 s, seats were removed in 6 races of 6 at 60 to 75 ms, and in none of 9 when nearer.
That takes several calls at once, which was not tried. Its test is beside the other, and is expected to fail too.

## Tests
`a_relay_that_is_down_behind_a_forwarder_is_dialled_at_a_steady_pace` in `.ci/strangers`. `a_relay_that_is_down_behind_a_front_that_answers_is_dialled_at_a_steady_pace` is expected to fail.
The tester's case was run again with the relay down for 7.5 to 8.5 s. In four races every seat was kept, and the player was back within 2 s.

## Cost
Four calls a second to such a front, for each connection that iroh wants.
