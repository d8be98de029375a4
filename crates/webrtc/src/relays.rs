//! What a matchmaker needs of relays, with no endpoint: a login that expires, and how far away one is.

use std::fmt::Display;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use stun_types::attribute::XorMappedAddress;
use stun_types::message::{
    BINDING, Message, MessageClass, MessageType, MessageWriteVec, TransactionId,
};
use stun_types::prelude::*;

use crate::IceServer;

/// How many requests time a server. The quickest counts, so that a loss or a queue does not.
const TRIES: u32 = 3;

impl IceServer {
    /// The server at `url`, with a login for `user` that opens no relay after `expires`, in seconds since 1970.
    ///
    /// `secret` is the relay's own: coturn's `static-auth-secret`. Its quotas go by `user`, such as a player's key.
    /// A `stun:` address gets no login. [Check](IceServer::check) one when you read your settings.
    pub fn expiring(url: &str, secret: &str, user: impl Display, expires: u64) -> IceServer {
        let (mut username, mut password) = Default::default();
        if url.starts_with("turn") {
            username = format!("{expires}:{user}");
            let mac = Hmac::<sha1::Sha1>::new_from_slice(secret.as_bytes());
            let mac = mac.expect("a key may have any length").chain_update(&username);
            password = BASE64_STANDARD.encode(mac.finalize().into_bytes());
        }
        IceServer { url: url.into(), username, password }
    }

    /// Times the server at `url` by STUN requests over UDP, which need no login.
    ///
    /// It blocks for three round trips, and at most for `patience` after the name is looked up.
    pub fn round_trip(url: &str, patience: Duration) -> io::Result<Duration> {
        let mut addresses = Vec::from_iter(crate::ice::host_and_port(url).to_socket_addrs()?);
        addresses.sort_by_key(SocketAddr::is_ipv6);
        let socket = addresses.into_iter().find_map(|it| connect(it).ok());
        let socket = socket.ok_or(io::ErrorKind::NetworkUnreachable)?;
        let (began, mut asked, mut least) = (Instant::now(), Vec::new(), None::<Duration>);
        let mut buffer = [0; 1024];
        for number in 1..=TRIES {
            let question = Question::new();
            asked.push((question, Instant::now()));
            socket.send(&question.to_bytes())?;
            let left = (patience / TRIES * number).saturating_sub(began.elapsed());
            socket.set_read_timeout(Some(left.max(Duration::from_millis(1))))?;
            let Ok(length) = socket.recv(&mut buffer) else { continue };
            let answered = asked.iter().find(|it| it.0.read_answer(&buffer[..length]).is_some());
            least = least.into_iter().chain(answered.map(|it| it.1.elapsed())).min();
        }
        least.ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "it does not answer"))
    }
}

/// A socket with the address that the system would send to `to` from. Connecting sends nothing.
pub(crate) fn connect(to: SocketAddr) -> io::Result<UdpSocket> {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(to).map(|()| socket)
}

/// STUN's "where do you see me?"
#[derive(Clone, Copy)]
pub(crate) struct Question(TransactionId);

impl Question {
    pub fn new() -> Question {
        Question(TransactionId::generate())
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let kind = MessageType::from_class_method(MessageClass::Request, BINDING);
        Message::builder(kind, self.0, MessageWriteVec::new()).finish()
    }

    pub fn read_answer(self, bytes: &[u8]) -> Option<SocketAddr> {
        let answer = Message::from_bytes(bytes).ok().filter(|it| it.transaction_id() == self.0)?;
        Some(answer.attribute::<XorMappedAddress>().ok()?.addr(self.0))
    }
}
