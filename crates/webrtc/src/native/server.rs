//! A STUN or TURN server, by one way to it: from one socket, or through a tunnel.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use stun_types::attribute::ErrorCode;
use stun_types::message::Message;

use super::clock::{instant, since};
use super::relay::Relay;
use super::tunnel::{Digger, Tunnel};
use super::turn::{Answer, Client, Grant, Request};
use crate::IceServer;
use crate::ice::host_and_port;
use crate::relays::Question;
use crate::servers::refusal;

/// How often it is asked until it answers.
const ASK: Duration = Duration::from_millis(500);
/// After this much silence the next relay, or way to it, is tried: if it has never answered, and if it has.
pub const HESITATION: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
/// After this much the player is told, and a tunnel is made anew: TCP would wait as long again as an outage has lasted.
const PATIENCE: Duration = Duration::from_secs(3);
/// An address is given back once it has been neither needed nor used for this long. That outlasts the pause between two races.
const IDLE: Duration = Duration::from_secs(60);
const SENDS_ON: &str = "it sends this player on to another relay, which is of no use";
const SHUNS_ITSELF: &str = "it refuses to relay to its own address, so two players who both need it can't meet. Its owner must allow that peer";

/// A socket, and its address.
pub type Socket = (SocketAddr, Arc<UdpSocket>);

pub struct Server {
    pub named: IceServer,
    pub address: SocketAddr,
    pub socket: Socket,
    /// Its turn among the ways to its name, if the system would send to it this way. One with none is kept, as a link may be on it.
    pub turn: Option<usize>,
    /// Where it last saw the socket.
    pub public: Option<SocketAddr>,
    pub relay: Option<Relay>,
    /// With when it was begun.
    tunnel: Option<(Tunnel, Instant)>,
    pulse: Pulse,
    /// Asks for an address, or gives one back.
    errand: Option<Client>,
    is_to_apply: bool,
    /// Every seat can reach an address of IPv4, if only through its own relay. So this is for a server that has none.
    wants_ipv6: bool,
    obstacle: Option<Obstacle>,
    began: Instant,
    needed: Instant,
}

/// Whether it answers.
struct Pulse {
    question: Question,
    asked: Option<Instant>,
    silent_since: Option<Instant>,
    has_answered: bool,
}

/// Why it gave no address when it was last asked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Obstacle {
    Because(&'static str),
    /// It holds one for this socket that this end can't use, and gives no other until that expires.
    Spent,
    SentOn(SocketAddr),
}

impl Server {
    pub fn new(named: IceServer, address: SocketAddr, socket: Socket) -> Server {
        let question = Question::new();
        Server {
            named,
            address,
            socket,
            turn: None,
            public: None,
            relay: None,
            tunnel: None,
            pulse: Pulse { question, asked: None, silent_since: None, has_answered: false },
            errand: None,
            is_to_apply: true,
            wants_ipv6: false,
            obstacle: None,
            began: instant(),
            needed: instant(),
        }
    }

    pub fn is_routed(&self) -> bool {
        self.turn.is_some()
    }

    /// Where its datagrams go to and come from.
    pub fn mouth(&self) -> SocketAddr {
        self.tunnel.as_ref().map_or(self.address, |it| it.0.mouth)
    }

    /// Whether it has an address that works, or may yet give one.
    pub fn is_sound(&self) -> bool {
        let hesitation = if self.pulse.has_answered { HESITATION.1 } else { HESITATION.0 };
        self.complaint().is_none() && !self.is_silent_for(hesitation)
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent_for(PATIENCE)
    }

