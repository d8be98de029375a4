//! A STUN or TURN server, by one way to it: from one socket, or through a tunnel.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use stun_types::AddressFamily;
use stun_types::TransportType::Udp;
use stun_types::attribute::ErrorCode;
use stun_types::message::{Message, TransactionId};
use turn_client_proto::api::{TurnClientApi, TurnConfig, TurnEvent, TurnPollRet};
use turn_client_proto::stun::{self, agent};
use turn_client_proto::types::TurnCredentials;
use turn_client_proto::types::message::ALLOCATE;
use turn_client_proto::udp::TurnClientUdp;

use super::clock::{instant, since};
use super::relay::Relay;
use super::tunnel::{Digger, Tunnel};
use crate::IceServer;
use crate::ice::host_and_port;
use crate::relays::Question;
use crate::servers::refusal;

/// How often it is asked until it answers.
const ASK: Duration = Duration::from_millis(500);
/// A request to a TURN server is repeated at this pace, and this often. The usual ever longer waits would outlast the rejoin window.
/// The client doubles a `u32` for each repeat before it caps the wait, so one more would overflow.
const REPEATS: (Duration, u32) = (Duration::from_millis(500), 33);
/// After this much silence the next way to it is tried.
const HESITATION: Duration = Duration::from_secs(1);
/// After this much the player is told, and a tunnel is made anew: TCP would wait as long again as an outage has lasted.
const PATIENCE: Duration = Duration::from_secs(3);

/// A socket, and its address.
pub type Socket = (SocketAddr, Arc<UdpSocket>);

pub struct Server {
    pub named: IceServer,
    pub address: SocketAddr,
    pub socket: Socket,
    /// Whether the system would send to it this way. One that is not is kept, as its relay may be of use again.
    pub is_routed: bool,
    /// Where it last saw the socket.
    pub public: Option<SocketAddr>,
    pub relay: Option<Relay>,
    /// With when it was begun.
    tunnel: Option<(Tunnel, Instant)>,
    question: Question,
    asked: Option<Instant>,
    silent_since: Option<Instant>,
    /// A request for a new relay. A server that still has the old one refuses it, and one that has lost it says so in no other way.
    applicant: Option<TurnClientUdp>,
    /// Its first request, which has no login and so is always refused.
    challenged: Option<TransactionId>,
    is_to_apply: bool,
    /// Of the address to ask for. Every seat can reach one of IPv4, if only through its own relay.
    family: AddressFamily,
    failure: Option<&'static str>,
    began: Instant,
}

impl Server {
    pub fn new(named: IceServer, address: SocketAddr, socket: Socket) -> Server {
        Server {
            named,
            address,
            socket,
            is_routed: true,
            public: None,
            relay: None,
            tunnel: None,
            question: Question::new(),
            asked: None,
            silent_since: None,
            applicant: None,
            challenged: None,
            is_to_apply: true,
            family: AddressFamily::IPV4,
            failure: None,
            began: instant(),
        }
    }

    /// Where its datagrams go to and come from.
    pub fn mouth(&self) -> SocketAddr {
        self.tunnel.as_ref().map_or(self.address, |it| it.0.mouth)
    }

    /// Whether `other` is a worse way to the same relay, and need not be tried: UDP goes before TCP, and IPv4 before IPv6.
    pub fn stands_for(&self, other: &Server) -> bool {
        let rank = |it: &Server| (it.named.is_over_tcp(), it.address.is_ipv6());
        rank(self) < rank(other)
            && self.is_routed
            && self.named.is_turn()
            && self.failure.is_none()
            && !self.is_silent_for(HESITATION)
            && host_and_port(&self.named.url).0 == host_and_port(&other.named.url).0
    }

