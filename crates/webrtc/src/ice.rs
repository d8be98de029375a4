//! The servers that help peers through their routers, and which of them a seat can use.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Chromium refuses a longer one.
const LONGEST_LOGIN: usize = 509;

/// A STUN server, which tells a peer its public address, or a TURN server, which also relays.
///
/// It parses from `stun:HOST:PORT` or `turn:USER:PASSWORD@HOST:PORT`. With `turns:` it is reached over TLS, and
/// with `?transport=tcp` over TCP. A native peer goes that way only if the same host does not answer over UDP.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IceServer {
    /// As a browser takes it, with no credentials.
    pub url: String,
    /// Empty for STUN.
    pub username: String,
    /// Empty for STUN.
    pub password: String,
}

/// Why a browser would refuse an [`IceServer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadIceServer(pub(crate) &'static str);

/// A server that was named, and that this end does without.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnusableServer {
    /// With no credentials.
    pub url: String,
    /// In plain words.
    pub why: &'static str,
}

const USAGE: &str = "expected stun:HOST:PORT or turn:USER:PASSWORD@HOST:PORT";

/// The parts of a server's address, unchecked.
struct Url<'a> {
    scheme: &'a str,
    /// The host and any port.
    address: &'a str,
    host: &'a str,
    port: &'a str,
    query: Option<&'a str>,
}

impl Url<'_> {
    fn of(url: &str) -> Url<'_> {
        let (scheme, rest) = url.split_once(':').unwrap_or_default();
        let (address, query) = rest.split_once('?').map_or((rest, None), |it| (it.0, Some(it.1)));
        let (host, port) = match address.rsplit_once(':') {
            Some((host, port)) if !address.ends_with(']') => (host, port),
            _ => (address, if scheme == "turns" { "5349" } else { "3478" }),
        };
        Url { scheme, address, host, port, query }
    }
}

/// What to look up for the server at `url`.
pub(crate) fn host_and_port(url: &str) -> (&str, u16) {
    let Url { host, port, .. } = Url::of(url);
    (host.trim_matches(['[', ']']), port.parse().unwrap_or_default())
}

impl IceServer {
    /// Refuses what a browser would. Parsing does so, and so do an [`Endpoint`](crate::Endpoint) and an introducer that are given one.
    pub fn check(&self) -> Result<(), BadIceServer> {
        let Url { scheme, address, host, port, query } = Url::of(&self.url);
        let (is_turn, login) = (self.is_turn(), [&self.username, &self.password]);
        let is_name = |it: u8| it.is_ascii_alphanumeric() || b"-._".contains(&it);
        let is_host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            Some(inside) => inside.parse::<Ipv6Addr>().is_ok(),
            None => (1..=253).contains(&host.len()) && host.bytes().all(is_name),
        };
        let is_port = !port.starts_with('+') && port.parse::<u16>().is_ok_and(|it| it > 0);
        Err(BadIceServer(match () {
            () if !matches!(scheme, "stun" | "turn" | "turns") => USAGE,
            () if self.url.contains(',') => "name one server at a time, and no list",
            () if !is_turn && query.is_some() => {
                "browsers refuse a STUN address with `?`, so leave that part out"
            }
            () if !matches!(query, None | Some("transport=udp" | "transport=tcp")) => {
                "browsers take only ?transport=udp or ?transport=tcp, and for TLS `turns:`"
            }
            () if address.parse::<Ipv6Addr>().is_ok() || host.parse::<Ipv6Addr>().is_ok() => {
                "an IPv6 address goes in brackets, as in stun:[2001:db8::1]:3478"
            }
            () if !is_host => USAGE,
            () if !is_port => "the port must be a number from 1 to 65535",
            () if is_turn && login.iter().any(|it| it.is_empty()) => {
                "a TURN server needs a user and a password, as in turn:USER:PASSWORD@HOST:PORT"
            }
            () if login.iter().any(|it| it.len() > LONGEST_LOGIN) => "that login is too long",
            () => return Ok(()),
        }))
    }

    pub(crate) fn is_turn(&self) -> bool {
        self.url.starts_with("turn")
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub(crate) fn is_over_tcp(&self) -> bool {
        self.url.starts_with("turns:") || self.url.ends_with("?transport=tcp")
    }

    /// Fails with the first that a browser would refuse.
    pub(crate) fn check_all(servers: &[IceServer]) -> std::io::Result<()> {
        servers.iter().try_for_each(|it| {
            let named = |why| format!("the ICE server {} is refused: {why}", it.url);
            it.check()
                .map_err(|why| std::io::Error::new(std::io::ErrorKind::InvalidInput, named(why)))
        })
    }
}

impl FromStr for IceServer {
    type Err = BadIceServer;

    fn from_str(text: &str) -> Result<IceServer, BadIceServer> {
        let (scheme, rest) = text.split_once(':').ok_or(BadIceServer(USAGE))?;
        let (login, host) = rest.rsplit_once('@').unwrap_or(("", rest));
        if scheme == "stun" && host != rest {
            return Err(BadIceServer("a STUN server takes no login"));
        }
        // The name of a login that expires has a colon in it.
        let (username, password) = login.rsplit_once(':').unwrap_or_default();
        let url = format!("{scheme}:{host}");
        let server = IceServer { url, username: username.into(), password: password.into() };
        server.check().map(|()| server)
    }
}

impl fmt::Display for UnusableServer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // An introducer wrote it, and it may go to a terminal.
        write!(f, "can't use {}: {}", self.url.escape_debug(), self.why)
    }
}
