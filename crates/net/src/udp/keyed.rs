//! Plain UDP to keys that come and go, as a party's do.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use skidline_sync::{Bytes, PublicKey, Seat, Time, Wake};

use super::port::Port;
use super::probe::{Allowance, Name};
use super::way::Way;
use crate::{Arrival, now};

/// A key that has not been heard for so long is also sought where others say that it is.
const STALE: Duration = Duration::from_secs(3);

/// As [`Udp`](crate::Udp), for a group that has no roster. Its methods are a [`Transport`](crate::Transport)'s, with keys for seats.
///
/// Every address in such a group is somebody's word, so each gets nothing but probes until its key has answered there.
pub struct KeyedUdp {
    port: Port,
    group: Vec<u8>,
    own: Option<Name>,
    others: BTreeMap<PublicKey, Other>,
    strangers: Allowance,
}

struct Other {
    name: Name,
    way: Way,
    told: Option<SocketAddr>,
    /// When it was last heard on its route.
    heard: Option<Time>,
    /// When it was last wanted, or heard from anywhere.
    kept: Time,
}

impl KeyedUdp {
    /// Takes over a bound socket.
    pub fn new(socket: UdpSocket) -> io::Result<KeyedUdp> {
        let (group, own, others, strangers) = Default::default();
        Ok(KeyedUdp { port: Port::new(socket)?, group, own, others, strangers })
    }

    /// Says which group it is in, and with which key, before any other call. It answers probes for that alone.
    pub fn introduce(&mut self, group: &[u8], own: &PublicKey) {
        (self.group, self.own) = (group.into(), Some(name(group, own)));
    }

    /// Says who is wanted until the next call, and where each is said to be. Any other is forgotten once it is silent.
    pub fn keep(&mut self, wanted: impl IntoIterator<Item = (PublicKey, Option<SocketAddr>)>) {
        let now = now();
        self.others.values_mut().for_each(|it| it.told = None);
        for (key, told) in wanted {
            self.other(key, now).0.told = told;
        }
        self.others.retain(|_, it| now - it.kept < STALE);
    }

    /// Queues a datagram. It is lost if `to` has yet to answer anywhere.
    pub fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        let Some(Other { name, way, told, heard, .. }) = self.others.get_mut(to) else { return };
        let is_stale = heard.is_none_or(|it| now() - it > STALE);
        let lead = told.filter(|&it| is_stale && Some(it) != way.route.address());
        way.try_lead(&mut self.port, *name, lead);
        way.send(&mut self.port, datagram);
    }

    /// Sends what is queued, in order.
    pub fn flush(&mut self) {
        self.port.flush();
    }

    /// Hands one small batch of datagrams to `deliver`, and says whether more may be waiting.
    pub fn receive(&mut self, deliver: impl FnMut(Arrival<SocketAddr>)) -> io::Result<bool> {
        let mut probes = Vec::new();
        let more = self.port.receive(&mut probes, deliver);
        for (source, probe) in probes {
            let mut others = self.others.values_mut();
            if probe.is_answer {
                others
                    .filter(|it| it.name == probe.name())
                    .for_each(|it| it.way.handle_answer(probe));
            } else if self.own == Some(probe.name()) {
                let asker = others.find(|it| it.told == Some(source) || it.way.may_be_at(source));
                if asker.map_or(&mut self.strangers, |it| &mut it.way.allowance).spend(now()) {
                    self.port.send_probe(source, probe.answer());
                }
            }
        }
        more
    }

    /// The newest authentic datagram of `key` seems to come from `source`.
    pub fn follow(&mut self, key: &PublicKey, source: SocketAddr) {
        let now = now();
        let (other, port) = self.other(*key, now);
        if other.way.route.address() == Some(source) {
            other.heard = Some(now);
        }
        other.way.follow(port, other.name, source);
    }

    /// Where `key` has last been both heard and answered.
    pub fn address_of(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.others.get(key)?.way.route.address()
    }

    /// Sleeps until `wake` says. It may return early.
    pub fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.port.wait(wake)
    }

    fn other(&mut self, key: PublicKey, now: Time) -> (&mut Other, &mut Port) {
        let other = self.others.entry(key).or_insert_with(|| {
            let (way, told, heard, kept) = Default::default();
            Other { name: name(&self.group, &key), way, told, heard, kept }
        });
        other.kept = now;
        (other, &mut self.port)
    }
}

/// Each key is asked for as the one seat of a race of its own.
fn name(group: &[u8], key: &PublicKey) -> Name {
    (Bytes::of(&[&key.0, group].concat()), Seat::new(0).expect("there is a seat 0"))
}