    /// Why it is of no use just now.
    pub fn failure(&self) -> Option<&'static str> {
        self.failure.or(self.is_silent_for(PATIENCE).then_some("it does not answer"))
    }

    /// Asks anew, which also keeps the router's mapping alive. The router may have another address by now, or the relay may be gone.
    pub fn renew(&mut self) {
        (self.asked, self.is_to_apply) = (None, true);
    }

    pub fn send_through(&mut self, to: SocketAddr, bytes: &[u8]) {
        let now = self.time();
        self.relay.as_mut().and_then(|it| it.wrap(to, bytes, now)).inspect(|it| self.send(it));
    }

    /// Takes what it sent, and gives that back if it is from a peer.
    pub fn handle_datagram(&mut self, bytes: &[u8]) -> Option<(SocketAddr, Vec<u8>)> {
        let now = self.time();
        let message =
            matches!(bytes, [0..4, ..]).then(|| Message::from_bytes(bytes).ok()).flatten();
        if let Some(public) = message.and_then(|_| self.question.read_answer(bytes)) {
            // Nothing else shows that the way there is open too.
            self.silent_since = None;
            self.public = Some(public).filter(|_| self.tunnel.is_none());
            self.relay.iter_mut().for_each(Relay::handle_answer);
        } else if let Some(answer) = message.filter(|it| it.has_method(ALLOCATE)) {
            let error = answer.attribute::<ErrorCode>().ok().map(|it| it.code());
            self.handle_verdict(answer.transaction_id(), error, bytes);
        } else {
            return self.relay.as_mut()?.unwrap(bytes, now);
        }
        None
    }

    /// Does what is due, and gives any new tunnel's work. One that is not `is_needed` asks for no new relay.
    pub fn tick(&mut self, is_needed: bool) -> Option<Digger> {
        // The way to it over UDP may be named a moment later.
        let is_to_dig = is_needed && self.named.is_over_tcp() && since(self.began) > HESITATION;
        let digger = if is_to_dig { self.dig() } else { None };
        if self.named.is_over_tcp() && self.tunnel.is_none() {
            return None;
        }
        let now = self.time();
        let pace = self.relay.as_ref().and_then(Relay::pace_of_echoes);
        let is_due = self.asked.is_none_or(|it| {
            self.silent_since.is_some() && since(it) > ASK
                || pace.is_some_and(|pace| since(it) > pace)
        });
        if is_due && !is_needed && pace.is_none() && self.tunnel.is_some() {
            (self.tunnel, self.relay, self.applicant, self.silent_since) = Default::default();
            self.failure = None;
        } else if is_due && self.is_routed {
            self.asked = Some(instant());
            self.silent_since = self.silent_since.or(self.asked);
            self.send(&self.question.to_bytes());
            self.relay.as_mut().and_then(|it| it.poll_echo(now)).inspect(|it| self.send(it));
        }
        if is_needed && self.applicant.is_none() && std::mem::take(&mut self.is_to_apply) {
            (self.applicant, self.challenged) = (self.named.is_turn().then(|| self.apply()), None);
        }
        if let Some(relay) = &mut self.relay {
            while let Ok(Some(event)) = run(&mut relay.client, &self.socket, now) {
                relay.handle_event(event);
            }
        }
        if let Some(mut client) = self.applicant.take() {
            match run(&mut client, &self.socket, now) {
                Ok(Some(TurnEvent::AllocationCreated(_, address))) => {
                    (self.relay, self.failure) = (Some(Relay::new(client, address, now)), None);
                }
                Ok(None) => self.applicant = Some(client),
                _ if self.is_silent_for(PATIENCE) => {}
                _ => self.failure = Some(refusal(ErrorCode::UNAUTHORIZED)),
            }
        }
        digger
    }

    fn apply(&self) -> TurnClientUdp {
        let login = TurnCredentials::new(&self.named.username, &self.named.password);
        let mut config = TurnConfig::new(login);
        config.set_address_family(self.family);
        config.set_request_retransmits(REPEATS.0, REPEATS.0, REPEATS.1, REPEATS.0);
        TurnClientUdp::allocate(self.socket.0, self.mouth(), config)
    }

    /// The client would not say why it was refused.
    fn handle_verdict(&mut self, request: TransactionId, error: Option<u16>, bytes: &[u8]) {
        let Some(mut client) = self.applicant.take() else { return };
        // The client would go on repeating a login that is refused until its repeats ran out.
        if error == Some(ErrorCode::UNAUTHORIZED)
            && *self.challenged.get_or_insert(request) != request
        {
            self.failure = Some(refusal(ErrorCode::UNAUTHORIZED));
        }
        match error {
            None | Some(ErrorCode::UNAUTHORIZED | ErrorCode::STALE_NONCE) => {
                client.recv(
                    agent::Transmit::new(bytes, Udp, self.mouth(), self.socket.0),
                    self.time(),
                );
                self.applicant = Some(client);
            }
            Some(ErrorCode::ALLOCATION_MISMATCH | ErrorCode::WRONG_CREDENTIALS)
                if self.relay.is_some() =>
            {
                self.failure = None
            }
            Some(ErrorCode::ADDRESS_FAMILY_NOT_SUPPORTED) if self.family == AddressFamily::IPV4 => {
                (self.family, self.is_to_apply) = (AddressFamily::IPV6, true);
            }
            Some(code) => self.failure = Some(refusal(code)),
        }
    }

    fn dig(&mut self) -> Option<Digger> {
        if let Some((tunnel, began)) = &self.tunnel {
            self.failure = tunnel.fate().or(self.failure);
            let is_over = tunnel.fate().is_some() && since(*began) > ASK;
            let is_stuck = self.is_silent_for(PATIENCE) && since(*began) > PATIENCE;
            if !is_over && !is_stuck {
                return None;
            }
        }
        let url = &self.named.url;
        let name = url.starts_with("turns:").then(|| host_and_port(url).0.into());
        let (tunnel, digger) = Tunnel::new(self.socket.0, self.address, name).ok()?;
        (self.tunnel, self.relay, self.applicant) = (Some((tunnel, instant())), None, None);
        self.renew();
        Some(digger)
    }

    fn is_silent_for(&self, span: Duration) -> bool {
        self.silent_since.is_some_and(|it| since(it) > span)
    }

    fn send(&self, bytes: &[u8]) {
        let _lost = self.socket.1.send_to(bytes, self.mouth());
    }

    fn time(&self) -> stun::Instant {
        stun::Instant::ZERO + since(self.began)
    }
}

/// Gives the relay back, which would else count against the player's quota for minutes.
impl Drop for Server {
    fn drop(&mut self) {
        let now = self.time();
        if let Some(Relay { client, .. }) = &mut self.relay
            && client.delete(now).is_ok()
        {
            // The client spaces its requests out, and nobody will be there to repeat this one.
            for tenth in 1..=10 {
                let _ = run(client, &self.socket, now + Duration::from_millis(100) * tenth);
            }
        }
    }
}

/// Sends what is due, and gives the next event. It fails if the client is of no more use.
fn run(
    client: &mut TurnClientUdp,
    socket: &Socket,
    now: stun::Instant,
) -> Result<Option<TurnEvent>, ()> {
    let polled = client.poll(now);
    while let Some(transmit) = client.poll_transmit(now) {
        let _lost = socket.1.send_to(&transmit.data, transmit.to);
    }
    match polled {
        TurnPollRet::Closed => Err(()),
        // It logs each time that it is asked for one.
        TurnPollRet::WaitUntil(then) if then > now => Ok(None),
        _ => Ok(client.poll_event()),
    }
}
