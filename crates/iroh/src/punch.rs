//! Has iroh punch again while a link is relayed. By itself it does so once a minute, and it has no call that asks for it.

<<<<<<< HEAD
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
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use iroh::{Endpoint, RelayMap};
use skidline_sync::Seats;
use tokio::time::sleep;

use crate::{Links, Path};

/// iroh punches no more often than this for the same addresses.
const PUNCH: Duration = Duration::from_secs(5);
/// Of two punches each. Some routers never yield.
const MOST_TRIES: usize = 3;

pub async fn again(links: Arc<Links>, endpoint: Endpoint, relays: RelayMap) {
    let Some(own) = endpoint.bound_sockets().into_iter().find(SocketAddr::is_ipv4) else { return };
    // No probe of this leaves a rival's machine.
    let spare = SocketAddr::from((Ipv4Addr::LOCALHOST, own.port()));
    let mut tries = 0;
    loop {
        sleep(PUNCH).await;
        if Seats::ALL.iter().all(|seat| links.path(seat) != Some(Path::Relayed)) {
            tries = 0;
        } else if tries < MOST_TRIES {
            tries += 1;
            learn_own_address(&endpoint, &relays).await;
            // iroh punches whenever its list of addresses changes.
            endpoint.add_external_addr(spare).await;
            sleep(PUNCH).await;
            endpoint.remove_external_addr(&spare).await;
        }
    }
}

/// If the relay's first answer was lost, iroh asks again only after 20 s, or when it is told of a relay.
async fn learn_own_address(endpoint: &Endpoint, relays: &RelayMap) {
    let is_public = |it: &SocketAddr| matches!(it.ip(), IpAddr::V4(ip) if !ip.is_private());
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
    if !endpoint.addr().ip_addrs().any(is_public)
        && let Some(relay) = relays.relays::<Vec<_>>().pop()
    {
        endpoint.insert_relay(relay.url.clone(), relay).await;
    }
}
