//! A party on one UDP socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use skidline_net::KeyedUdp;
use skidline_sync::{PublicKey, Time, Wake};

use crate::{Contact, Invitation, Network};

/// A [`Network`] over one UDP socket, for players who can reach each other, as on one LAN.
pub struct OverUdp {
    udp: KeyedUdp,
    address: SocketAddr,
    batch: Vec<SocketAddr>,
}

impl OverUdp {
    /// Takes over a bound socket. Invitations name its address, or if that is `0.0.0.0`, this machine's on its first network.
    pub fn new(socket: UdpSocket) -> io::Result<OverUdp> {
        let address = as_others_see(socket.local_addr()?);
        Ok(OverUdp { udp: KeyedUdp::new(socket)?, address, batch: Vec::new() })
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
    fn introduce(&mut self, party: &Invitation, own: &PublicKey) {
        self.udp.introduce(party.name().as_bytes(), own);
    }

    fn address(&self) -> Vec<u8> {
        self.address.to_string().into()
    }

    fn keep(&mut self, contacts: &[Contact]) {
        let read = |it: &Contact| str::from_utf8(&it.address).ok()?.parse().ok();
        self.udp.keep(contacts.iter().map(|it| (it.key, read(it))));
    }

    fn send(&mut self, to: &PublicKey, datagram: &[u8]) {
        self.udp.send(to, datagram);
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
        self.batch.get(nth).inspect(|&&source| self.udp.follow(key, source));
    }

    fn sighting(&self, key: &PublicKey) -> Option<Vec<u8>> {
        Some(self.udp.address_of(key)?.to_string().into())
    }

    fn wait(&mut self, wake: Wake) -> io::Result<()> {
        self.udp.wait(wake)
    }
}
