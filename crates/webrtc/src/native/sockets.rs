//! A UDP socket on each of a few networks, and the candidates that they have: local, by STUN, and by TURN.

// Only the fuzzer sees it from outside.
#![allow(missing_docs)]

use std::borrow::Cow;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use str0m::net::Transmit;
use str0m::{Candidate, CandidateKind};

use super::clock::{instant, now, since};
use super::demand::Demand;
use super::paths::Ends;
use super::reserve::Reserve;
use super::server::{Server, Socket};
use super::tunnel::Digger;
use crate::allowance::Allowance;
use crate::servers::Servers;
use crate::{IceServer, random};

/// How often addresses are looked for and servers asked anew: while some link has no path, and otherwise.
const RENEWAL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(15));
/// How many it may bind for servers that refuse the last.
const NEW_PORTS: Allowance = Allowance::new(12, Duration::from_secs(10));
/// Of each version of IP, so many of a name's addresses are asked at a time.
const ADDRESSES_OF_A_NAME: usize = 2;
const MOST_SOCKETS: usize = 256;
const MOST_SERVERS: usize = 48;
const MOST_CANDIDATES: usize = 24;
/// Of each version of IP. `str0m` keeps 100 pairs of candidates, and drops those by STUN and TURN first.
const MOST_HOSTS: usize = 3;
/// Addresses that stand for the internet when the system is asked for a route. Nothing is sent to them.
const FAR: [&str; 2] = ["192.0.2.1:9", "[2001:db8::1]:9"];

pub struct Sockets {
    /// The one address to use, if not the best few.
    only: Option<IpAddr>,
    /// The address from which the introducer was last reached.
    introduced_at: Option<IpAddr>,
    /// Whether nothing may pass but through a relay.
    is_hidden: bool,
    /// Relays count against a quota, so an endpoint takes none until it has a use for them.
    pub wants_relays: bool,
    demand: Demand,
    new_ports: Allowance,
    is_released: bool,
    /// None is ever taken out, as its address may come back.
    sockets: Vec<Socket>,
    /// The best of the addresses that the machine has just now. Only those are offered.
    addresses: Vec<IpAddr>,
    reserve: Reserve,
    /// The one of the sockets at which tunnels end.
    inner: Option<Socket>,
    /// Each server that is named, with what its name stands for.
    named: Vec<(IceServer, Vec<SocketAddr>)>,
    servers: Vec<Server>,
    candidates: Vec<Candidate>,
    renewed: Instant,
    pub(super) diggers: Vec<Digger>,
}

impl Sockets {
    #[cfg(any(test, feature = "internals"))]
    pub fn bind(only: Option<IpAddr>) -> io::Result<Sockets> {
        Sockets::bind_with(only, None)
    }

    pub fn bind_with(only: Option<IpAddr>, reserve: Option<String>) -> io::Result<Sockets> {
        let mut bound = Sockets {
            only,
            introduced_at: None,
            is_hidden: false,
            wants_relays: false,
            demand: Demand::default(),
            new_ports: NEW_PORTS,
            is_released: false,
            sockets: Vec::new(),
            addresses: Vec::new(),
            reserve: Reserve::new(reserve),
            inner: None,
            named: Vec::new(),
            servers: Vec::new(),
            candidates: Vec::new(),
            renewed: instant(),
            diggers: Vec::new(),
        };
        bound.bind_new()?;
        if bound.sockets.is_empty() {
            return Err(io::Error::other("this machine has no network address to use"));
        }
        bound.gather();
        Ok(bound)
    }

    /// From now on it offers only its relays, and takes nothing that has not come through one.
    pub fn hide(&mut self) {
        self.is_hidden = true;
        self.gather();
    }

    /// The sockets after the first `known`, to read from.
    pub fn since(&self, known: usize) -> &[Socket] {
        &self.sockets[known..]
    }

    pub fn candidates(&self) -> &[Candidate] {
        &self.candidates
    }

    /// The least that any of its relays has said that it carries.
    pub fn limit_kbit(&self) -> Option<u32> {
        self.servers.iter().filter_map(|it| it.relay.as_ref()?.limit_kbit).min()
    }

    /// Those that are not among the others, since a link that is dialled could not tell that they may cost money.
    pub fn reserves(&self) -> &[Candidate] {
        &self.reserve.candidates
    }

