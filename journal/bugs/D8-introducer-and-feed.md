# D8. A stranger fills the introducer, drowns a lobby, or aims a feed at others

**State:** fixed, but for a first datagram, which has no fix. **Found by:** a tester.

## How it showed

- 1,100 silent connections took all the introducer's sockets, and a seat that restarted was removed.
- One key with 60 sockets grew it from 8 to 176 MB.
- One socket's letters kept an invited guest out of a lobby, and two sent a seat 1,980 kbit/s.
- Three offers of a spectator's made a racer send 358 STUN checks to its own loopback. A feed that was always full had its spectators ask a third party without end.

## Cause

Limits were for each key, which is free, and in letters, which have any size. Addresses that a stranger named were all tried.

## Fix

- `introducer/door.rs` allows an address 256 connections. When sockets run out, the address with the most loses its idlest.
- `introducer/pigeonhole.rs` holds 80 kB for a socket, and sends 160 kbit/s from keys that its reader is linking with and 40 from all others. Both are fair queues, and the strangers of one address have one share.
- A key with no seat gets at most eight candidates tried, none on this machine, with a short `ice-ufrag`.
- A spectator gives up after 190 s ([D9](D9-spectator-and-guest-wait.md)).

## What is open

A third party can still be sent ICE checks, and a spectator's asks, within the limits above. No rule brings that to none and keeps the links.

Take an honest peer behind a router, which lets nothing in until the peer has sent to that address. Each end must therefore send first, to an address that it has only been told.
Now let a liar say the very same, with the address of a third party. Until something has been sent there, the two cases look alike to this end. So it sends in both, or in neither.

- Having the introducer vouch for an address moves the lie to the introducer, which the host runs. It would also refuse every address that the introducer can't see: of a LAN, of the other IP version, or behind a proxy.
- Having a spectator that feeds call the newcomer, and not the other way, lets the same feed aim that one. With no referrals at all, a racer has two spectators and no more.
- Sending only to a relay does end it, and is what `--relay-only` does.

These were reasoned through, and not built. Behind a proxy all clients have one address, so many keys still drown a lobby there unless the proxy limits them.

## Tests

`silent_connections_keep_nobody_from_the_introducer` in `.ci/strangers` fails on the last release. `introducer/tests.rs`, `introducer/door/tests.rs` and
`switchboard/tests.rs` have the rest. Expected to fail: `nobody_can_have_checks_sent_to_a_third_party` there, and `a_full_feed_aims_nobody_at_a_third_party` in `watch/tests/watch/waits.rs`.

## What failed

The first fair queue counted the sockets that an address had open. One that opened and closed 300 a second filled every tray with words that keys had gone, and kept
guests out. A tester found that. It now counts the keys of that address that have letters waiting.

## Cost

A racer reads about 26 spectators' asks a second through the introducer, where it read 50, so a crowd finds its places more slowly. After a burst, a game's letter of 16 kB takes 3 s.
A proxy on another machine gets only 256 connections.
