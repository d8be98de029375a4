//! A UDP socket on each network, and the candidates that they have: local, by STUN, and by TURN.

// Only the fuzzer sees it from outside.
#![allow(missing_docs)]

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use str0m::Candidate;
use str0m::net::Transmit;
use turn_client_proto::api::{TurnClientApi, TurnConfig, TurnEvent, TurnRecvRet};
use turn_client_proto::stun::types::TransportType::Udp;
use turn_client_proto::stun::types::attribute::XorMappedAddress;
use turn_client_proto::stun::types::message::{
    BINDING, Message, MessageClass, MessageType, MessageWriteVec, TransactionId,
};
use turn_client_proto::stun::types::prelude::*;
use turn_client_proto::stun::{self, agent};
use turn_client_proto::types::TurnCredentials;
use turn_client_proto::udp::TurnClientUdp;

use crate::IceServer;

/// How often a STUN server is asked: until it answers, and then to keep the router's mapping alive.
const ASK: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(15));
const MOST_SOCKETS: usize = 256;
const MOST_SERVERS: usize = 16;
const MOST_CANDIDATES: usize = 24;

pub struct Sockets {
    /// The one address to use, if not all.
    only: Option<IpAddr>,
    sockets: Vec<(SocketAddr, UdpSocket)>,
    /// It only grows.
    candidates: Vec<Candidate>,
    servers: Vec<Server>,
    began: Instant,
}

/// A STUN or TURN server, as one socket sees it.
struct Server {
    local: SocketAddr,
    address: SocketAddr,
    question: TransactionId,
    ask_at: Instant,
    relay: Option<Relay>,
}

struct Relay {
    client: TurnClientUdp,
    address: Option<SocketAddr>,
    /// The peers that it has been asked to let through.
    permitted: BTreeSet<IpAddr>,
}

/// The `HOST:PORT` of a server that can be reached over plain UDP.
pub fn host_of(server: &IceServer) -> Option<String> {
    let host = server.url.strip_prefix("stun:").or(server.url.strip_prefix("turn:"))?;
    let host = Some(host.trim_end_matches("?transport=udp")).filter(|it| !it.contains('?'))?;
    Some(if host.contains(':') { host.into() } else { format!("{host}:3478") })
}

impl Sockets {
    pub fn bind(only: Option<IpAddr>) -> io::Result<Sockets> {
        let (sockets, candidates, servers) = Default::default();
        let mut bound = Sockets { only, sockets, candidates, servers, began: Instant::now() };
        if bound.bind_new()?.is_empty() {
            return Err(io::Error::other("this machine has no network address to use"));
        }
        Ok(bound)
    }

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
                self.candidates.push(candidate);
            }
        }
        Ok(readers)
    }

    pub fn readers(&self) -> io::Result<Vec<UdpSocket>> {
        self.sockets.iter().map(|(_, socket)| socket.try_clone()).collect()
    }

    pub fn candidates(&self) -> &[Candidate] {
        &self.candidates
    }

    pub fn add_server(&mut self, address: SocketAddr, server: &IceServer) {
        for &(local, _) in self.sockets.iter().filter(|(local, _)| local.is_ipv4()) {
            let is_it = |it: &Server| (it.local, it.address) == (local, address);
            if !self.servers.iter().any(is_it) && self.servers.len() < MOST_SERVERS {
                let (question, ask_at) = (TransactionId::generate(), Instant::now());
                self.servers.push(Server { local, address, question, ask_at, relay: None });
            }
            let known = self.servers.iter_mut().find(|it| is_it(it));
            if let Some(known) = known.filter(|_| server.url.starts_with("turn:")) {
                known.relay.get_or_insert_with(|| {
                    let login = TurnCredentials::new(&server.username, &server.password);
                    let client = TurnClientUdp::allocate(local, address, TurnConfig::new(login));
                    Relay { client, address: None, permitted: BTreeSet::new() }
                });
            }
        }
        self.tick();
    }

    pub fn send(&mut self, transmit: &Transmit) {
        let (now, to) = (self.time(), transmit.destination);
        let mut relays = self.servers.iter_mut().filter_map(|server| server.relay.as_mut());
        let Some(relay) = relays.find(|relay| relay.address == Some(transmit.source)) else {
            return send(&self.sockets, transmit.source, to, &transmit.contents);
        };
        // Until the server has answered, what is sent is lost. ICE sends it again.
        if relay.permitted.insert(to.ip()) {
            let _ = relay.client.create_permission(Udp, to.ip(), now);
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
        if let Some(public) = server.read_answer(bytes) {
            server.ask_at = Instant::now() + ASK.1;
            add(&mut self.candidates, Candidate::server_reflexive(public, local, "udp").ok());
        } else if let Some(relay) = &mut server.relay {
            match (
                relay.client.recv(agent::Transmit::new(bytes, Udp, source, local), now),
                relay.address,
            ) {
                (TurnRecvRet::PeerData(data), Some(relayed)) => {
                    deliver(data.peer, relayed, data.data())
                }
                _ => self.tick(),
            }
        }
    }

    pub fn tick(&mut self) {
        let now = self.time();
        for server in &mut self.servers {
            if server.ask_at <= Instant::now() {
                server.ask_at = Instant::now() + ASK.0;
                send(&self.sockets, server.local, server.address, &server.request());
            }
            let Some(relay) = &mut server.relay else { continue };
            relay.client.poll(now);
            while let Some(transmit) = relay.client.poll_transmit(now) {
                send(&self.sockets, transmit.from, transmit.to, &transmit.data);
            }
            while let Some(event) = relay.client.poll_event() {
                match event {
                    TurnEvent::AllocationCreated(_, address) => {
                        relay.address = Some(address);
                        add(
                            &mut self.candidates,
                            Candidate::relayed(address, server.local, "udp").ok(),
                        );
                    }
                    TurnEvent::AllocationCreateFailed(_) => {
                        tracing::warn!(target: "skidline", "the TURN server at {} won't relay", server.address);
                    }
                    _ => {}
                }
            }
        }
    }

    fn time(&self) -> stun::Instant {
        stun::Instant::from_std(self.began)
    }
}

impl Server {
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
