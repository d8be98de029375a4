//! A read-only look inside a session, for tools that watch or attack the protocol.

use super::Node;
use crate::inputs::Streams;
use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::Log;
use crate::protocol::roll::Roll;
use crate::protocol::roll::history::History;
use crate::protocol::signing::Notary;
use crate::{Frame, PerSeat, Time};

/// What a session knows just now.
#[derive(Clone, Copy, Debug)]
pub struct Insight<'a> {
    /// The rulings so far.
    pub log: &'a Log,
    /// What signatures are bound to. It holds no secret.
    pub notary: &'a Notary,
    /// The last frame held of each stream.
    pub held: PerSeat<Frame>,
    /// Every cell and claim that it holds.
    pub streams: &'a Streams,
    /// The roll that its next frame goes by.
    pub roll: &'a Roll,
    /// The rolls of its recent frames.
    pub history: &'a History,
    /// The frame that is due to be signed.
    pub due: Frame,
    /// When the next will be, by the caller's clock.
    pub next_beat: Time,
    /// The newest certified checkpoint.
    pub certificate: Option<&'a CheckpointCertificate>,
}

impl Node {
    #[doc(hidden)]
    pub fn insight(&self) -> Insight<'_> {
        let (held, certificate) = (self.streams.held(), self.checkpoints.newest());
        let (log, notary, streams, roll) =
            (&self.log, &self.notary, &self.streams, self.history.roll());
        let next_beat = self.now.caller + (self.clock.next_beat() - self.now.session);
        let (history, due) = (&self.history, self.due());
        Insight { log, notary, held, streams, roll, history, due, next_beat, certificate }
    }
}
