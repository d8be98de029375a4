# D54. A player who raced through the relay was removed after a cut of 7 s

**State:** fixed, but for a long cut far from the relay. **Found by:** a tester.

## How it showed
With `--relay-only`, or with no direct path, cuts of 7 to 9.5 s removed the player in 8 races of 8. So did a relay that was down for 7 to 9 s.

## Cause
The way to a relay is TCP, which resent after about 6.4 s and then only after 13. iroh also waits ever longer to dial a relay that has refused it, and can't be told to do otherwise.

## Fix
A node reaches its relays through a proxy of its own on loopback, which takes a password (`crates/iroh/src/tunnel.rs`). That dials four times a second. When its writes go unanswered it tries a second
connection, and if that shows that the line was down, or the address has changed, it hangs up the first. iroh then connects anew, and the seats are dialled again at once.

A tester then broke that fix in three ways, which are mended:
- The proxy waited for the lookups of both families, so a resolver that never answers AAAA cost each connection 3 s. Such a player couldn't host, and was removed after a crash of 8 s. It now dials addresses as they come.
- Any local user could fill it with silent connections, until the player had no files left. It now keeps 64 that have shown no password, and closes the oldest.
- After a cut of 0.3 to 2 s in which the router forgot the connection, the second got through at once, so the dead first was kept. On Linux, the system now ends a connection whose bytes go unacknowledged for 4 s.

On other systems, a [detour](../detours.md) goes round the forgotten connection.

## Still open
With a relay 150 ms away each way, a cut of 9.5 s can remove the player. A detour needs no QUIC handshake, but TCP, the relay's login and the first datagram still take longer than what is left of the window.
`a_player_far_from_its_relay_outlasts_an_outage` in `.ci/strangers` is expected to fail. It once passed under load, since a slow strike opened the window late. So it also demands that the seat is heard within 0.7 s.

No change to the proxy's dialling can pass the first test. It allows 0.7 s at a round trip of 0.3 s, and a new connection needs one each for TCP, the upgrade and the login before any datagram: 0.9 s even with no TLS.
The old connection would have to resend sooner, and the relay's end of it too. The second needs `TCP_MAXRT` on Windows and `TCP_RXT_CONNDROPTIME` on macOS, and no test here runs on either system's TCP.
A race over [ICE](../ice.md) reaches its relays by UDP, and has no connection to make anew.

## Tests
`outage` and `forgotten` in `.ci/nat`, and `a_lookup_that_is_never_answered_delays_no_dial` and `strangers_push_out_only_each_other` in `tunnel.rs`.
`a_player_whose_router_forgets_its_relay_comes_back_on_any_system` in `.ci/strangers` takes Linux's timeout away. It used to demand that the old connection is closed within 9 s, and now that the seat races again by then.
The tester's cases were run again: with no AAAA the host opens in 0.6 s, a flooded player holds 80 files and comes back, and a forgotten one is back within 7 s.
By hand, ten cuts of 3.6 to 9.7 s each had the player back in the race within 2.8 s. Only a relay of our own was tried, and no public one.

## Cost
A hop over loopback for each relayed datagram, one listening port there, and a bare connection to the relay every 1.5 s at most while nobody answers. On Linux, a line that holds packets for over 4 s costs a new connection.

## What failed
`Endpoint::network_change` does nothing unless an interface has changed, by iroh's source. Counting only the writes of the last 1.5 s missed most outages, as QUIC soon sends less than that.