    /// Why it is of no use just now, or of less than it should be.
    pub fn complaint(&self) -> Option<&'static str> {
        let obstacle = self.obstacle.map(|it| match it {
            Obstacle::Because(why) => why,
            Obstacle::Spent => refusal(ErrorCode::ALLOCATION_MISMATCH),
            Obstacle::SentOn(_) => SENDS_ON,
        });
        let shuns_itself = self.relay.as_ref().is_some_and(Relay::shuns_itself);
        obstacle
            .or(self.is_silent().then_some("it does not answer"))
            .or(shuns_itself.then_some(SHUNS_ITSELF))
    }

    /// The server that it has told this end to ask instead (RFC 8489, 10).
    pub fn alternate(&self) -> Option<SocketAddr> {
        if let Some(Obstacle::SentOn(to)) = self.obstacle { Some(to) } else { None }
    }

    /// Whether it must be asked from another port (RFC 8656, 7.4).
    pub fn is_spent(&self) -> bool {
        self.obstacle == Some(Obstacle::Spent)
    }

    pub fn move_to(&mut self, socket: Socket) {
        (self.socket, self.public, self.errand, self.obstacle) = (socket, None, None, None);
        self.renew();
    }

    /// Asks anew, which also keeps the router's mapping alive. The router may have another address by now, or the relay may be gone.
    pub fn renew(&mut self) {
        (self.pulse.asked, self.is_to_apply) = (None, true);
        self.relay.iter_mut().for_each(Relay::renew);
    }

    pub fn send_through(&mut self, to: SocketAddr, bytes: &[u8]) {
        self.relay.iter_mut().for_each(|it| it.send(to, bytes));
        self.flush();
    }

    /// Takes what it sent, and gives that back if it is from a peer.
    pub fn handle_datagram(&mut self, bytes: &[u8]) -> Option<(SocketAddr, Vec<u8>)> {
        let message =
            matches!(bytes, [0..4, ..]).then(|| Message::from_bytes(bytes).ok()).flatten();
        let mut data = None;
        if let Some(message) = message.filter(Message::is_response) {
            self.handle_answer(&message);
        } else if let Some(relay) = &mut self.relay {
            data = relay.unwrap(bytes);
        }
        self.flush();
        data
    }

    /// Does what is due, and gives any new tunnel's work. One that is not `is_needed` asks for no new address.
    pub fn tick(&mut self, is_needed: bool) -> Option<Digger> {
        self.needed = if is_needed { instant() } else { self.needed };
        // The way to it over UDP may be named a moment later.
        let is_to_dig = is_needed && self.named.is_over_tcp() && since(self.began) > HESITATION.1;
        let digger = if is_to_dig { self.dig() } else { None };
        if self.named.is_over_tcp() && self.tunnel.is_none() {
            return None;
        }
        self.feel_pulse(is_needed);
        if let Some(Relay { mut client, .. }) =
            self.relay.take_if(|it| it.idle_for().min(since(self.needed)) > IDLE)
        {
            client.release();
            (self.errand, self.is_to_apply) = (Some(client), true);
        }
        self.errand.take_if(|it| it.is_idle());
        if !is_needed && self.is_silent() {
            self.is_to_apply |= self.errand.take().is_some();
        }
        let has_none = self.named.is_turn() && self.relay.is_none() && self.errand.is_none();
        if is_needed && has_none && std::mem::take(&mut self.is_to_apply) {
            let client = self.errand.insert(Client::new(&self.named));
            client.ask(Request::Allocate { is_ipv6: self.wants_ipv6 });
        }
        self.errand.iter_mut().for_each(Client::tick);
        self.relay.iter_mut().for_each(Relay::tick);
        if !is_needed && self.relay.is_none() && self.alternate().is_none() {
            // It is not asked again, so that would be told for ever.
            self.is_to_apply |= self.obstacle.take().is_some();
        }
        self.flush();
        digger
    }

    /// Asks where it sees the socket, if that is due. A tunnel that is of no use is closed instead.
    fn feel_pulse(&mut self, is_needed: bool) {
        let (pace, pulse) = (self.relay.as_ref().and_then(|it| it.gauge.pace()), &mut self.pulse);
        let is_due = pulse.asked.is_none_or(|it| {
            pulse.silent_since.is_some() && since(it) > ASK
                || pace.is_some_and(|pace| since(it) > pace)
        });
        if is_due && !is_needed && pace.is_none() && self.tunnel.is_some() {
            (self.tunnel, self.relay, self.errand, pulse.silent_since) = Default::default();
        } else if is_due && self.turn.is_some() {
            pulse.asked = Some(instant());
            pulse.silent_since = pulse.silent_since.or(pulse.asked);
            let _lost = self.socket.1.send_to(&self.pulse.question.to_bytes(), self.mouth());
            self.relay.iter_mut().for_each(Relay::handle_question);
        }
    }

    fn handle_answer(&mut self, message: &Message) {
        if let Some(public) = self.pulse.question.read_answer(message.as_bytes()) {
            self.public = Some(public).filter(|_| self.tunnel.is_none());
            self.relay.iter_mut().for_each(|it| it.gauge.handle_answer());
            // Nothing but an answer shows that the way there is open too.
            (self.pulse.silent_since, self.pulse.has_answered) = (None, true);
        } else if let Some(relay) = &mut self.relay {
            if let Some((request, answer)) = relay.client.handle_answer(message)
                && !relay.handle_answer(request, answer)
            {
                (self.relay, self.is_to_apply) = (None, true);
            }
        } else if let Some(client) = self.errand.as_mut().filter(|it| it.awaits(message)) {
            self.pulse.has_answered = true;
            if let Some((Request::Allocate { .. }, verdict)) = client.handle_answer(message) {
                self.handle_verdict(verdict);
            }
        }
    }

    fn handle_verdict(&mut self, verdict: Answer) {
        let Some(client) = self.errand.take() else { return };
        self.obstacle = match verdict {
            Answer::Granted(grant @ Grant { address: Some(address), .. }) => {
                self.relay = Some(Relay::new(client, address, grant));
                None
            }
            Answer::Granted(_) => Some(Obstacle::Because(refusal(ErrorCode::SERVER_ERROR))),
            Answer::SentOn(to) if may_send_on(self.address, to) => Some(Obstacle::SentOn(to)),
            Answer::SentOn(_) => Some(Obstacle::Because(SENDS_ON)),
            Answer::Refused(ErrorCode::ALLOCATION_MISMATCH) => {
                // A new tunnel has a new port.
                self.tunnel.take().is_none().then_some(Obstacle::Spent)
            }
            Answer::Refused(ErrorCode::ADDRESS_FAMILY_NOT_SUPPORTED) if !self.wants_ipv6 => {
                (self.wants_ipv6, self.is_to_apply) = (true, true);
                None
            }
            Answer::Refused(code) => Some(Obstacle::Because(refusal(code))),
        };
    }

    fn dig(&mut self) -> Option<Digger> {
        if let Some((tunnel, began)) = &self.tunnel {
            self.obstacle = tunnel.fate().map(Obstacle::Because).or(self.obstacle);
            let is_over = tunnel.fate().is_some() && since(*began) > ASK;
            let is_stuck = self.is_silent() && since(*began) > PATIENCE;
            if !is_over && !is_stuck {
                return None;
            }
        }
        let url = &self.named.url;
        let name = url.starts_with("turns:").then(|| host_and_port(url).0.into());
        let (tunnel, digger) = Tunnel::new(self.socket.0, self.address, name).ok()?;
        (self.tunnel, self.relay, self.errand) = (Some((tunnel, instant())), None, None);
        self.renew();
        Some(digger)
    }

    fn is_silent_for(&self, span: Duration) -> bool {
        self.pulse.silent_since.is_some_and(|it| since(it) > span)
    }

    fn flush(&mut self) {
        let mouth = self.mouth();
        let clients = self.relay.iter_mut().map(|it| &mut it.client).chain(&mut self.errand);
        for bytes in clients.flat_map(|it| it.outbox.drain(..)) {
            let _lost = self.socket.1.send_to(&bytes, mouth);
        }
    }
}

/// Gives the address back, which would else count against the player's quota for minutes.
impl Drop for Server {
    fn drop(&mut self) {
        for client in self.relay.iter_mut().map(|it| &mut it.client).chain(&mut self.errand) {
            client.release();
            // Nobody will be there to repeat it.
            client.outbox.extend(client.outbox.last().cloned());
        }
        self.flush();
    }
}

/// A server on the internet must not aim a player at the player's own machine or network.
fn may_send_on(from: SocketAddr, to: SocketAddr) -> bool {
    let reach = |it: SocketAddr| match it.ip().to_canonical() {
        ip if ip.is_unspecified() || ip.is_multicast() || it.port() == 0 => 0,
        ip if ip.is_loopback() => 1,
        IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() || ip.is_broadcast() => 2,
        IpAddr::V4(ip) if matches!(ip.octets(), [100, 64..128, ..]) => 2,
        IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => 2,
        _ => 3,
    };
    to != from && reach(to) >= reach(from)
}
