//! Has iroh punch again while a link is relayed. By itself it does so once a minute, and it has no call that asks for it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use iroh::{Endpoint, RelayMap};
use skidline_sync::Seats;
use tokio::time::sleep;

use crate::{Links, Path};

/// Long enough for seven probes, and an answer from across the world.
const PUNCH: Duration = Duration::from_secs(3);
/// iroh punches whenever it has a new address, so it is given these in turn. A probe of loopback's discard port goes nowhere.
pub const DECOYS: [([u8; 4], u16); 2] = [([127, 0, 0, 1], 9), ([127, 0, 0, 2], 9)];

/// `open` are the seats that don't hide their addresses.
pub async fn again(links: Arc<Links>, open: Seats, endpoint: Endpoint, relays: RelayMap) {
    let [mut old, mut new] = DECOYS.map(SocketAddr::from);
    loop {
        sleep(PUNCH).await;
        if open.iter().any(|seat| links.path(seat) == Some(Path::Relayed)) {
            learn_own_address(&endpoint, &relays).await;
            endpoint.remove_external_addr(&old).await;
            endpoint.add_external_addr(new).await;
            (old, new) = (new, old);
        }
    }
}

/// If the relay's first answer was lost, iroh asks again only after 20 s, or when it is told of a relay.
async fn learn_own_address(endpoint: &Endpoint, relays: &RelayMap) {
    let is_public = |it: &SocketAddr| matches!(it.ip(), IpAddr::V4(ip) if !ip.is_private() && !ip.is_loopback());
    if !endpoint.addr().ip_addrs().any(is_public)
        && let Some(relay) = relays.relays::<Vec<_>>().pop()
    {
        endpoint.insert_relay(relay.url.clone(), relay).await;
    }
}
