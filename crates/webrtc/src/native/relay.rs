//! One address at a TURN server: its lifetime, and its permissions and channels. It has no I/O.
//!
//! A permission or a channel is renewed by being used, and else lapses. So an address can serve any number of races.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use stun_types::attribute::ErrorCode;
use stun_types::message::{Message, MessageClass, MessageWriteVec};
use stun_types::prelude::*;
use turn_types::attribute::{Data, XorPeerAddress};
use turn_types::channel::ChannelData;
use turn_types::message::{DATA, SEND};

use super::bare;
use super::clock::{instant, since};
use super::gauge::{ECHO, Gauge};
use super::turn::{Answer, Client, Grant, Request};

/// How soon the address is renewed: after a third of what was granted, so that one outage does not cost it, but within these.
const RENEWAL: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(200);
/// A permission lasts for five minutes and a channel for ten (RFC 8656, 9 and 12). One that is used is renewed after this.
const FRESH: Duration = Duration::from_secs(120);
const CHANNELS_LIFE: Duration = Duration::from_secs(590);
/// By then the server has let a channel go, and its peer may have another number.
const FORGOTTEN: Duration = Duration::from_secs(920);
/// What has been refused is asked for again after this.
const REFUSED: Duration = Duration::from_secs(45);
/// Of permissions, and of channels. A rival can name any number of addresses.
const MOST_PEERS: usize = 512;
const CHANNELS: RangeInclusive<u16> = 0x4000..=0x4fff;
/// So many datagrams, with no longer gap, are a link that has settled here. One that opens may send a few this way first.
const SETTLED: (u32, Duration) = (30, Duration::from_secs(2));

pub struct Relay {
    pub client: Client,
    pub address: SocketAddr,
    /// What the server says that it carries for this address, each way.
    pub limit_kbit: Option<u32>,
    renew_at: Instant,
    permissions: BTreeMap<IpAddr, Leave>,
    channels: BTreeMap<SocketAddr, (u16, Leave)>,
    last_channel: u16,
    /// When it last carried data, and how many datagrams in a row.
    carried: (Instant, u32),
    pub gauge: Gauge,
}

/// A permission, or a channel.
struct Leave {
    asked: Instant,
    /// The last, and whether it was yes.
    answer: Option<(Instant, bool)>,
}

impl Relay {
    pub fn new(client: Client, address: SocketAddr, grant: Grant) -> Relay {
        let mut relay = Relay {
            client,
            address,
            limit_kbit: grant.limit_kbit,
            renew_at: renewal_of(grant),
            permissions: BTreeMap::new(),
            channels: BTreeMap::new(),
            last_channel: *CHANNELS.end(),
            carried: (instant(), 0),
            gauge: Gauge::default(),
        };
        relay.permit(address.ip());
        relay
    }

    /// Renews the address, which also shows whether the server still has it.
    pub fn renew(&mut self) {
        self.client.ask(Request::Refresh);
        self.channels.retain(|_, it| since(it.1.asked) < FORGOTTEN);
        self.permissions.retain(|_, it| since(it.asked) < FORGOTTEN);
        // For the echo, and for a peer who has moved and comes by a new address at the same server.
        self.permit(self.address.ip());
    }

    pub fn tick(&mut self) {
        if self.renew_at <= instant() {
            self.renew();
        }
        self.client.tick();
    }

    /// It goes right behind any request for its permission, and so waits for no round trip.
    pub fn send(&mut self, to: SocketAddr, bytes: &[u8]) {
        if !self.permit(to.ip()) {
            return;
        }
        self.carry(to, bytes);
        let channel = self.channels.get(&to).filter(|it| it.1.is_granted_within(CHANNELS_LIFE));
        self.client.outbox.extend(match channel {
            Some(&(number, _)) => {
                let mut wrapped = vec![0; 4 + bytes.len()];
                ChannelData::new(number, bytes).write_into_unchecked(&mut wrapped);
                Some(wrapped)
            }
            None => indication(to, bytes),
        });
    }

    /// Takes what the server sent, and gives it back if it is from a peer.
    pub fn unwrap(&mut self, bytes: &[u8]) -> Option<(SocketAddr, Vec<u8>)> {
        let (peer, data) = if let Ok(data) = ChannelData::parse(bytes) {
            (*self.channels.iter().find(|it| it.1.0 == data.id())?.0, data.data().to_vec())
        } else {
            let message = Message::from_bytes(bytes).ok()?;
            (message.has_class(MessageClass::Indication) && message.has_method(DATA))
                .then_some(())?;
            let peer = message.attribute::<XorPeerAddress>().ok()?.addr(message.transaction_id());
            (peer, message.attribute::<Data>().ok()?.data().to_vec())
        };
        if peer == self.address {
            self.gauge.handle_echo();
            return None;
        }
        self.permissions.contains_key(&peer.ip()).then_some(())?;
        self.carry(peer, &data);
        Some((peer, data))
    }

