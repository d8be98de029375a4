//! A read-only look inside a session, for tools that watch or attack the protocol.

use super::Session;
use crate::checkpoints::CheckpointCertificate;
use crate::rulings::log::Log;
use crate::signing::Notary;
use crate::{Frame, Game, PerSeat};

/// What a session knows just now.
#[derive(Clone, Copy, Debug)]
pub struct Insight<'a> {
    /// The rulings so far.
    pub log: &'a Log,
    /// What signatures are bound to. It holds no secret.
    pub notary: &'a Notary,
    /// The last frame held of each stream.
    pub held: PerSeat<Frame>,
    /// The newest certified checkpoint.
    pub certificate: Option<&'a CheckpointCertificate>,
}

impl<G: Game> Session<G> {
    #[doc(hidden)]
    pub fn insight(&self) -> Insight<'_> {
        let (held, certificate) = (self.streams.held(), self.checkpoints.newest());
        Insight { log: &self.log, notary: &self.notary, held, certificate }
    }
}
