//! A UDP socket on each of a few networks, and the candidates that they have: local, by STUN, and by TURN.

// Only the fuzzer sees it from outside.
#![allow(missing_docs)]

use std::borrow::Cow;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use str0m::Candidate;
use str0m::net::Transmit;

use super::bare::Inbox;
use super::paths::Ends;
use super::server::{Server, Socket};
use super::tunnel::Digger;
use crate::IceServer;
use crate::servers::Servers;

<<<<<<< HEAD
/// How often a STUN server is asked: until it answers, and then to keep the router's mapping alive.
const ASK: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(15));
/// How often all servers are asked anew while a connection is opening.
const RENEWAL: Duration = Duration::from_secs(2);
/// A request to a TURN server is repeated at this pace, and this often. The usual ever longer waits would outlast the rejoin window.
const REPEATS: (Duration, u32) = (Duration::from_millis(500), 80);
/// Of each version of IP. `str0m` keeps 100 pairs of candidates, and drops those by STUN and TURN first.
const MOST_HOSTS: usize = 3;
||||||| bd98d02d (Put the tree back to 5b4cea25)
/// How often a STUN server is asked: until it answers, and then to keep the router's mapping alive.
const ASK: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(15));
/// How often all servers are asked anew while a connection is opening.
const RENEWAL: Duration = Duration::from_secs(2);
/// A request to a TURN server is repeated at this pace, and this often. The usual ever longer waits would outlast the rejoin window.
const REPEATS: (Duration, u32) = (Duration::from_millis(500), 80);
=======
/// How often addresses are looked for and servers asked anew: while some link has no path, and otherwise.
const RENEWAL: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(15));
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
const MOST_SOCKETS: usize = 256;
const MOST_SERVERS: usize = 48;
const MOST_CANDIDATES: usize = 24;
/// The rest of those are kept for what the servers give.
const MOST_HOSTS: usize = 16;

pub struct Sockets {
    /// The one address to use, if not the best few.
    only: Option<IpAddr>,
<<<<<<< HEAD
    /// The address from which the introducer was last reached.
    pub introduced_at: Option<IpAddr>,
    /// Those whose sockets are offered to new connections.
    in_use: Vec<IpAddr>,
    sockets: Vec<(SocketAddr, UdpSocket)>,
||||||| bd98d02d (Put the tree back to 5b4cea25)
    sockets: Vec<(SocketAddr, UdpSocket)>,
=======
    /// Whether nothing may pass but through a relay.
    is_hidden: bool,
    /// None is ever taken out, as its address may come back.
    sockets: Vec<Socket>,
    /// The addresses that the machine has just now.
    addresses: Vec<IpAddr>,
    /// The one of the sockets at which tunnels end.
    inner: Option<Socket>,
    /// Each server that is named, with what its name stands for.
    named: Vec<(IceServer, Vec<SocketAddr>)>,
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
    servers: Vec<Server>,
    candidates: Vec<Candidate>,
<<<<<<< HEAD
    began: Instant,
    renew_at: Instant,
}

/// A STUN or TURN server, as one socket sees it.
struct Server {
    local: SocketAddr,
    address: SocketAddr,
    question: TransactionId,
    ask_at: Instant,
    /// Where it last saw the socket.
    public: Option<SocketAddr>,
    /// For a TURN server.
    login: Option<TurnCredentials>,
    relay: Option<Relay>,
    /// A request for a new relay. A server that still has the old one refuses it, and one that has lost it says so in no other way.
    applicant: Option<TurnClientUdp>,
}

struct Relay {
    client: TurnClientUdp,
    address: SocketAddr,
    /// The peers that it lets through, or is being asked to.
    permitted: BTreeSet<IpAddr>,
}

/// The `HOST:PORT` of a server that can be reached over plain UDP.
pub fn host_of(server: &IceServer) -> Option<String> {
    let host = server.url.strip_prefix("stun:").or(server.url.strip_prefix("turn:"))?;
    let host = Some(host.trim_end_matches("?transport=udp")).filter(|it| !it.contains('?'))?;
    Some(if host.contains(':') && !host.ends_with(']') {
        host.into()
    } else {
        format!("{host}:3478")
    })
||||||| bd98d02d (Put the tree back to 5b4cea25)
    began: Instant,
    renew_at: Instant,
}

