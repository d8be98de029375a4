//! How an endpoint's links go, and what is wrong with them in words for the player.

use std::fmt;

use skidline_sync::PublicKey;

use crate::UnusableServer;

/// The way that a link's datagrams leave by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Straight to the peer.
    Direct,
    /// Through a TURN server.
    Relayed,
}

/// Something that is wrong just now, and that a race can't see for itself. It prints as a sentence.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Trouble {
    /// A STUN or TURN server is silent, refuses, or can't be reached.
    Server(UnusableServer),
    /// The relay at this address drops what is over a limit of its own. A browser can't tell.
    Throttled(String),
    /// The introducer has no place for this end, which keeps asking for one.
    IntroducerFull,
    /// A key that is wanted has not been heard for seven seconds.
    NoPath(PublicKey, NoPath),
}

/// Why there is no path to a peer, as far as this end can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum NoPath {
    /// No letter can go.
    #[error("The server that introduces the players can't be reached")]
    NoIntroducer,
    /// It answers no letter.
    #[error("It is not running, or can't reach the server that introduces the players")]
    Absent,
    /// One end has no address to offer.
    #[error("One of you hides its address, and has no relay that works")]
    NoRelay,
    /// The two ends have no version of IP in common.
    #[error(
        "One of you has only IPv4 and the other only IPv6, which needs a TURN server with both"
    )]
    Versions,
    /// Both have addresses, and no pair of those answers.
    #[error("The routers between you need a TURN server that works")]
    Routers,
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Trouble::Server(server) => write!(f, "this seat {server}"),
            Trouble::Throttled(url) => write!(
                f,
                "the relay {} throttles this seat, and drops part of the race. Its owner must raise its limit",
                url.escape_debug()
            ),
            Trouble::IntroducerFull => f.write_str(
                "the server that introduces the players is full, so this seat waits for a place. Its owner must run more",
            ),
            Trouble::NoPath(key, why) => {
                write!(f, "there is no path to {:.8}. {why}", key.to_string())
            }
        }
    }
}
