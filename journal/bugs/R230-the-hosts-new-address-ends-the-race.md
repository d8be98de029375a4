# R230. The host's new address ends the race for everyone

**State:** fixed. **Found by:** a tester.

## How it showed
A host with the link's server on its own machine got a new address. With no relay it lost even its own bots. With a relay and four guests by the link it was four against four. Nobody had a result, in 5 runs of 5.

## Cause
We took a card's addresses to stay good for the seats of one machine, and the introducer's for all. A WebRTC link was only ever mended through the introducer, which had moved with the host.

## Fix
- A seat that had one of this node's own addresses is also dialled on loopback (`crates/iroh/src/mesh.rs`).
- A native WebRTC endpoint looks for new addresses twice a second, and gives them to the connections that it has. If the path in use stays silent while another answers, its addresses are given up, so ICE moves within seconds and not after 75
  (once `path.rs`, and [now](../join/transports.md) `crates/webrtc/src/native/paths.rs`). That takes no introducer.

The link still names the old address. So a guest by the link who reloads or restarts after the move can't come back, as with any introducer that is gone. No browser was tried as the guest.

## Tests
`host_moved` in `.ci/nat`, which has both parts, and those of `native/paths/tests.rs`.

## Cost
A list of the machine's addresses twice a second.

## What failed
The first rule gave a path up when an address that had never been heard turned up on a silent link. One that answered before the silence was a second old was missed for good.
The second gave an address up for good, and a tester brought it back. `a_link_follows_either_end_to_each_new_address_and_back` in `connection/tests.rs` shows that.
It also watched the path by which data came, and so went on sending to an address that the other end had left.
