# D308. A seat that forged source addresses aimed its rivals' uplinks at anyone

**State:** fixed. **Found by:** a review.

## How it showed
By reading. On plain UDP a seat was answered wherever its newest authentic datagram seemed to come from. A cheater whose provider lets it forge that had seven rivals send their share of the race, and whatever it asked for, to a third party.

## Cause
A datagram's tag proves who made it, and not where it was sent from. `Udp::follow` took it for both. An address that other seats vouched for was believed likewise, and a lone witness can be a liar.

## Fix
QUIC's: a random token goes to the new address, and nothing else does until it has come back (`crates/net/src/udp/probe.rs`). That holds for both kinds of address.
A probe names the race and the seat, and only that seat answers. So `Transport` has a new method, `introduce`, which tells it the race.

## What failed
On paper, a plain echo: a rival's own program would return the token, and rivals are the likeliest victims. To answer only known addresses would stop a peer from being followed whose replies come from another address than it is written to, as with IPv6's temporary ones.

At first only the last token was kept. A tester had a far seat come back from four ports at once, and it took up to 13 s to race again. The last 64 are kept now (`udp/probe/tests.rs`).

## Tests
`a_seat_is_not_followed_to_an_address_that_has_never_answered` and `no_other_seat_and_no_peer_of_another_race_answers_for_a_seat` in `crates/net/tests/udp.rs`.

## Cost
A seat on a new address is answered one round trip later. It is heard as soon as before, so its window is the same. `sim` leaves that round trip out. A cheater can still have each rival send 10 kbit/s of probes.
