# D308. A seat that forges source addresses aims its rivals' uplinks at anyone

**State:** open. **Found by:** a review.

## How it showed
By reading. On plain UDP a seat is answered wherever its newest authentic datagram seems to come from. A cheater whose provider lets it forge that has seven rivals send their share of the race, and whatever it asks for, to a third party.

## Cause
A datagram's tag proves who made it, and not where it was sent from. `Udp::follow` in `crates/net/src/udp.rs` takes it for both.

## What was done
No fix was built. The cure is QUIC's: send a token to the new address, and move only once it comes back. That is a new message, and so a new version of the protocol.
To refuse the addresses of other seats needs none, but protects nobody else, and another port of the same rival does as well. To follow nobody would remove every player whose address changes.
A game that knows its players' addresses can use `Route::Pinned`.

## Tests
`a_seat_is_not_followed_to_an_address_that_has_never_answered` in `crates/net/tests/udp.rs` is expected to fail.

## Cost
None.
