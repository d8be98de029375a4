//! What the feed needs of a network: unreliable datagrams between addresses.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use skidline_sync::PublicKey;

use crate::wire::LONGEST_DATAGRAM;

/// Where a feed or a spectator is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Address {
    /// At a UDP port.
    Udp(SocketAddr),
    /// Behind a key, on a network that finds its ends by their keys, as `skidline-webrtc` does.
    Key(PublicKey),
}

impl Address {
    /// The bytes that its network puts round each datagram.
    pub(crate) fn overhead(self) -> usize {
        match self {
            Address::Udp(SocketAddr::V4(_)) => 28,
            Address::Udp(SocketAddr::V6(_)) => 48,
            Address::Key(_) => 96,
        }
    }

    /// How long its stream may take to begin, once it has answered. A channel has to be set up first.
    pub(crate) fn feeds_within(self) -> Duration {
        Duration::from_millis(if matches!(self, Address::Udp(_)) { 1500 } else { 6000 })
    }

    /// Whether a feed here may send a spectator on to `other`. A stranger must not aim it at its own network.
    pub(crate) fn may_refer_to(self, other: Address) -> bool {
        let scope = |address| match address {
            Address::Udp(socket) => match socket.ip().to_canonical() {
                ip if ip.is_multicast() || ip.is_unspecified() => None,
                ip if ip.is_loopback() => Some(0),
                IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => Some(1),
                IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => Some(1),
                _ => Some(2),
            },
            Address::Key(_) => Some(2),
        };
        scope(other) >= scope(self)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Udp(socket) => socket.fmt(f),
            Address::Key(key) => key.fmt(f),
        }
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Address, Self::Err> {
        let (udp, key) = (text.parse().map(Address::Udp), text.parse().map(Address::Key));
        udp.ok().or(key.ok()).ok_or("expected IP:PORT or a key")
    }
}

/// Carries the feed's datagrams. It may lose, repeat and reorder them, and never blocks.
pub trait Carrier {
    /// Sends one, or loses it.
    fn send(&mut self, to: Address, datagram: &[u8]);

    /// The next that has come, and where it seems to be from.
    fn receive(&mut self) -> Option<(Address, Vec<u8>)>;

    /// Whether it could send there. A spectator doesn't wait for a feed that it can't reach.
    fn reaches(&self, address: Address) -> bool;

    /// A spectator now asks this feed, and no longer the last. For a network that has connections.
    fn dial(&mut self, _feed: Option<Address>) {}
}

impl<C: Carrier + ?Sized> Carrier for Box<C> {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        C::send(self, to, datagram);
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        C::receive(self)
    }

    fn reaches(&self, address: Address) -> bool {
        C::reaches(self, address)
    }

    fn dial(&mut self, feed: Option<Address>) {
        C::dial(self, feed);
    }
}

/// Two networks at once. Each loses what is not for it.
impl<A: Carrier, B: Carrier> Carrier for (A, B) {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        self.0.send(to, datagram);
        self.1.send(to, datagram);
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        self.0.receive().or_else(|| self.1.receive())
    }

    fn reaches(&self, address: Address) -> bool {
        self.0.reaches(address) || self.1.reaches(address)
    }

    fn dial(&mut self, feed: Option<Address>) {
        self.0.dial(feed);
        self.1.dial(feed);
    }
}

/// The feed on a UDP socket of its own. A spectator asks from the port that it feeds from.
#[derive(Debug)]
pub struct Udp(UdpSocket);

impl Udp {
    /// Binds it. With port 0 the system picks one.
    pub fn bind(address: SocketAddr) -> io::Result<Udp> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        Ok(Udp(socket))
    }

    /// Where it is bound.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl Carrier for Udp {
    fn send(&mut self, to: Address, datagram: &[u8]) {
        if let Address::Udp(to) = to {
            let _lost = self.0.send_to(datagram, to);
        }
    }

    fn receive(&mut self) -> Option<(Address, Vec<u8>)> {
        let mut buffer = [0; LONGEST_DATAGRAM];
        let (length, from) = self.0.recv_from(&mut buffer).ok()?;
        Some((Address::Udp(from), buffer[..length].to_vec()))
    }

    fn reaches(&self, address: Address) -> bool {
        let own = self.0.local_addr();
        matches!((address, own), (Address::Udp(its), Ok(own)) if its.is_ipv4() == own.is_ipv4())
    }
}
