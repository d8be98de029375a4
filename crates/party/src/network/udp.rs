//! A party on one UDP socket.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use skidline_net::{Transport, Udp, now};
use skidline_sync::{PerSeat, PublicKey, Seat, Time, Wake};

use crate::{Contact, Network};

/// A member that has not been heard for so long is also called where the host says that it is.
const STALE: Duration = Duration::from_secs(3);

/// A [`Network`] over one UDP socket, for players who can reach each other, as on one LAN.
pub struct OverUdp {
    /// Only its socket is used. One seat stands for whoever is sent to next.
    udp: Udp,
    address: SocketAddr,
    told: BTreeMap<PublicKey, SocketAddr>,
    heard: BTreeMap<PublicKey, (SocketAddr, Time)>,
    batch: Vec<SocketAddr>,
}

impl OverUdp {
    /// Takes over a bound socket. Invitations name its address, or if that is `0.0.0.0`, this machine's on its first network.
    pub fn new(socket: UdpSocket) -> io::Result<OverUdp> {
        let (address, (told, heard, batch)) =
            (as_others_see(socket.local_addr()?), Default::default());
        Ok(OverUdp { udp: Udp::new(socket, PerSeat::default())?, address, told, heard, batch })
    }

    /// Names the address at which the others reach the socket.
    pub fn reached_at(self, address: SocketAddr) -> OverUdp {
        OverUdp { address, ..self }
    }
}

fn as_others_see(bound: SocketAddr) -> SocketAddr {
    let networks = if_addrs::get_if_addrs().into_iter().flatten();
    let mut own = networks.filter(|it| it.is_oper_up() && !it.is_loopback() && !it.is_link_local());
    let own = own.find(|it| bound.ip().is_unspecified() && it.ip().is_ipv4() == bound.is_ipv4());
    own.map_or(bound, |it| SocketAddr::new(it.ip(), bound.port()))
}

impl Contact {
    /// A member that is found by [`OverUdp`].
    pub fn at(key: PublicKey, address: SocketAddr) -> Contact {
        Contact { key, address: address.to_string().into() }
    }
}

impl Network for OverUdp {
    fn address(&self) -> Vec<u8> {
        self.address.to_string().into()
    }

    fn keep(&mut self, contacts: &[Contact]) {
        let read = |it: &Contact| Some((it.key, str::from_utf8(&it.address).ok()?.parse().ok()?));
        self.told = contacts.iter().filter_map(read).collect();
        self.heard
            .retain(|key, it| now() - it.1 < STALE || contacts.iter().any(|it| it.key == *key));
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        let (heard, any) = (self.heard.get(to), Seat::new(0).expect("there is a seat 0"));
        let is_news = |told: &_| heard.is_none_or(|it| it.0 != *told && now() - it.1 > STALE);
        for address in
            heard.map(|it| it.0).into_iter().chain(self.told.get(to).copied().filter(is_news))
        {
            self.udp.follow(any, address);
            self.udp.send(any, datagram);
        }
    }

    fn flush(&mut self) {
        self.udp.flush();
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(&[u8], Time)) -> io::Result<bool> {
        self.batch.clear();
        self.udp.receive(|arrival| {
            self.batch.push(arrival.source);
            deliver(arrival.bytes, arrival.at);
        })
    }

    fn follow(&mut self, key: &PublicKey, nth: usize) {
        self.heard.extend(self.batch.get(nth).map(|&source| (*key, (source, now()))));
    }

    fn sighting(&self, key: &PublicKey) -> Option<Vec<u8>> {
        Some(self.heard.get(key)?.0.to_string().into())
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.udp.wait(wake)
    }
}
