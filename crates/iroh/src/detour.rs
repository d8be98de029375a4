//! The way round for a link that has fallen silent: bare datagrams, through a connection of our own to each relay of either end.
//!
//! iroh has one home relay, holds up all relayed traffic while any relay is down, and waits ever longer to dial it. A detour shares
//! none of that, and needs no handshake between the seats, since a race's datagrams are encrypted and tagged already.
//! A seat that hears nothing from another pleads with it at each relay, and the other sends by the one where it first hears that.
//! See `journal/detours.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use iroh::{EndpointAddr, EndpointId, RelayUrl, TransportAddr};
use iroh_base::CustomAddr;
use iroh_relay::client::{Client, ClientBuilder};
use iroh_relay::protos::relay::{ClientToRelayMsg, RelayToClientMsg};
use n0_future::{SinkExt, StreamExt};
use skidline_sync::{Hash, MAX_DATAGRAM, Seat, SecretKey};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::Links;

/// How an address marks the key and the spare relay of its node's detours.
const KEY: u64 = 0x534b;
const SPARE: u64 = 0x534c;
/// Shorter than any datagram of a race. Through a relay it asks for a detour, and on a connection it shows that none is needed.
pub const PLEA: &[u8] = &[0];
/// The time between two pleas, and between two dials.
const ROUND: Duration = Duration::from_millis(250);
/// A relay that answers no ping for this long is dialled anew. TCP would wait ever longer to resend.
const MUTE: Duration = Duration::from_secs(2);
/// How long a connection outlasts the need for it. The others go on using it until the last plea is stale.
const LINGER: Duration = Duration::from_secs(3);
/// The line may go down in the middle of a handshake.
const DIAL: Duration = Duration::from_secs(4);
/// Datagrams that wait for one relay. Any more are lost.
const BACKLOG: usize = 64;

/// Takes a datagram for a seat through one relay.
pub type Way = mpsc::Sender<(Seat, Bytes)>;

/// A relay keeps one connection for each key, and iroh has the player's own.
pub fn key_from(key: &SecretKey) -> iroh::SecretKey {
    iroh::SecretKey::from_bytes(
        &Hash::of(&[&b"skidline detour"[..], &key.expose_seed()].concat()).0,
    )
}

/// What a node's address says of its detours.
pub fn marks(key: EndpointId, spare: Option<RelayUrl>) -> impl Iterator<Item = TransportAddr> {
    let spare = spare.map(|url| CustomAddr::from_parts(SPARE, url.as_str().as_bytes()));
    spare
        .into_iter()
        .chain([CustomAddr::from_parts(KEY, key.as_bytes())])
        .map(TransportAddr::Custom)
}

fn marked(address: &EndpointAddr, id: u64) -> Option<&[u8]> {
    address.addrs.iter().find_map(|it| match it {
        TransportAddr::Custom(mark) if mark.id() == id => Some(mark.data()),
        _ => None,
    })
}

pub fn key_of(address: &EndpointAddr) -> Option<EndpointId> {
    marked(address, KEY)?.try_into().ok()
}

/// Its own and its spare.
pub fn relays_of(address: &EndpointAddr) -> BTreeSet<RelayUrl> {
    let spare = marked(address, SPARE).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
    address.relay_urls().take(1).cloned().chain(spare).collect()
}

/// One relay, and the seats that may be met there.
pub struct Detour {
    pub relay: ClientBuilder,
    pub seats: Vec<(Seat, EndpointId)>,
    pub links: Arc<Links>,
}

impl Detour {
    /// Is at the relay whenever one of the seats is silent, and only then.
    pub async fn serve(self) {
        loop {
            sleep(ROUND).await;
            if self.is_needed()
                && let Ok(Ok(client)) = timeout(DIAL, self.relay.connect()).await
            {
                self.carry(client).await;
            }
        }
    }

    fn is_needed(&self) -> bool {
        let links = &self.links;
        self.seats.iter().any(|&(seat, _)| links.is_silent(seat) || links.detour(seat).is_some())
    }

    async fn carry(&self, client: Client) -> Option<()> {
        let ((mut from_relay, mut to_relay), (way, mut waiting)) =
            (client.split(), mpsc::channel(BACKLOG));
        let listen = async {
            loop {
                if let RelayToClientMsg::Datagrams { remote_endpoint_id, datagrams } =
                    timeout(MUTE, from_relay.next()).await.ok()??.ok()?
                {
                    self.take(remote_endpoint_id, datagrams.contents, &way);
                }
            }
        };
        let talk = async {
            let (mut rounds, mut needed) = (interval(ROUND), Instant::now());
            rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while needed.elapsed() < LINGER {
                let mut batch = Vec::new();
                let messages = tokio::select! {
                    _ = rounds.tick() => {
                        needed = if self.is_needed() { Instant::now() } else { needed };
                        self.round()
                    }
                    _ = waiting.recv_many(&mut batch, BACKLOG) => {
                        batch.iter().filter_map(|(seat, bytes)| self.to(*seat, bytes)).collect()
                    }
                };
                for message in messages {
                    to_relay.feed(message).await.ok()?;
                }
                to_relay.flush().await.ok()?;
            }
            Some(())
        };
        tokio::select! { ended = listen => ended, ended = talk => ended }
    }

    fn round(&self) -> Vec<ClientToRelayMsg> {
        let seats = || self.seats.iter().map(|&(seat, _)| seat);
        let bypassed = seats().filter(|&seat| self.links.detour(seat).is_some());
        for connection in bypassed.filter_map(|seat| self.links.connection(seat)) {
            let _ = connection.send_datagram(Bytes::from_static(PLEA));
        }
        let silent = seats().filter(|&seat| self.links.is_silent(seat));
        let pleas = silent.filter_map(|seat| self.to(seat, PLEA));
        pleas.chain([ClientToRelayMsg::Ping([0; 8])]).collect()
    }

    fn to(&self, seat: Seat, bytes: &[u8]) -> Option<ClientToRelayMsg> {
        let &(_, dst_endpoint_id) = self.seats.iter().find(|(it, _)| *it == seat)?;
        Some(ClientToRelayMsg::Datagrams { dst_endpoint_id, datagrams: bytes.into() })
    }

    /// A rival may have given another's key as its own, and must not take that one's pleas away.
    fn take(&self, from: EndpointId, bytes: Bytes, way: &Way) {
        let mut seats = self.seats.iter().filter(|(_, key)| *key == from).map(|&(seat, _)| seat);
        if bytes == PLEA {
            seats.for_each(|seat| self.links.take_plea(seat, way));
        } else if let Some(seat) = seats.next().filter(|_| bytes.len() <= MAX_DATAGRAM) {
            self.links.take_detoured(seat, bytes);
        }
    }
}