    /// Takes an answer of the server's, and says whether the address is still there.
    pub fn handle_answer(&mut self, request: Request, answer: Answer) -> bool {
        let leave = match (request, answer) {
            (Request::Refresh, Answer::Granted(grant)) => {
                self.renew_at = renewal_of(grant);
                None
            }
            (Request::Refresh, _) | (_, Answer::Refused(ErrorCode::ALLOCATION_MISMATCH)) => {
                return false;
            }
            (Request::Permit(peer), _) => self.permissions.get_mut(&peer),
            (Request::Bind(_, peer), _) => self.channels.get_mut(&peer).map(|it| &mut it.1),
            (Request::Allocate { .. } | Request::Release, _) => None,
        };
        if let Some(leave) = leave {
            leave.answer = Some((instant(), matches!(answer, Answer::Granted(_))));
        }
        true
    }

    /// A STUN request has gone to the server.
    pub fn handle_question(&mut self) {
        if self.gauge.handle_request() {
            self.send(self.address, &ECHO);
        }
    }

    /// Whether it lets nothing pass between two of its own addresses.
    pub fn shuns_itself(&self) -> bool {
        self.permissions.get(&self.address.ip()).is_some_and(Leave::is_refused)
    }

    pub fn has_a_link(&self) -> bool {
        self.carried.1 >= SETTLED.0 && self.idle_for() < SETTLED.1
    }

    pub fn idle_for(&self) -> Duration {
        since(self.carried.0)
    }

    /// Says whether it is worth sending there.
    fn permit(&mut self, peer: IpAddr) -> bool {
        if self.permissions.len() >= MOST_PEERS && !self.permissions.contains_key(&peer) {
            let worst = self.permissions.iter().min_by_key(|it| (!it.1.is_refused(), it.1.asked));
            worst.map(|it| *it.0).and_then(|it| self.permissions.remove(&it));
        }
        let leave = self.permissions.entry(peer).or_insert_with(Leave::new);
        if leave.take_if_due() {
            self.client.ask(Request::Permit(peer));
        }
        !leave.is_refused()
    }

    /// A channel adds 4 bytes to a datagram, where an indication adds 36 or more. Checks alone are not worth one.
    fn carry(&mut self, peer: SocketAddr, bytes: &[u8]) {
        if !bare::is_bare(bytes) && !matches!(bytes, [20..64, ..]) {
            return;
        }
        let before = if self.idle_for() < SETTLED.1 { self.carried.1 } else { 0 };
        (self.carried, self.gauge.is_busy) = ((instant(), before.saturating_add(1)), true);
        if self.channels.len() < MOST_PEERS && !self.channels.contains_key(&peer) {
            let numbers = (self.last_channel + 1..=*CHANNELS.end()).chain(CHANNELS);
            let mut free = numbers.filter(|&it| self.channels.values().all(|its| its.0 != it));
            self.last_channel = free.next().expect("there are more numbers than channels");
            self.channels.insert(peer, (self.last_channel, Leave::new()));
        }
        if let Some((number, leave)) = self.channels.get_mut(&peer)
            && leave.take_if_due()
        {
            self.client.ask(Request::Bind(*number, peer));
        }
    }
}

impl Leave {
    fn new() -> Leave {
        Leave { asked: instant(), answer: None }
    }

    fn is_granted_within(&self, span: Duration) -> bool {
        self.answer.is_some_and(|(at, is_yes)| is_yes && since(at) < span)
    }

    fn is_refused(&self) -> bool {
        matches!(self.answer, Some((_, false)))
    }

    /// Whether to ask for it now. If so, it is taken as asked for.
    fn take_if_due(&mut self) -> bool {
        let wait = if self.is_refused() { REFUSED } else { FRESH };
        let is_due = self.answer.is_none_or(|(at, _)| since(at) > wait);
        if is_due {
            self.asked = instant();
        }
        is_due
    }
}

fn renewal_of(grant: Grant) -> Instant {
    let third = grant.lifetime.map_or(*RENEWAL.end(), |it| it / 3);
    instant() + third.clamp(*RENEWAL.start(), *RENEWAL.end())
}

fn indication(to: SocketAddr, bytes: &[u8]) -> Option<Vec<u8>> {
    let mut message = Message::builder_indication(SEND, MessageWriteVec::new());
    message.add_attribute(&XorPeerAddress::new(to, message.transaction_id())).ok()?;
    message.add_attribute(&Data::new(bytes)).ok()?;
    Some(message.finish())
}

#[cfg(test)]
mod tests;
