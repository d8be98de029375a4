# D235. A relayed player is removed after its Wi-Fi drops, if the relay has a name

**State:** fixed. **Found by:** a tester.

## How it showed
A player raced through a relay that had a host name, and its interface was down for 8 s. It was removed in 3 runs of 4. With the relay given by its address it always came back.

## Cause
We took a failed lookup to mean that the relay has no address. iroh hangs up by itself when an interface goes, each new connection looked the name up afresh, and that failed at once. The proxy hung up, and iroh backed off past the rejoin window.

## Fix
The proxy remembers the addresses that a relay had when it last answered, and dials those as well as any that a lookup gives (`crates/iroh/src/tunnel.rs`).

## Tests
`a_relay_is_dialled_where_it_last_was_while_its_name_cannot_be_looked_up` in `tunnel/tests.rs`.

## Cost
If a relay has moved, up to four old addresses are tried first, a quarter of a second apart.
