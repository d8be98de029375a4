# D54. A player who raced through the relay was removed after a cut of 7 s

**State:** fixed. **Found by:** a tester.

## How it showed
With `--relay-only`, or with no direct path, cuts of 7 to 9.5 s removed the player in 8 races of 8. So did a relay that was down for 7 to 9 s.

## Cause
The way to a relay is TCP, which resent after about 6.4 s and then only after 13. iroh also waits ever longer to dial a relay that has refused it, and can't be told to do otherwise.

## Fix
A node reaches its relays through a proxy of its own on loopback, which takes a password (`crates/iroh/src/tunnel.rs`). That dials four times a second. When its writes go unanswered it tries a second
connection, and if that shows that the line was down, or the address has changed, it hangs up the first. iroh then connects anew, and the seats are dialled again at once.

## Tests
`outage` in `.ci/nat`. By hand, ten cuts of 3.6 to 9.7 s each had the player back in the race within 2.8 s. Only a relay of our own was tried, and no public one.

## Cost
A hop over loopback for each relayed datagram, one listening port there, and a bare connection to the relay every 1.5 s at most while nobody answers.

## What failed
`Endpoint::network_change` does nothing unless an interface has changed, by iroh's source. Counting only the writes of the last 1.5 s missed most outages, as QUIC soon sends less than that.
