//! Where peers meet.

use std::net::IpAddr;

use crate::IceServer;

/// Where an [`Endpoint`](crate::Endpoint) looks for its peers.
///
/// Natively, one with no introducer and no room is for a matchmaker that passes on each seat's `Whereabouts`.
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
    /// Keeps this machine's address from every peer, by sending only through relays. The introducer and the relays see it.
    ///
    /// If `ice_servers` has a TURN server, the introducer's are then left out. It is off since a relay adds to the
    /// round trip and costs its owner. Turn it on for a player who races strangers. See `journal/ice.md`.
    pub hide_address: bool,
    /// The name of a network interface, such as `wwan0`, that a native race by whereabouts goes over only while the usual one fails.
    ///
    /// An outage of either then costs 40 ms and a round trip. It is off since such a line may be paid for by the byte.
    /// Turn it on for a player who has one and asks. One who hides does without. See `journal/reserve.md`.
    pub reserve: Option<String>,
    /// A certificate to trust beside the web's usual roots, in DER form, for an introducer or a relay that takes TLS. A browser ignores it.
    pub certificate: Option<Vec<u8>>,
}

impl Meeting {
    /// With the introducer's STUN and TURN servers, if it has any, and on every network.
    pub fn new(introducer: impl Into<String>, room: impl Into<String>) -> Meeting {
        Meeting { introducer: introducer.into(), room: room.into(), ..Meeting::default() }
    }

    pub(crate) fn is_by_whereabouts(&self) -> bool {
        self.introducer.is_empty() && self.room.is_empty()
    }
}

pub fn socket_url(introducer: &str, room: &str) -> String {
    format!("{}/meet/{room}", introducer.trim_end_matches('/').replacen("http", "ws", 1))
}
