//! The transport: a connection to each other seat, dialled again whenever it is lost.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use iroh::endpoint::Connection;
use iroh::{Endpoint, EndpointAddr, EndpointId};
use skidline_net::{Arrival, FOR_THE_PLAYER, PATH_PATIENCE, Transport, now};
use skidline_sync::{Roster, Seat, Wake};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::detour::{self, Detour};
use crate::node::RACE_ALPN;
use crate::tunnel::Mending;
use crate::{Links, Node, punch};

/// The pause between dials. The higher seat of a pair begins with one, so usually only one dials.
const REDIAL: Duration = Duration::from_millis(200);
/// A fresh dial is quicker than QUIC's ever longer waits for an answer.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);

/// A [`Transport`] over iroh. Only the keys in the roster can connect to it.
pub struct Mesh {
    me: Seat,
    links: Arc<Links>,
    /// Stopped when dropped.
    _tasks: JoinSet<()>,
}

impl Mesh {
    /// Starts connecting to the seats of `roster`, at the [`Node::address`] of each.
    ///
    /// Fails if the node's key is not in the roster. A node serves one mesh at a time: drop one
    /// before making the next.
    pub fn new(node: &Node, roster: &Roster, addresses: &[EndpointAddr]) -> io::Result<Mesh> {
        let me = seat_of(roster, node.endpoint.id());
        let me = me.ok_or_else(|| io::Error::other("the node's key is not in the roster"))?;
        let (links, mut tasks) = (Arc::<Links>::default(), JoinSet::new());
        tasks.spawn_on(answer(links.clone(), roster.clone(), node.racers.clone()), node.runtime());
        if !node.is_relay_only() {
            let open = addresses.iter().filter(|it| it.ip_addrs().next().is_some());
            let open = open.filter_map(|it| seat_of(roster, it.id)).collect();
            let punches = punch::again(links.clone(), open, node.endpoint.clone(), node.relays());
            tasks.spawn_on(punches, node.runtime());
        }
        let own = addresses.iter().find(|it| it.id == node.endpoint.id());
        let mut meetings = BTreeMap::<_, Vec<_>>::new();
        for address in addresses {
            if let Some(seat) = seat_of(roster, address.id).filter(|&seat| seat != me) {
                let own_relays = own.map(detour::relays_of).unwrap_or_default();
                for url in &detour::relays_of(address) | &own_relays {
                    let key = detour::key_of(address);
                    meetings.entry(url).or_default().extend(key.map(|key| (seat, key)));
                }
                let address = node.safe_to_dial(with_loopback(address, own));
                let has_relay = address.relay_urls().next().is_some();
                tasks.spawn_on(tell_of_no_path(links.clone(), seat, has_relay), node.runtime());
                let dial = dial(
                    links.clone(),
                    node.endpoint.clone(),
                    node.mending.clone(),
                    seat,
                    address,
                    me < seat,
                );
                tasks.spawn_on(dial, node.runtime());
            }
        }
        for (url, seats) in meetings {
            if let Some(relay) = node.detour_through(url) {
                let detour = Detour { relay, seats, links: links.clone() };
                tasks.spawn_on(detour.serve(), node.runtime());
            }
        }
        Ok(Mesh { me, links, _tasks: tasks })
    }

    /// A view of the connections, to keep once a peer owns the mesh.
    pub fn links(&self) -> Arc<Links> {
        self.links.clone()
    }
}

/// A seat that had one of this node's `own` addresses may be on this machine, and so outlasts that address.
fn with_loopback(its: &EndpointAddr, own: Option<&EndpointAddr>) -> EndpointAddr {
    let is_own = |ip| own.is_some_and(|own| own.ip_addrs().any(|it| it.ip() == ip));
    let shared = its.ip_addrs().filter(|it| it.is_ipv4() && is_own(it.ip()));
    shared.fold(its.clone(), |all, it| all.with_ip_addr((Ipv4Addr::LOCALHOST, it.port()).into()))
}

fn seat_of(roster: &Roster, id: EndpointId) -> Option<Seat> {
    roster.seat_of(&skidline_sync::Bytes(*id.as_bytes()))
}

async fn answer(links: Arc<Links>, roster: Roster, racers: Arc<Mutex<mpsc::Receiver<Connection>>>) {
    let mut racers = racers.lock().await;
    let mut carriers = JoinSet::new();
    while let Some(connection) = racers.recv().await {
        while carriers.try_join_next().is_some() {}
        if let Some(seat) = seat_of(&roster, connection.remote_id()) {
            let links = links.clone();
            carriers.spawn(async move { links.carry(seat, connection).await });
        }
    }
}

/// The race itself tells of a seat that was reached and is then lost.
async fn tell_of_no_path(links: Arc<Links>, seat: Seat, has_relay: bool) {
    sleep(PATH_PATIENCE).await;
    if !links.has_reached(seat) {
        let why = match has_relay {
            true => {
                "directly or through the relay. It is not running, or one of you can't reach the relay"
            }
            false => {
                "and no relay to try. It is not running, or a router or firewall is in the way"
            }
        };
        tracing::warn!(target: FOR_THE_PLAYER, "there is no path to seat {seat}, {why}");
    }
}

async fn dial(
    links: Arc<Links>,
    endpoint: Endpoint,
    mending: Arc<Mending>,
    seat: Seat,
    address: EndpointAddr,
    first: bool,
) {
    if !first {
        sleep(REDIAL).await;
    }
    loop {
        if let Some(connection) = links.connection(seat) {
            connection.closed().await;
        } else {
            tokio::select! {
                dialled = timeout(DIAL_TIMEOUT, endpoint.connect(address.clone(), RACE_ALPN)) => {
                    if let Ok(Ok(connection)) = dialled {
                        links.carry(seat, connection).await;
                    }
                }
                () = mending.done.notified() => continue,
            }
        }
        sleep(REDIAL).await;
    }
}

impl Transport for Mesh {
    /// Which connection.
    type Source = usize;

    fn send(&mut self, to: Seat, datagram: &[u8]) {
        if let Some(way) = self.links.detour(to) {
            let _ = way.try_send((to, Bytes::copy_from_slice(datagram)));
        } else if let Some(connection) = self.links.connection(to) {
            let _ = connection.send_datagram(Bytes::copy_from_slice(datagram));
        }
    }

    /// The node's thread has been sending all along.
    fn flush(&mut self) {}

    fn receive(&mut self, deliver: impl FnMut(Arrival<usize>)) -> io::Result<bool> {
        Ok(self.links.take(deliver))
    }

    /// Only the higher seat follows. If both did, they could swap connections for ever.
    fn follow(&mut self, seat: Seat, source: usize) {
        if seat < self.me {
            self.links.prefer(seat, source);
        }
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        if wake.on_datagram {
            self.links.wait_for_datagram(wake.at - now());
        } else {
            std::thread::sleep(wake.at - now());
        }
        Ok(())
    }
}
