# D235. A relayed player is removed after its Wi-Fi drops, if the relay has a name

**State:** fixed. **Found by:** a tester.

## How it showed
A player raced through a relay that had a host name, and its interface was down for 8 s. It was removed in 3 runs of 4. With the relay given by its address it always came back.

## Cause
We took a failed lookup to mean that the relay has no address. iroh hangs up by itself when an interface goes, each new connection looked the name up afresh, and that failed at once. The proxy hung up, and iroh backed off past the rejoin window.

## Fix
The proxy remembers what the last good lookup found, and dials that if a new one has found nothing in a quarter of a second (`crates/iroh/src/tunnel.rs`).

## Tests
`a_relay_is_dialled_where_it_last_was_while_its_name_cannot_be_looked_up` in `tunnel/tests.rs`.

## Cost
If a relay has moved and the lookup is slow, its old address is dialled once more.

## What failed
The first fix dialled first wherever the relay had last answered. A tester moved a relay, and left a front at the old address that said 502: that was dialled for ever. `a_relay_that_has_moved_is_found_though_its_old_address_still_answers` shows it.
