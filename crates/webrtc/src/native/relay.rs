//! One address at a TURN server: its permissions and channels, and whether the server throttles it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use turn_client_proto::api::{TurnClientApi, TurnEvent, TurnRecvRet};
use turn_client_proto::stun::types::TransportType::Udp;
use turn_client_proto::stun::{self, agent};
use turn_client_proto::udp::TurnClientUdp;

use super::bare;
use super::clock::{instant, since};

/// A permission or a channel is asked for again after this. By then the last request has been refused or given up.
const ASK_AGAIN: Duration = Duration::from_secs(45);
/// Of permissions, and of channels. A rival can name any number of addresses.
const MOST_PEERS: usize = 512;
/// As long as a race's datagram, or it would slip through where those are dropped.
const ECHO: [u8; 128] = [0xfc; 128];
/// How often one goes while all come back, and once one has not. Both are out of step with a limit for each second.
const PACE: (Duration, Duration) = (Duration::from_millis(620), Duration::from_millis(230));
/// Of so many echoes, a relay that throttles drops this many, while it answers all requests but one.
const GAUGE: (u32, u32) = (32, 9);

pub struct Relay {
    pub client: TurnClientUdp,
    pub address: SocketAddr,
    /// When each was last asked for. For a channel it is `None` once that is bound.
    permissions: BTreeMap<IpAddr, Option<Instant>>,
    channels: BTreeMap<SocketAddr, Option<Instant>>,
    /// Whether it has carried a race's datagram since the last echo was sent.
    is_busy: bool,
    gauge: Gauge,
    pub is_throttled: bool,
}

/// A relay says nothing when it drops what is over its limit. So beside each STUN request, which it does not count,
/// a datagram goes through it and back. A bad line loses both alike.
#[derive(Default)]
struct Gauge {
    sent: u32,
    answers: u32,
    echoes: u32,
}

impl Relay {
    pub fn new(client: TurnClientUdp, address: SocketAddr, now: stun::Instant) -> Relay {
        let (permissions, channels, is_busy, gauge, is_throttled) = Default::default();
        let mut relay =
            Relay { client, address, permissions, channels, is_busy, gauge, is_throttled };
        // For the echo, and for a peer who has moved and comes by a new address at the same server.
        relay.permit(address.ip(), now);
        relay
    }

    /// What to send the server. Until it has given its permission there is nothing, and ICE tries again.
    pub fn wrap(&mut self, to: SocketAddr, bytes: &[u8], now: stun::Instant) -> Option<Vec<u8>> {
        self.permit(to.ip(), now);
        self.carry(to, bytes, now);
        Some(self.client.send_to(Udp, to, bytes, now).ok()??.build().data)
    }

    /// Takes what the server sent, and gives it back if it is from a peer.
    pub fn unwrap(&mut self, bytes: &[u8], now: stun::Instant) -> Option<(SocketAddr, Vec<u8>)> {
        let (from, to) = (self.client.remote_addr(), self.client.local_addr());
        let received = self.client.recv(agent::Transmit::new(bytes, Udp, from, to), now);
        let TurnRecvRet::PeerData(data) = received else { return None };
        if data.peer == self.address {
            self.gauge.echoes = self.gauge.echoes.saturating_add(1);
            return None;
        }
        self.carry(data.peer, data.data(), now);
        Some((data.peer, data.data().into()))
    }

    /// `None` while it carries nothing.
    pub fn pace_of_echoes(&self) -> Option<Duration> {
        self.is_busy.then_some(if self.gauge.echoes < self.gauge.sent { PACE.1 } else { PACE.0 })
    }

    /// What to send beside a STUN request.
    pub fn poll_echo(&mut self, now: stun::Instant) -> Option<Vec<u8>> {
        if !std::mem::take(&mut self.is_busy) {
            (self.gauge, self.is_throttled) = Default::default();
            return None;
        }
        if self.gauge.sent == GAUGE.0 {
            let Gauge { sent, answers, echoes } = std::mem::take(&mut self.gauge);
            // With none at all, it may be one that sends nothing to itself.
            self.is_throttled = answers >= sent - 1 && (1..=sent - GAUGE.1).contains(&echoes);
        } else if self.gauge.echoes >= self.gauge.sent && !self.is_throttled {
            self.gauge = Gauge::default();
        }
        self.gauge.sent += 1;
        self.wrap(self.address, &ECHO, now)
    }

    pub fn handle_answer(&mut self) {
        self.gauge.answers = self.gauge.sent.min(self.gauge.answers + 1);
    }

    pub fn handle_event(&mut self, event: TurnEvent) {
        match event {
            TurnEvent::ChannelCreated(_, to) => self.channels.insert(to, None),
            TurnEvent::ChannelCreateFailed(_, to) => self.channels.insert(to, Some(instant())),
            _ => None,
        };
    }

    fn permit(&mut self, peer: IpAddr, now: stun::Instant) {
        if !self.client.have_permission(Udp, peer) && is_due(&mut self.permissions, peer) {
            let _ = self.client.create_permission(Udp, peer, now);
        }
    }

    /// A channel adds 4 bytes to a datagram, where an indication adds 36 or more. Checks alone are not worth one.
    fn carry(&mut self, peer: SocketAddr, bytes: &[u8], now: stun::Instant) {
        let is_data = bare::is_bare(bytes) || matches!(bytes, [20..64, ..]);
        self.is_busy |= is_data;
        if is_data
            && self.client.have_permission(Udp, peer.ip())
            && is_due(&mut self.channels, peer)
        {
            let _ = self.client.bind_channel(Udp, peer, now);
        }
    }
}

/// Whether to ask for `peer` now. If so, it is taken as asked for.
fn is_due<T: Ord>(asked: &mut BTreeMap<T, Option<Instant>>, peer: T) -> bool {
    let is_due = match asked.get(&peer) {
        Some(at) => at.is_some_and(|it| since(it) > ASK_AGAIN),
        None => asked.len() < MOST_PEERS,
    };
    if is_due {
        asked.insert(peer, Some(instant()));
    }
    is_due
}
