//! A UDP socket on each of a few networks, and the candidates that they have: local, by STUN, and by TURN.

// Only the fuzzer sees it from outside.
#![allow(missing_docs)]

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use str0m::Candidate;
use str0m::net::Transmit;
use turn_client_proto::api::{TurnClientApi, TurnConfig, TurnEvent, TurnPollRet, TurnRecvRet};
use turn_client_proto::stun::types::TransportType::Udp;
use turn_client_proto::stun::types::attribute::XorMappedAddress;
use turn_client_proto::stun::types::message::{
    BINDING, Message, MessageClass, MessageType, MessageWriteVec, TransactionId,
};
use turn_client_proto::stun::types::prelude::*;
use turn_client_proto::stun::{self, agent};
use turn_client_proto::types::TurnCredentials;
use turn_client_proto::types::message::ALLOCATE;
use turn_client_proto::udp::TurnClientUdp;

use crate::IceServer;

/// How often a STUN server is asked: until it answers, and then to keep the router's mapping alive.
const ASK: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(15));
/// How often all servers are asked anew while a connection is opening.
const RENEWAL: Duration = Duration::from_secs(2);
/// A request to a TURN server is repeated at this pace, and this often. The usual ever longer waits would outlast the rejoin window.
const REPEATS: (Duration, u32) = (Duration::from_millis(500), 80);
/// Of each version of IP. `str0m` keeps 100 pairs of candidates, and drops those by STUN and TURN first.
const MOST_HOSTS: usize = 3;
const MOST_SOCKETS: usize = 256;
const MOST_SERVERS: usize = 16;
const MOST_CANDIDATES: usize = 24;

pub struct Sockets {
    /// The one address to use, if not the best few.
    only: Option<IpAddr>,
    /// The address from which the introducer was last reached.
    pub introduced_at: Option<IpAddr>,
    /// Those whose sockets are offered to new connections.
    in_use: Vec<IpAddr>,
    sockets: Vec<(SocketAddr, UdpSocket)>,
    servers: Vec<Server>,
    /// What those two have just now.
    candidates: Vec<Candidate>,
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
}

impl Sockets {
    pub fn bind(only: Option<IpAddr>) -> io::Result<Sockets> {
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
            return Err(io::Error::other("this machine has no network address to use"));
        }
        Ok(bound)
    }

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
        self.gather();
        Ok(readers)
    }

    pub fn readers(&self) -> io::Result<Vec<UdpSocket>> {
        self.sockets.iter().map(|(_, socket)| socket.try_clone()).collect()
    }

    pub fn candidates(&self) -> &[Candidate] {
        &self.candidates
    }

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
        }
        self.tick();
    }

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
            self.servers.iter_mut().for_each(Server::renew);
        }
    }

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
        }
    }

    /// Gives `deliver` the source, the destination and the bytes of what a peer sent, directly or through a relay.
    pub fn unwrap(
        &mut self,
        source: SocketAddr,
        local: SocketAddr,
        bytes: &[u8],
        deliver: impl FnOnce(SocketAddr, SocketAddr, &[u8]),
    ) {
        let now = self.time();
        let server = self.servers.iter_mut().find(|it| (it.local, it.address) == (local, source));
        let Some(server) = server else { return deliver(source, local, bytes) };
        let transmit = agent::Transmit::new(bytes, Udp, source, local);
        if let Some(public) = server.read_answer(bytes) {
            (server.public, server.ask_at) = (Some(public), Instant::now() + ASK.1);
            return self.gather();
        } else if Message::from_bytes(bytes).is_ok_and(|it| it.has_method(ALLOCATE)) {
            server.applicant.as_mut().map(|it| it.recv(transmit, now));
        } else if let Some(relay) = &mut server.relay
            && let TurnRecvRet::PeerData(data) = relay.client.recv(transmit, now)
        {
            return deliver(data.peer, relay.address, data.data());
        }
        self.tick();
    }

    pub fn tick(&mut self) {
        let (now, mut has_changed) = (self.time(), false);
        for server in &mut self.servers {
            if server.ask_at <= Instant::now() {
                server.ask_at = Instant::now() + ASK.0;
                send(&self.sockets, server.local, server.address, &server.request());
            }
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
                }
            }
        }
        if has_changed {
            self.gather();
        }
    }

    fn gather(&mut self) {
        let hosts = self.sockets.iter().filter(|(local, _)| self.in_use.contains(&local.ip()));
        self.candidates = hosts.filter_map(|it| Candidate::host(it.0, "udp").ok()).collect();
        for Server { local, public, relay, .. } in &self.servers {
            let seen = public.and_then(|it| Candidate::server_reflexive(it, *local, "udp").ok());
            add(&mut self.candidates, seen);
            let relayed =
                relay.as_ref().and_then(|it| Candidate::relayed(it.address, *local, "udp").ok());
            add(&mut self.candidates, relayed);
        }
    }

    fn time(&self) -> stun::Instant {
        stun::Instant::from_std(self.began)
    }
}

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
}

#[cfg(test)]
mod tests;
