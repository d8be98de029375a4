//! Why a party did not do what it was asked. It is then as it was before.

use crate::Place;

/// Why a party did not do what it was asked.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Something is over its limit.
    #[error("the {what} is over {most} bytes")]
    TooLong {
        /// What it is.
        what: &'static str,
        /// Its limit.
        most: usize,
    },
    /// One of the [`Options`](crate::Options) is out of range.
    #[error("{0}")]
    BadOptions(&'static str),
    /// The text is not that of an invitation.
    #[error("that is not a whole invitation: copy all of it")]
    BadInvitation,
    /// The keys of a closed party could make no roster.
    #[error(transparent)]
    BadMembers(#[from] skidline_sync::RosterError),
    /// The party is closed, and this key is not on its list.
    #[error("this key is not among the party's members")]
    NotInvited,
    /// Only the host may do that.
    #[error("only the host can do that")]
    NotHost,
    /// The host must itself be ready, and not already starting or racing.
    #[error("the host is not ready for a race")]
    NotReady,
    /// There is no race for that, or it is not time yet.
    #[error("there is no race for that just now")]
    NoRace,
    /// Nobody is in that place.
    #[error("nobody is in place {0} of the party")]
    NoSuchMember(Place),
    /// So much is still on its way to that member that the message was sent to nobody. Try again soon.
    #[error("too much is still on its way to the member in place {0}")]
    Backlog(Place),
    /// A call, or a start, is not what it must be.
    #[error("the call to race is false: {0}")]
    FalseCall(&'static str),
    /// The result is not one of the party's last race.
    #[error(transparent)]
    BadResult(#[from] skidline_sync::InvalidResult),
    /// The network or a thread could not be had.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The race's player could not start.
    #[cfg(not(target_arch = "wasm32"))]
    #[error(transparent)]
    Race(#[from] skidline_net::JoinError),
    /// The race's player could not start.
    #[cfg(target_arch = "wasm32")]
    #[error(transparent)]
    Race(#[from] skidline_webrtc::StartError),
}

#[cfg(not(target_arch = "wasm32"))]
impl From<skidline_net::SeatTaken> for Error {
    fn from(taken: skidline_net::SeatTaken) -> Error {
        Error::Race(taken.into())
    }
}

pub(crate) fn within(what: &'static str, bytes: &[u8], most: usize) -> Result<(), Error> {
    if bytes.len() <= most { Ok(()) } else { Err(Error::TooLong { what, most }) }
}