    /// Takes a server, or its new login. With no `addresses` those that it had stand.
    pub fn add_server(&mut self, mut addresses: Vec<SocketAddr>, server: &IceServer) {
        for (_, old) in self.named.extract_if(.., |it| it.0.url == server.url) {
            addresses = if addresses.is_empty() { old } else { addresses };
        }
        // Those that answer stay. Then come those that have not been tried, and then the silent ones take turns.
        addresses.sort_by_cached_key(|&address| {
            let is_it = |it: &&Server| it.address == address && it.named.url == server.url;
            let rank = match self.servers.iter().filter(is_it).max_by_key(|it| it.is_routed()) {
                Some(it) if it.is_routed() && !it.is_silent() => (0, it.relay.is_none(), it.turn),
                None => (1, false, None),
                Some(_) => (2, false, Some(random::<1>().0[0].into())),
            };
            (address.is_ipv6(), rank)
        });
        let versions = addresses.chunk_by(|a, b| a.is_ipv6() == b.is_ipv6());
        let addresses =
            versions.flat_map(|it| it.iter().take(ADDRESSES_OF_A_NAME)).copied().collect();
        self.named.push((server.clone(), addresses));
        self.route();
        self.tick();
    }

    /// Whether a name may by now stand for a better address.
    pub fn has_a_silent_server(&self) -> bool {
        self.servers.iter().any(|it| it.is_routed() && it.is_silent())
    }

    /// The introducer has been reached from this address.
    pub fn handle_introduction(&mut self, from: IpAddr) {
        self.introduced_at = Some(from);
        self.route();
        self.renew(true);
        self.gather();
    }

    /// Gives the relays back, and asks for no more.
    pub fn release(&mut self) {
        self.is_released = true;
        self.servers.clear();
    }

    /// Takes the servers in their order, and forgets all others. An address at a relay is kept while a link is on it.
    pub fn keep_servers(&mut self, named: &[IceServer]) {
        self.demand.handle_list(named);
        self.named.retain(|(server, _)| named.iter().any(|it| it.url == server.url));
        self.route();
    }

    /// Looks for new addresses and asks the servers anew, if that is due. It is sooner due if it `is_urgent`.
    pub fn renew(&mut self, is_urgent: bool) {
        self.demand.handle_links(is_urgent);
        if since(self.renewed) > if is_urgent { RENEWAL.0 } else { RENEWAL.1 } {
            self.renewed = instant();
            self.route();
            self.servers.iter_mut().for_each(Server::renew);
        }
    }

    pub fn send(&mut self, Transmit { source, destination, contents, .. }: &Transmit) {
        let is_it = |it: &&mut Server| it.relay.as_ref().is_some_and(|it| it.address == *source);
        if let Some(server) = self.servers.iter_mut().find(is_it) {
            server.send_through(*destination, contents);
        } else if !self.is_hidden
            && let Some((_, socket)) = self.sockets.iter().find(|it| it.0 == *source)
        {
            let _lost = socket.send_to(contents, destination);
        }
    }

