//! TURN's requests (RFC 8656): each is signed, repeated until it is answered, and sent again after a challenge. It has no I/O.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use stun_types::AddressFamily;
use stun_types::attribute::{AlternateServer, AttributeType, ErrorCode, Nonce, Realm, Username};
use stun_types::message::IntegrityAlgorithm::Sha1;
use stun_types::message::{
    IntegrityKey, LongTermCredentials, Message, MessageClass, MessageWriteVec, Method,
    StunWriteError, TransactionId,
};
use stun_types::prelude::*;
use turn_types::attribute::{
    ChannelNumber, Lifetime, RequestedAddressFamily, RequestedTransport, XorPeerAddress,
    XorRelayedAddress,
};
use turn_types::message::{ALLOCATE, CHANNEL_BIND, CREATE_PERMISSION, REFRESH};

use super::clock::{instant, since};
use crate::IceServer;

/// The least that may be asked for. An address that a crash leaves behind is held for as long.
const LIFETIME_SECONDS: u32 = 600;
/// The wait for the first answer, and the longest that it doubles to. The usual ever longer waits would outlast the rejoin window.
const REPEAT: (Duration, Duration) = (Duration::from_millis(150), Duration::from_millis(500));
/// A request that the address does not depend on is sent this often. Whoever still needs it asks anew.
const MOST_TRIES: u32 = 8;
/// After so many for one request, a challenge is met only at the pace of the repeats.
const QUICK_CHALLENGES: u32 = 2;
/// In which coturn states its `max-bps`, in units of 1,024 bits.
const BANDWIDTH: AttributeType = AttributeType::new(0x8010);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Request {
    Allocate { is_ipv6: bool },
    Refresh,
    Release,
    Permit(IpAddr),
    Bind(u16, SocketAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// By a server that knows the login.
    Granted(Grant),
    /// These two need no signature, since coturn gives them before it has looked at the login.
    /// They do need the request's number, which only someone on the way to the server has seen.
    Refused(u16),
    SentOn(SocketAddr),
}

/// What the answer to an `Allocate` or a `Refresh` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub address: Option<SocketAddr>,
    pub lifetime: Option<Duration>,
    pub limit_kbit: Option<u32>,
}

/// The talk about one address, which keeps the login that it began with: a server takes no other for it, and needs no other.
pub struct Client {
    login: LongTermCredentials,
    challenge: Option<(Realm, Nonce, IntegrityKey)>,
    pending: BTreeMap<Request, Pending>,
    /// For the server, in order.
    pub outbox: Vec<Vec<u8>>,
}

struct Pending {
    id: TransactionId,
    bytes: Vec<u8>,
    is_signed: bool,
    sent: Instant,
    tries: u32,
    challenges: u32,
}

impl Client {
    pub fn new(IceServer { username, password, .. }: &IceServer) -> Client {
        let login = LongTermCredentials::new(username.clone(), password.clone());
        Client { login, challenge: None, pending: BTreeMap::new(), outbox: Vec::new() }
    }

    /// Sends it at once, unless it is on its way.
    pub fn ask(&mut self, request: Request) {
        if !self.pending.contains_key(&request)
            && let Ok(pending) = self.write(request)
        {
            self.outbox.push(pending.bytes.clone());
            self.pending.insert(request, pending);
        }
    }

