# L23. A long result got no receipt over a thin uplink

**State:** fixed, down to 64 kbit/s, while the league has a place for a slow sender. **Found by:** a tester, as part of [L7](L7-papers-refused-or-dropped.md).

## How it showed
Liars had made a result 1 MB long. Under 0.9 Mbit/s it got no receipt, and `join` sent it again and again.

## Cause
Three limits took every body to be short. The league waited 10 s for it, the client 15 s for the answer, and the request had to be under 30 s old when its last byte came.

## Fix
- A body gets 1 s more for each 8 kB that has come (`http/bodies.rs`), so a sender that trickles gains nothing. The client waits by the same rule.
- Only four bodies from an address, and 128 in all, may take over 10 s at once. Any other is refused as `slow`, as all were before, and is tried again.
- Such a request is checked for its age, and its nonce is spent, after those 10 s. So it is still good once, for 30 s. At its end the nonce of an earlier use could have been swept.

## What is left
Whoever keeps those places full, which takes 32 addresses or yours, keeps thin uplinks out for that long. Some bound there must be, and without accounts nothing tells such a sender from a player.

## Tests
In `crates/league/tests/service/slow.rs`: `a_long_paper_gets_through_a_thin_uplink` hands in 1 MB at 256 kbit/s, and fails if any one of the three limits is put back.
`slow_senders_are_few_keep_up_and_are_heard_once_and_only_if_fresh` has the bounds, as has `crates/league/src/http/bodies/tests.rs`.

## Cost
With the default `--seconds`, slow bodies can hold 280 MB of a copy, each for under five minutes. A client waits 140 s for a league that hangs on a paper of 1 MB, and its other papers wait behind that.
A proxy must pass a body on as it comes (`proxy_request_buffering off`), or one that takes over 30 s is stale. A body that breaks off is refused as `malformed`, and not as `too_large`.
