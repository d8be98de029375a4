//! Where peers meet.

use std::net::IpAddr;

use crate::IceServer;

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
