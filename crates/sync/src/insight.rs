//! A read-only look inside a session, for those who pass its race on to spectators.

use std::sync::Arc;

use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::Log;
use crate::protocol::roll::history::History;
use crate::protocol::signing::SigningContext;
use crate::protocol::snapshot::Snapshot;
use crate::protocol::streams::Streams;
use crate::replay::Conditions;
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
    /// Whether it is looking for a snapshot.
    pub needs_snapshot: bool,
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
            needs_snapshot: facts.recovery.is_needed(),
        }
    }

    /// What every peer of its race has the same.
    pub fn conditions(&self) -> &Conditions {
        self.facts().inputs.conditions()
    }

    /// Its own snapshot of the newest certified checkpoint, if it has come to the same.
    pub fn certified_snapshot(&self) -> Option<&Arc<Snapshot>> {
        let checkpoints = self.facts().checkpoints;
        checkpoints.snapshots().matching(&checkpoints.newest()?.body)
    }

    /// What its uplink could carry between `now`, just after a tick, and the next beat.
    pub fn spare_bytes(&self, now: Time) -> usize {
        self.facts().network.spare_bytes(self.facts().pacer.next_beat() - now)
    }
}