    /// What a peer sent, directly or through a relay, and between which addresses.
    pub fn unwrap<'a>(&mut self, ends: Ends, bytes: &'a [u8]) -> Option<(Ends, Cow<'a, [u8]>)> {
        let (mut is_direct, mut is_sent_on) = (!self.is_hidden, false);
        // One address may be named both for STUN and for TURN.
        for server in self.servers.iter_mut().filter(|it| (it.socket.0, it.mouth()) == ends) {
            let alternate = server.alternate();
            if let Some((peer, bytes)) = server.handle_datagram(bytes) {
                return Some(((server.relay.as_ref()?.address, peer), bytes.into()));
            }
            is_sent_on |= server.alternate() != alternate;
            is_direct = false;
        }
        if is_sent_on {
            self.route();
        }
        if self.servers.iter().any(|it| it.mouth() == ends.1) {
            self.tick();
        }
        is_direct.then_some((ends, bytes.into()))
    }

    pub fn tick(&mut self) {
        for server in self.servers.iter_mut().filter(|it| it.is_spent()) {
            if self.sockets.len() < MOST_SOCKETS
                && self.new_ports.take(now())
                && let Some(socket) = bind(server.socket.0.ip(), &self.reserve)
            {
                self.sockets.push(socket.clone());
                server.move_to(socket);
            }
        }
        let needed = self.demand.needed(&self.servers, self.is_hidden);
        for (at, server) in self.servers.iter_mut().enumerate() {
            self.diggers.extend(server.tick(self.wants_relays && needed.contains(&at)));
        }
        self.gather();
    }

    /// Tells `servers` how each of them is doing.
    pub(crate) fn report(&self, servers: &mut Servers) {
        for (named, addresses) in self.named.iter().filter(|_| !self.is_released) {
            let ways = self.servers.iter().filter(|it| it.is_routed() && it.named.url == named.url);
            let no_way = match addresses[..] {
                [] => "its name was not found",
                [SocketAddr::V4(_)] | [_, SocketAddr::V4(_)] => {
                    "it has only IPv4, and this machine has no route to that"
                }
                [SocketAddr::V6(_), ..] => {
                    "it has no IPv4, and this machine has no route to its IPv6"
                }
                _ => "this machine has no route to it",
            };
            servers.note(named, ways.clone().map(Server::complaint).min().unwrap_or(Some(no_way)));
            let is_throttled =
                ways.filter_map(|it| it.relay.as_ref()).any(|it| it.gauge.is_throttled);
            servers.note_throttling(named, is_throttled);
        }
    }

    fn bind_new(&mut self) -> io::Result<()> {
        let mut addresses = Vec::from_iter(self.only);
        if addresses.is_empty() {
            addresses.extend(if_addrs::get_if_addrs()?.iter().map(|it| it.ip()));
            let has_network = addresses.iter().any(|it| it.is_ipv4() && !it.is_loopback());
            addresses.retain(|it| !(has_network && it.is_loopback()));
        }
        let reserved = self.reserve.look()?;
        addresses.retain(|&it| {
            Candidate::host((it, 1).into(), "udp").is_ok() && !reserved.contains(&it)
        });
        let servers = self.named.iter().flat_map(|it| it.1.clone());
        let routed = servers.chain(FAR.iter().flat_map(|it| it.parse())).filter_map(routed_from);
        let addresses = best_of(addresses, &Vec::from_iter(routed.chain(self.introduced_at)));
        for &address in addresses.iter().chain(&self.reserve.addresses) {
            if self.sockets.len() < MOST_SOCKETS && self.outer().all(|it| it.0.ip() != address) {
                self.sockets.extend(bind(address, &self.reserve));
            }
        }
        self.addresses = addresses;
        Ok(())
    }

    fn outer(&self) -> impl Iterator<Item = &Socket> {
        self.sockets.iter().filter(|it| self.inner.as_ref().is_none_or(|inner| inner.0 != it.0))
    }

    /// Has each server asked from the socket that the system would choose. A relay for every network would use up its quota.
    fn route(&mut self) {
        if self.is_released {
            return;
        }
        let _those_of_before_stand = self.bind_new();
        self.servers.iter_mut().for_each(|it| it.turn = None);
        for (named, addresses) in self.named.clone() {
            for (at, address) in addresses.into_iter().enumerate() {
                // Only a server that is named may send this end on, so there is no loop.
                let alternate =
                    self.route_one(&named, address, 2 * at + 1).and_then(Server::alternate);
                alternate.and_then(|it| self.route_one(&named, it, 2 * at));
            }
        }
        self.route_reserve();
        let excess = self.servers.len().saturating_sub(MOST_SERVERS);
        self.servers.extract_if(.., |it| !it.is_routed()).take(excess).for_each(drop);
    }

    /// Asks two servers where they see the reserve. It takes no address at a relay: it can send to a rival's.
    fn route_reserve(&mut self) {
        let all = self.named.iter().filter(|it| !it.0.is_over_tcp() && !self.is_hidden);
        let all = Vec::from_iter(all.flat_map(|it| it.1.clone()));
        for own in self.reserve.addresses.clone() {
            let Some(socket) = self.outer().find(|it| it.0.ip() == own).cloned() else { continue };
            for &address in all.iter().filter(|it| it.is_ipv4() == own.is_ipv4()).take(2) {
                let named = IceServer { url: format!("stun:{address}"), ..IceServer::default() };
                self.route_from(socket.clone(), &named, address, 0);
            }
        }
    }

    fn route_one(
        &mut self,
        named: &IceServer,
        address: SocketAddr,
        turn: usize,
    ) -> Option<&Server> {
        let socket = self.socket_for(address, named)?;
        Some(self.route_from(socket, named, address, turn))
    }

    fn route_from(
        &mut self,
        socket: Socket,
        named: &IceServer,
        address: SocketAddr,
        turn: usize,
    ) -> &Server {
        let way = (&named.url, address, socket.0.ip());
        let known =
            self.servers.iter().position(|it| (&it.named.url, it.address, it.socket.0.ip()) == way);
        let at = known.unwrap_or_else(|| {
            self.servers.push(Server::new(named.clone(), address, socket));
            self.servers.len() - 1
        });
        let server = &mut self.servers[at];
        if server.named != *named {
            server.named = named.clone();
            server.renew();
        }
        server.turn = server.turn.or(Some(turn));
        server
    }

    fn socket_for(&mut self, address: SocketAddr, named: &IceServer) -> Option<Socket> {
        let routed = routed_from(address)?;
        if named.is_over_tcp() {
            if self.inner.is_none() {
                self.inner = bind(Ipv4Addr::LOCALHOST.into(), &self.reserve);
                self.sockets.extend(self.inner.clone());
            }
            return self.inner.clone();
        }
        let able = self.outer().filter(|it| it.0.is_ipv4() == address.is_ipv4());
        able.min_by_key(|it| it.0.ip() != routed).cloned()
    }

    fn gather(&mut self) {
        let servers = || self.servers.iter().filter(|it| it.is_routed());
        let mut hosts = Vec::from_iter(self.outer().map(|it| it.0));
        let is_reserved = |it: SocketAddr| self.reserve.addresses.contains(&it.ip());
        hosts.retain(|&it| self.addresses.contains(&it.ip()) || is_reserved(it));
        let is_idle = |host| servers().all(|it| it.socket.0 != host);
        let is_usual = |host: SocketAddr| {
            self.outer().find(|it| it.0.ip() == host.ip()).is_some_and(|it| it.0 == host)
        };
        hosts.retain(|&it| is_usual(it) || !is_idle(it));
        hosts.sort_by_key(|&it| is_idle(it));
        let hosts = hosts.into_iter().map(|it| Candidate::host(it, "udp"));
        let seen = servers()
            .filter_map(|it| Some(Candidate::server_reflexive(it.public?, it.socket.0, "udp")));
        let relayed = servers().filter(|it| !it.is_silent()).filter_map(|it| {
            Some(Candidate::relayed(it.relay.as_ref()?.address, it.socket.0, "udp"))
        });
        let mut candidates = Vec::<Candidate>::new();
        for new in hosts.chain(seen).filter(|_| !self.is_hidden).chain(relayed).flatten() {
            if candidates.len() < MOST_CANDIDATES
                && candidates.iter().all(|it| it.addr() != new.addr())
            {
                candidates.push(new);
            }
        }
        let is_in_reserve =
            |it: &Candidate| it.kind() != CandidateKind::Relayed && is_reserved(it.local());
        let (reserves, others) = candidates.into_iter().partition(is_in_reserve);
        (self.reserve.candidates, self.candidates) = (reserves, others);
    }
}

/// The address that the system would send from.
fn routed_from(to: SocketAddr) -> Option<IpAddr> {
    Some(crate::relays::connect(to).ok()?.local_addr().ok()?.ip())
}

/// A few of `all`, with those before the rest that are `first`: they lead to the introducer, a server or the internet.
fn best_of(mut all: Vec<IpAddr>, first: &[IpAddr]) -> Vec<IpAddr> {
    // A machine is the router of the networks that it makes for containers, and those lead to no other player.
    let is_a_routers = |it| matches!(it, IpAddr::V4(ip) if ip.octets()[3] == 1);
    all.sort_by_key(|&it| (!first.contains(&it), is_a_routers(it)));
    let best = |is_ipv4| all.iter().filter(move |it| it.is_ipv4() == is_ipv4).take(MOST_HOSTS);
    best(true).chain(best(false)).copied().collect()
}

fn bind(address: IpAddr, reserve: &Reserve) -> Option<Socket> {
    let socket = UdpSocket::bind((address, 0)).ok()?;
    socket.set_nonblocking(true).and(reserve.tie(&socket)).ok()?;
    Some((socket.local_addr().ok()?, socket.into()))
}

#[cfg(test)]
mod tests;
