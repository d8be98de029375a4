//! A read-only look inside a session, for tools that watch or attack the protocol.

use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::Log;
use crate::protocol::roll::history::History;
use crate::protocol::signing::SigningContext;
use crate::protocol::streams::Streams;
use crate::{Frame, Node, Time};

/// What a session knows just now.
#[derive(Clone, Copy, Debug)]
pub struct Insight<'a> {
    /// The rulings so far.
    pub log: &'a Log,
    /// What signatures are bound to. It holds no secret.
    pub context: &'a SigningContext,
    /// Every cell and claim that it holds.
    pub streams: &'a Streams,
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
    /// What it knows just now.
    pub fn insight(&self) -> Insight<'_> {
        let facts = self.facts();
        Insight {
            log: facts.log(),
            context: facts.identity.context(),
            streams: facts.streams(),
            history: facts.history(),
            due: facts.pacer.due(),
            next_beat: facts.pacer.next_beat(),
            certificate: facts.checkpoints.newest(),
        }
    }

    /// How many signatures it has made or checked.
    pub fn public_key_operations(&self) -> u64 {
        self.facts().identity.context().operations()
    }
}
