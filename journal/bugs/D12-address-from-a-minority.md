# D12. Two of five could aim a peer at any address

**State:** fixed. **Found by:** a review.

## How it showed
By reading: two of five, or three of seven, could have a copy of an unheard seat's datagrams sent anywhere.

## Cause
`poll_address` took the liars to be the members less the quorum.

## Fix
It takes them to be a minority.

## Tests
`three_of_seven_cannot_aim_this_peer_at_an_address` in `crates/sync/src/network/tests/found.rs`.

## Cost
Among five or seven, one more seat must know a new address.