/// A STUN or TURN server, as one socket sees it.
struct Server {
    local: SocketAddr,
    address: SocketAddr,
    question: TransactionId,
    ask_at: Instant,
    /// Where it last saw the socket.
    public: Option<SocketAddr>,
    /// For a TURN server.
    login: Option<TurnCredentials>,
    relay: Option<Relay>,
    /// A request for a new relay. A server that still has the old one refuses it, and one that has lost it says so in no other way.
    applicant: Option<TurnClientUdp>,
}

struct Relay {
    client: TurnClientUdp,
    address: SocketAddr,
    /// The peers that it has been asked to let through.
    permitted: BTreeSet<IpAddr>,
}

/// The `HOST:PORT` of a server that can be reached over plain UDP.
pub fn host_of(server: &IceServer) -> Option<String> {
    let host = server.url.strip_prefix("stun:").or(server.url.strip_prefix("turn:"))?;
    let host = Some(host.trim_end_matches("?transport=udp")).filter(|it| !it.contains('?'))?;
    Some(if host.contains(':') && !host.ends_with(']') {
        host.into()
    } else {
        format!("{host}:3478")
    })
=======
    renewed: Instant,
    pub(super) diggers: Vec<Digger>,
    pub inbox: Inbox,
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
}

impl Sockets {
    pub fn bind(only: Option<IpAddr>) -> io::Result<Sockets> {
<<<<<<< HEAD
        let ((sockets, candidates, servers), began) = (Default::default(), Instant::now());
        let (introduced_at, in_use) = Default::default();
        let mut bound = Sockets {
            only,
            introduced_at,
            in_use,
            sockets,
            candidates,
            servers,
            began,
            renew_at: began,
        };
        if bound.bind_new()?.is_empty() {
||||||| bd98d02d (Put the tree back to 5b4cea25)
        let ((sockets, candidates, servers), began) = (Default::default(), Instant::now());
        let mut bound = Sockets { only, sockets, candidates, servers, began, renew_at: began };
        if bound.bind_new()?.is_empty() {
=======
        let mut bound = Sockets {
            only,
            is_hidden: false,
            sockets: Vec::new(),
            addresses: Vec::new(),
            inner: None,
            named: Vec::new(),
            servers: Vec::new(),
            candidates: Vec::new(),
            renewed: Instant::now(),
            diggers: Vec::new(),
            inbox: Inbox::default(),
        };
        bound.bind_new()?;
        if bound.sockets.is_empty() {
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
            return Err(io::Error::other("this machine has no network address to use"));
        }
        bound.gather();
        Ok(bound)
    }

<<<<<<< HEAD
    /// Binds each of the best addresses that has no socket yet, and gives readers of those. An old one stays, as its address may come back.
    pub fn bind_new(&mut self) -> io::Result<Vec<UdpSocket>> {
        self.in_use = match self.only {
            Some(only) => vec![only],
            None => best_addresses(self.introduced_at)?,
        };
        let mut addresses = self.in_use.clone();
        addresses.retain(|&it| self.sockets.iter().all(|(local, _)| local.ip() != it));
        addresses.truncate(MOST_SOCKETS.saturating_sub(self.sockets.len()));
        let mut readers = Vec::new();
        for socket in addresses.into_iter().filter_map(|it| UdpSocket::bind((it, 0)).ok()) {
            socket.set_nonblocking(true)?;
            if let Ok(candidate) = Candidate::host(socket.local_addr()?, "udp") {
                readers.push(socket.try_clone()?);
                self.sockets.push((candidate.addr(), socket));
            }
        }
||||||| bd98d02d (Put the tree back to 5b4cea25)
    /// Binds each address that has no socket yet, and gives readers of those. An old one stays, as its address may come back.
    pub fn bind_new(&mut self) -> io::Result<Vec<UdpSocket>> {
        let mut addresses = Vec::from_iter(self.only);
        if addresses.is_empty() {
            addresses.extend(if_addrs::get_if_addrs()?.iter().map(|it| it.ip()));
            let has_network = addresses.iter().any(|it| it.is_ipv4() && !it.is_loopback());
            addresses.retain(|it| !(has_network && it.is_loopback()));
        }
        addresses.retain(|&it| self.sockets.iter().all(|(local, _)| local.ip() != it));
        addresses.truncate(MOST_SOCKETS.saturating_sub(self.sockets.len()));
        let mut readers = Vec::new();
        for socket in addresses.into_iter().filter_map(|it| UdpSocket::bind((it, 0)).ok()) {
            socket.set_nonblocking(true)?;
            if let Ok(candidate) = Candidate::host(socket.local_addr()?, "udp") {
                readers.push(socket.try_clone()?);
                self.sockets.push((candidate.addr(), socket));
            }
        }
=======
    /// From now on it offers only its relays, and takes nothing that has not come through one.
    pub fn hide(&mut self) {
        self.is_hidden = true;
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
        self.gather();
    }

    /// The sockets after the first `known`, to read from.
    pub fn since(&self, known: usize) -> &[Socket] {
        &self.sockets[known..]
    }

    pub fn candidates(&self) -> &[Candidate] {
        &self.candidates
    }

<<<<<<< HEAD
    pub fn add_server(&mut self, address: SocketAddr, server: &IceServer) {
        let is_in_use = |local: &SocketAddr| self.in_use.contains(&local.ip());
        for local in self.sockets.iter().map(|it| it.0).filter(|it| it.is_ipv4() && is_in_use(it)) {
            if self.servers.len() == MOST_SERVERS {
                self.servers.retain(|it| is_in_use(&it.local));
            }
            let is_it = |it: &Server| (it.local, it.address) == (local, address);
            if !self.servers.iter().any(is_it) && self.servers.len() < MOST_SERVERS {
                self.servers.push(Server::new(local, address));
            }
            if let Some(known) = self.servers.iter_mut().find(|it| is_it(it)) {
                if server.url.starts_with("turn:") {
                    known.login = Some(TurnCredentials::new(&server.username, &server.password));
                }
                (known.ask_at, self.renew_at) = (Instant::now(), Instant::now());
            }
||||||| bd98d02d (Put the tree back to 5b4cea25)
    pub fn add_server(&mut self, address: SocketAddr, server: &IceServer) {
        for &(local, _) in self.sockets.iter().filter(|(local, _)| local.is_ipv4()) {
            let is_it = |it: &Server| (it.local, it.address) == (local, address);
            if !self.servers.iter().any(is_it) && self.servers.len() < MOST_SERVERS {
                self.servers.push(Server::new(local, address));
            }
            if let Some(known) = self.servers.iter_mut().find(|it| is_it(it)) {
                if server.url.starts_with("turn:") {
                    known.login = Some(TurnCredentials::new(&server.username, &server.password));
                }
                known.renew();
            }
=======
    /// Takes a server, or its new login. With no `addresses` those that it had stand.
    pub fn add_server(&mut self, mut addresses: Vec<SocketAddr>, server: &IceServer) {
        for (_, old) in self.named.extract_if(.., |it| it.0.url == server.url) {
            addresses.extend(old.into_iter().take(if addresses.is_empty() { 2 } else { 0 }));
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
        }
        addresses.sort_by_key(SocketAddr::is_ipv6);
        addresses.dedup_by_key(|it| it.is_ipv6());
        self.named.push((server.clone(), addresses));
        self.route();
        self.tick();
    }

<<<<<<< HEAD
    /// Gives the relays back. A server would keep them for ten minutes, and count them against the quota.
    pub fn release(&mut self) {
        let now = self.time();
        for mut relay in self.servers.drain(..).filter_map(|server| server.relay) {
            let _it_may_have_run_out = relay.client.delete(now);
            // The client spaces its requests out, and nobody will be there to repeat this one.
            for tenth in 1..=10 {
                run(&mut relay.client, &self.sockets, now + Duration::from_millis(100) * tenth);
            }
        }
    }

    /// Call it while a connection is opening. The router may have another address by now, or a relay may be gone.
    /// Only this asks for a relay, so an endpoint that never dials takes none.
    pub fn renew(&mut self) {
        if self.renew_at <= Instant::now() {
            self.renew_at = Instant::now() + RENEWAL;
||||||| bd98d02d (Put the tree back to 5b4cea25)
    /// Call it while a connection is opening. The router may have another address by now, or a relay may be gone.
    pub fn renew(&mut self) {
        if self.renew_at <= Instant::now() {
            self.renew_at = Instant::now() + RENEWAL;
=======
    /// Forgets the servers that are no longer named. A relay is kept, as a link may be on it.
    pub fn keep_servers(&mut self, named: &[IceServer]) {
        self.named.retain(|(server, _)| named.iter().any(|it| it.url == server.url));
    }

    /// Looks for new addresses and asks the servers anew, if that is due. It is sooner due if it `is_urgent`.
    pub fn renew(&mut self, is_urgent: bool) {
        if self.renewed.elapsed() > if is_urgent { RENEWAL.0 } else { RENEWAL.1 } {
            self.renewed = Instant::now();
            let _those_of_before_stand = self.bind_new();
            self.route();
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
            self.servers.iter_mut().for_each(Server::renew);
        }
    }

<<<<<<< HEAD
    pub fn send(&mut self, transmit: &Transmit) {
        let (now, to) = (self.time(), transmit.destination);
        let mut relays = self.servers.iter_mut().filter_map(|server| server.relay.as_mut());
        let Some(relay) = relays.find(|relay| relay.address == transmit.source) else {
            return send(&self.sockets, transmit.source, to, &transmit.contents);
        };
        // Until the server has answered, what is sent is lost. ICE sends it again.
        if !relay.permitted.contains(&to.ip())
            && relay.client.create_permission(Udp, to.ip(), now).is_ok()
        {
            relay.permitted.insert(to.ip());
        }
        if let Ok(Some(wrapped)) = relay.client.send_to(Udp, to, &transmit.contents[..], now) {
            let wrapped = wrapped.build();
            send(&self.sockets, wrapped.from, wrapped.to, &wrapped.data);
||||||| bd98d02d (Put the tree back to 5b4cea25)
    pub fn send(&mut self, transmit: &Transmit) {
        let (now, to) = (self.time(), transmit.destination);
        let mut relays = self.servers.iter_mut().filter_map(|server| server.relay.as_mut());
        let Some(relay) = relays.find(|relay| relay.address == transmit.source) else {
            return send(&self.sockets, transmit.source, to, &transmit.contents);
        };
        // Until the server has answered, what is sent is lost. ICE sends it again.
        if relay.permitted.insert(to.ip()) {
            let _ = relay.client.create_permission(Udp, to.ip(), now);
        }
        if let Ok(Some(wrapped)) = relay.client.send_to(Udp, to, &transmit.contents[..], now) {
            let wrapped = wrapped.build();
            send(&self.sockets, wrapped.from, wrapped.to, &wrapped.data);
=======
    pub fn send(&mut self, Transmit { source, destination, contents, .. }: &Transmit) {
        let is_it = |it: &&mut Server| it.relay.as_ref().is_some_and(|it| it.address == *source);
        if let Some(server) = self.servers.iter_mut().find(is_it) {
            server.send_through(*destination, contents);
        } else if !self.is_hidden
            && let Some((_, socket)) = self.sockets.iter().find(|it| it.0 == *source)
        {
            let _lost = socket.send_to(contents, destination);
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
        }
    }

    /// Sends to an address at one of this end's relays, and to no other.
    pub fn send_within_a_relay(&mut self, to: SocketAddr, bytes: &[u8]) {
        let is_it =
            |it: &&mut Server| it.relay.as_ref().is_some_and(|it| it.address.ip() == to.ip());
        self.servers.iter_mut().filter(is_it).for_each(|it| it.send_through(to, bytes));
    }

    /// What a peer sent, directly or through a relay, and between which addresses.
    pub fn unwrap<'a>(&mut self, ends: Ends, bytes: &'a [u8]) -> Option<(Ends, Cow<'a, [u8]>)> {
        let mut is_direct = !self.is_hidden;
        // One address may be named both for STUN and for TURN.
        for server in self.servers.iter_mut().filter(|it| (it.socket.0, it.mouth()) == ends) {
            if let Some((peer, bytes)) = server.handle_datagram(bytes) {
                return Some(((server.relay.as_ref()?.address, peer), bytes.into()));
            }
            is_direct = false;
        }
        if self.servers.iter().any(|it| it.mouth() == ends.1) {
            self.tick();
        }
        is_direct.then_some((ends, bytes.into()))
    }

    pub fn tick(&mut self) {
        for at in 0..self.servers.len() {
            let server = &self.servers[at];
            let is_needed =
                server.is_routed && !self.servers.iter().any(|it| it.stands_for(server));
            self.diggers.extend(self.servers[at].tick(is_needed));
        }
        self.gather();
    }

    /// Tells `servers` how each of them is doing.
    pub(crate) fn report(&self, servers: &mut Servers) {
        for (named, addresses) in &self.named {
            let ways = self.servers.iter().filter(|it| it.is_routed && it.named.url == named.url);
            let no_way = match addresses[..] {
                [] => "its name was not found",
                [SocketAddr::V4(_)] => "it has only IPv4, and this machine has no route to that",
                [SocketAddr::V6(_)] => "it has no IPv4, and this machine has no route to its IPv6",
                _ => "this machine has no route to it",
            };
            servers.note(named, ways.clone().map(Server::failure).min().unwrap_or(Some(no_way)));
            let is_throttled = ways.filter_map(|it| it.relay.as_ref()).any(|it| it.is_throttled);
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
        addresses.retain(|&it| Candidate::host((it, 1).into(), "udp").is_ok());
        for &address in &addresses {
            if self.sockets.len() < MOST_SOCKETS && self.outer().all(|it| it.0.ip() != address) {
                self.sockets.extend(bind(address));
            }
<<<<<<< HEAD
            if let Some(relay) = &mut server.relay {
                run(&mut relay.client, &self.sockets, now);
                while let Some(event) = relay.client.poll_event() {
                    // It also tells so of one that has run out.
                    if let TurnEvent::PermissionCreateFailed(_, peer) = event {
                        relay.permitted.remove(&peer);
                    }
                }
            }
            let Some(mut client) = server.applicant.take() else { continue };
            let is_open = run(&mut client, &self.sockets, now);
            match client.poll_event() {
                Some(TurnEvent::AllocationCreated(_, address)) => {
                    server.relay = Some(Relay { client, address, permitted: BTreeSet::new() });
                    has_changed = true;
                }
                None if is_open => server.applicant = Some(client),
                _ if server.relay.is_some() => {}
                _ => {
                    tracing::warn!(target: "skidline", "the TURN server at {} won't relay", server.address)
||||||| bd98d02d (Put the tree back to 5b4cea25)
            if let Some(relay) = &mut server.relay {
                run(&mut relay.client, &self.sockets, now);
                while relay.client.poll_event().is_some() {}
            }
            let Some(mut client) = server.applicant.take() else { continue };
            let is_open = run(&mut client, &self.sockets, now);
            match client.poll_event() {
                Some(TurnEvent::AllocationCreated(_, address)) => {
                    server.relay = Some(Relay { client, address, permitted: BTreeSet::new() });
                    has_changed = true;
                }
                None if is_open => server.applicant = Some(client),
                _ if server.relay.is_some() => {}
                _ => {
                    tracing::warn!(target: "skidline", "the TURN server at {} won't relay", server.address)
=======
        }
        self.addresses = addresses;
        Ok(())
    }

    fn outer(&self) -> impl Iterator<Item = &Socket> {
        self.sockets.iter().filter(|it| self.inner.as_ref().is_none_or(|inner| inner.0 != it.0))
    }

    /// Has each server asked from the socket that the system would choose. A relay for every network would use up its quota.
    fn route(&mut self) {
        self.servers.iter_mut().for_each(|it| it.is_routed = false);
        for (named, addresses) in self.named.clone() {
            for address in addresses {
                let Some(socket) = self.socket_for(address, &named) else { continue };
                let way = (&named.url, address, socket.0);
                match self
                    .servers
                    .iter_mut()
                    .find(|it| (&it.named.url, it.address, it.socket.0) == way)
                {
                    Some(known) => {
                        if known.named != named {
                            known.renew();
                        }
                        (known.named, known.is_routed) = (named.clone(), true);
                    }
                    None => self.servers.push(Server::new(named.clone(), address, socket)),
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
                }
            }
        }
        let excess = self.servers.len().saturating_sub(MOST_SERVERS);
        self.servers.extract_if(.., |it| !it.is_routed).take(excess).for_each(drop);
    }

    fn socket_for(&mut self, address: SocketAddr, named: &IceServer) -> Option<Socket> {
        let routed = crate::relays::connect(address).and_then(|it| it.local_addr()).ok()?;
        if named.is_over_tcp() {
            if self.inner.is_none() {
                self.inner = bind(Ipv4Addr::LOCALHOST.into());
                self.sockets.extend(self.inner.clone());
            }
            return self.inner.clone();
        }
        let able = self.outer().filter(|it| it.0.is_ipv4() == address.is_ipv4());
        able.min_by_key(|it| it.0.ip() != routed.ip()).cloned()
    }

    fn gather(&mut self) {
<<<<<<< HEAD
        let hosts = self.sockets.iter().filter(|(local, _)| self.in_use.contains(&local.ip()));
        self.candidates = hosts.filter_map(|it| Candidate::host(it.0, "udp").ok()).collect();
        for Server { local, public, relay, .. } in &self.servers {
            let seen = public.and_then(|it| Candidate::server_reflexive(it, *local, "udp").ok());
            add(&mut self.candidates, seen);
            let relayed =
                relay.as_ref().and_then(|it| Candidate::relayed(it.address, *local, "udp").ok());
            add(&mut self.candidates, relayed);
||||||| bd98d02d (Put the tree back to 5b4cea25)
        let hosts =
            self.sockets.iter().filter_map(|&(local, _)| Candidate::host(local, "udp").ok());
        self.candidates = hosts.collect();
        for Server { local, public, relay, .. } in &self.servers {
            let seen = public.and_then(|it| Candidate::server_reflexive(it, *local, "udp").ok());
            add(&mut self.candidates, seen);
            let relayed =
                relay.as_ref().and_then(|it| Candidate::relayed(it.address, *local, "udp").ok());
            add(&mut self.candidates, relayed);
=======
        let servers = || self.servers.iter().filter(|it| it.is_routed);
        let mut hosts = Vec::from_iter(self.outer().map(|it| it.0));
        hosts.retain(|it| self.addresses.contains(&it.ip()));
        hosts.sort_by_key(|&host| servers().all(|it| it.socket.0 != host));
        let hosts = hosts.into_iter().take(MOST_HOSTS).map(|it| Candidate::host(it, "udp"));
        let seen = servers()
            .filter_map(|it| Some(Candidate::server_reflexive(it.public?, it.socket.0, "udp")));
        let relayed = servers().filter(|it| it.failure().is_none()).filter_map(|it| {
            Some(Candidate::relayed(it.relay.as_ref()?.address, it.socket.0, "udp"))
        });
        let mut candidates = Vec::<Candidate>::new();
        for new in hosts.chain(seen).filter(|_| !self.is_hidden).chain(relayed).flatten() {
            if candidates.len() < MOST_CANDIDATES
                && candidates.iter().all(|it| it.addr() != new.addr())
            {
                candidates.push(new);
            }
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
        }
        self.candidates = candidates;
    }
}

<<<<<<< HEAD
impl Server {
    fn new(local: SocketAddr, address: SocketAddr) -> Server {
        let (question, ask_at) = (TransactionId::generate(), Instant::now());
        let (public, login, relay, applicant) = Default::default();
        Server { local, address, question, ask_at, public, login, relay, applicant }
    }

    fn renew(&mut self) {
        self.ask_at = Instant::now();
        if let (Some(login), None) = (&self.login, &self.applicant) {
            let mut config = TurnConfig::new(login.clone());
            config.set_request_retransmits(REPEATS.0, REPEATS.0, REPEATS.1, REPEATS.0);
            self.applicant = Some(TurnClientUdp::allocate(self.local, self.address, config));
        }
    }

    fn request(&self) -> Vec<u8> {
        let kind = MessageType::from_class_method(MessageClass::Request, BINDING);
        Message::builder(kind, self.question, MessageWriteVec::new()).finish()
    }

    fn read_answer(&self, bytes: &[u8]) -> Option<SocketAddr> {
        let answer =
            Message::from_bytes(bytes).ok().filter(|it| it.transaction_id() == self.question)?;
        Some(answer.attribute::<XorMappedAddress>().ok()?.addr(self.question))
    }
}

/// This machine's, with first those that lead to the introducer and to the internet.
fn best_addresses(introduced_at: Option<IpAddr>) -> io::Result<Vec<IpAddr>> {
    // Connecting sends nothing. It only has the system choose a route.
    let routed = [("0.0.0.0:0", "192.0.2.1:9"), ("[::]:0", "[2001:db8::1]:9")].map(|(any, far)| {
        let socket = UdpSocket::bind(any).ok().filter(|it| it.connect(far).is_ok())?;
        Some(socket.local_addr().ok()?.ip())
    });
    let mut all = Vec::from_iter(if_addrs::get_if_addrs()?.iter().map(|it| it.ip()));
    let has_network = all.iter().any(|it| it.is_ipv4() && !it.is_loopback());
    all.retain(|it| !(has_network && it.is_loopback()));
    Ok(best_of(all, &[introduced_at, routed[0], routed[1]]))
}

fn best_of(mut all: Vec<IpAddr>, first: &[Option<IpAddr>]) -> Vec<IpAddr> {
    // A machine is the router of the networks that it makes for containers, and those lead to no other player.
    let is_a_routers = |it| matches!(it, IpAddr::V4(ip) if ip.octets()[3] == 1);
    all.sort_by_key(|&it| (!first.contains(&Some(it)), is_a_routers(it)));
    let best = |is_ipv4| all.iter().filter(move |it| it.is_ipv4() == is_ipv4).take(MOST_HOSTS);
    best(true).chain(best(false)).copied().collect()
}

/// Sends what is due, and says whether the client is still of use.
fn run(
    client: &mut TurnClientUdp,
    sockets: &[(SocketAddr, UdpSocket)],
    now: stun::Instant,
) -> bool {
    let is_open = !matches!(client.poll(now), TurnPollRet::Closed);
    while let Some(transmit) = client.poll_transmit(now) {
        send(sockets, transmit.from, transmit.to, &transmit.data);
    }
    is_open
}

fn add(candidates: &mut Vec<Candidate>, new: Option<Candidate>) {
    let is_new = |new: &Candidate| candidates.iter().all(|it| it.addr() != new.addr());
    let new = new.filter(|new| is_new(new) && candidates.len() < MOST_CANDIDATES);
    candidates.extend(new);
}

fn send(sockets: &[(SocketAddr, UdpSocket)], from: SocketAddr, to: SocketAddr, bytes: &[u8]) {
    if let Some((_, socket)) = sockets.iter().find(|(local, _)| *local == from) {
        let _lost = socket.send_to(bytes, to);
    }
||||||| bd98d02d (Put the tree back to 5b4cea25)
impl Server {
    fn new(local: SocketAddr, address: SocketAddr) -> Server {
        let (question, ask_at) = (TransactionId::generate(), Instant::now());
        let (public, login, relay, applicant) = Default::default();
        Server { local, address, question, ask_at, public, login, relay, applicant }
    }

    fn renew(&mut self) {
        self.ask_at = Instant::now();
        if let (Some(login), None) = (&self.login, &self.applicant) {
            let mut config = TurnConfig::new(login.clone());
            config.set_request_retransmits(REPEATS.0, REPEATS.0, REPEATS.1, REPEATS.0);
            self.applicant = Some(TurnClientUdp::allocate(self.local, self.address, config));
        }
    }

    fn request(&self) -> Vec<u8> {
        let kind = MessageType::from_class_method(MessageClass::Request, BINDING);
        Message::builder(kind, self.question, MessageWriteVec::new()).finish()
    }

    fn read_answer(&self, bytes: &[u8]) -> Option<SocketAddr> {
        let answer =
            Message::from_bytes(bytes).ok().filter(|it| it.transaction_id() == self.question)?;
        Some(answer.attribute::<XorMappedAddress>().ok()?.addr(self.question))
    }
}

/// Sends what is due, and says whether the client is still of use.
fn run(
    client: &mut TurnClientUdp,
    sockets: &[(SocketAddr, UdpSocket)],
    now: stun::Instant,
) -> bool {
    let is_open = !matches!(client.poll(now), TurnPollRet::Closed);
    while let Some(transmit) = client.poll_transmit(now) {
        send(sockets, transmit.from, transmit.to, &transmit.data);
    }
    is_open
}

fn add(candidates: &mut Vec<Candidate>, new: Option<Candidate>) {
    let is_new = |new: &Candidate| candidates.iter().all(|it| it.addr() != new.addr());
    let new = new.filter(|new| is_new(new) && candidates.len() < MOST_CANDIDATES);
    candidates.extend(new);
}

fn send(sockets: &[(SocketAddr, UdpSocket)], from: SocketAddr, to: SocketAddr, bytes: &[u8]) {
    if let Some((_, socket)) = sockets.iter().find(|(local, _)| *local == from) {
        let _lost = socket.send_to(bytes, to);
    }
=======
fn bind(address: IpAddr) -> Option<Socket> {
    let socket = UdpSocket::bind((address, 0)).ok()?;
    socket.set_nonblocking(true).ok()?;
    Some((socket.local_addr().ok()?, socket.into()))
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
}

#[cfg(test)]
mod tests;