    /// Gives the address back, and asks for nothing else.
    pub fn release(&mut self) {
        self.pending.clear();
        if self.challenge.is_some() {
            self.ask(Request::Release);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether `message` answers a request that is on its way.
    pub fn awaits(&self, message: &Message) -> bool {
        self.request_of(message).is_some()
    }

    pub fn tick(&mut self) {
        self.pending.retain(|request, it| {
            if since(it.sent) < (REPEAT.0 * (1 << it.tries.min(3)) / 2).min(REPEAT.1) {
                return true;
            }
            let is_vital = matches!(request, Request::Allocate { .. } | Request::Refresh);
            let goes_on = is_vital || it.tries < MOST_TRIES;
            if goes_on {
                (it.sent, it.tries) = (instant(), it.tries.saturating_add(1));
                self.outbox.push(it.bytes.clone());
            }
            goes_on
        });
    }

    /// Gives the request that `message` settles, if any.
    pub fn handle_answer(&mut self, message: &Message) -> Option<(Request, Answer)> {
        let request = self.request_of(message)?;
        let answer = if message.has_class(MessageClass::Success) {
            message.validate_integrity_with_key(&self.challenge.as_ref()?.2).ok()?;
            Answer::Granted(Grant::read(message))
        } else {
            match (message.attribute::<ErrorCode>().ok()?.code(), self.pending[&request].is_signed)
            {
                (ErrorCode::STALE_NONCE, _) | (ErrorCode::UNAUTHORIZED, false) => {
                    return self.meet_challenge(request, message);
                }
                (code @ ErrorCode::TRY_ALTERNATE, _) => message
                    .attribute::<AlternateServer>()
                    .map_or(Answer::Refused(code), |it| Answer::SentOn(it.server())),
                (code, _) => Answer::Refused(code),
            }
        };
        self.pending.remove(&request);
        Some((request, answer))
    }

    fn request_of(&self, message: &Message) -> Option<Request> {
        let (&request, _) = self.pending.iter().find(|it| it.1.id == message.transaction_id())?;
        (message.is_response() && message.has_method(request.method())).then_some(request)
    }

    /// Any number may come, since each request that is on its way meets a nonce that has gone stale.
    fn meet_challenge(&mut self, request: Request, message: &Message) -> Option<(Request, Answer)> {
        let old = self.pending.remove(&request)?;
        let realm = message.attribute::<Realm>().ok();
        let realm = realm.or_else(|| self.challenge.as_ref().map(|it| it.0.clone()));
        let new = realm.zip(message.attribute::<Nonce>().ok()).and_then(|(realm, nonce)| {
            let key = self.login.to_key(realm.realm().into()).make_key(Sha1);
            self.challenge = Some((realm, nonce, key));
            self.write(request).ok()
        });
        let Some(new) = new else {
            return Some((request, Answer::Refused(ErrorCode::UNAUTHORIZED)));
        };
        if old.challenges < QUICK_CHALLENGES {
            self.outbox.push(new.bytes.clone());
        }
        let challenges = old.challenges.saturating_add(1);
        self.pending.insert(request, Pending { challenges, tries: old.tries, ..new });
        None
    }

    fn write(&self, request: Request) -> Result<Pending, StunWriteError> {
        let mut message = Message::builder_request(request.method(), MessageWriteVec::new());
        let id = message.transaction_id();
        match request {
            Request::Allocate { is_ipv6 } => {
                message.add_attribute(&RequestedTransport::new(RequestedTransport::UDP))?;
                message.add_attribute(&Lifetime::new(LIFETIME_SECONDS))?;
                if is_ipv6 {
                    message.add_attribute(&RequestedAddressFamily::new(AddressFamily::IPV6))?;
                }
            }
            Request::Refresh => message.add_attribute(&Lifetime::new(LIFETIME_SECONDS))?,
            Request::Release => message.add_attribute(&Lifetime::new(0))?,
            Request::Permit(peer) => {
                message.add_attribute(&XorPeerAddress::new((peer, 0).into(), id))?
            }
            Request::Bind(number, peer) => {
                message.add_attribute(&ChannelNumber::new(number))?;
                message.add_attribute(&XorPeerAddress::new(peer, id))?;
            }
        }
        if let Some((realm, nonce, key)) = &self.challenge {
            message.add_attribute(&Username::new(self.login.username())?)?;
            message.add_attribute(realm)?;
            message.add_attribute(nonce)?;
            message.add_message_integrity_with_key(key, Sha1)?;
        }
        let (bytes, is_signed) = (message.finish(), self.challenge.is_some());
        Ok(Pending { id, bytes, is_signed, sent: instant(), tries: 1, challenges: 0 })
    }
}

impl Request {
    fn method(self) -> Method {
        match self {
            Request::Allocate { .. } => ALLOCATE,
            Request::Refresh | Request::Release => REFRESH,
            Request::Permit(_) => CREATE_PERMISSION,
            Request::Bind(..) => CHANNEL_BIND,
        }
    }
}

impl Grant {
    fn read(message: &Message) -> Grant {
        let address = message.attribute::<XorRelayedAddress>().ok();
        let lifetime = message.attribute::<Lifetime>().ok();
        let limit = message.raw_attribute(BANDWIDTH).and_then(|it| it.value[..].try_into().ok());
        Grant {
            address: address.map(|it| it.addr(message.transaction_id())),
            lifetime: lifetime.map(|it| Duration::from_secs(it.seconds().into())),
            limit_kbit: limit.map(u32::from_be_bytes).filter(|&it| it > 0),
        }
    }
}
