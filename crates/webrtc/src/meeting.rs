//! Where peers meet, and who helps them through their routers.

use std::net::IpAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Where an [`Endpoint`](crate::Endpoint) looks for its peers.
#[derive(Clone, Debug, Default)]
pub struct Meeting {
    /// The introducer's address, such as `https://races.example`.
    pub introducer: String,
    /// Any name of letters, digits and dashes that the peers share. It need not be secret.
    pub room: String,
    /// Servers to use besides those that the introducer names. On one network none is needed.
    pub ice_servers: Vec<IceServer>,
    /// The only address of this machine to use. With `None` all are. A browser chooses for itself.
    pub bind: Option<IpAddr>,
}

impl Meeting {
    /// With the introducer's STUN and TURN servers, if it has any, and on every network.
    pub fn new(introducer: impl Into<String>, room: impl Into<String>) -> Meeting {
        Meeting { introducer: introducer.into(), room: room.into(), ..Meeting::default() }
    }

    pub(crate) fn socket_url(&self) -> String {
        let base = self.introducer.trim_end_matches('/').replacen("http", "ws", 1);
        format!("{base}/meet/{}", self.room)
    }
}

/// A STUN server, which tells a peer its public address, or a TURN server, which also relays.
///
/// It parses from `stun:HOST:PORT` or `turn:USER:PASSWORD@HOST:PORT`. Browsers can also use `turns:`
/// and `?transport=tcp`, which native peers pass over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IceServer {
    /// As a browser takes it, with no credentials.
    pub url: String,
    /// Empty for STUN.
    pub username: String,
    /// Empty for STUN.
    pub password: String,
}

/// Text that is no [`IceServer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected stun:HOST:PORT or turn:USER:PASSWORD@HOST:PORT")]
pub struct BadIceServer;

impl FromStr for IceServer {
    type Err = BadIceServer;

    fn from_str(text: &str) -> Result<IceServer, BadIceServer> {
        let (scheme, rest) = text.split_once(':').ok_or(BadIceServer)?;
        let (login, host) =
            rest.rsplit_once('@').map_or((None, rest), |(it, host)| (Some(it), host));
        // The name of a login that expires has a colon in it.
        let (username, password) = match (scheme, login) {
            _ if host.is_empty() || host.contains(['/', ' ']) => return Err(BadIceServer),
            ("stun", None) => ("", ""),
            ("turn" | "turns", Some(login)) => login.rsplit_once(':').ok_or(BadIceServer)?,
            _ => return Err(BadIceServer),
        };
        let url = format!("{scheme}:{host}");
        Ok(IceServer { url, username: username.into(), password: password.into() })
    }
}
