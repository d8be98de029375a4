//! A read-only look inside a session, for tools that watch or attack the protocol.

use std::sync::Arc;

use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::Log;
use crate::protocol::message::Message;
use crate::protocol::packet::Report;
use crate::protocol::result::Statement;
use crate::protocol::roll::history::History;
use crate::protocol::signing::SigningContext;
use crate::protocol::snapshot::Snapshot;
use crate::protocol::streams::Streams;
use crate::replay::Conditions;
use crate::{Frame, Node, Roster, Seat, Time};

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

    /// Whether it has checked `message`, has taken it in, and is passing it on.
    pub fn holds(&self, message: &Message) -> bool {
        self.facts().network.gossip().has(&message.id())
    }

    /// The report of `seat` that it goes by.
    pub fn report_of(&self, seat: Seat) -> Option<&Report> {
        self.facts().network.fresh_report(seat)
    }

    /// Whether `seat` has just sent it bad signatures.
    pub fn suspects(&self, seat: Seat) -> bool {
        self.facts().network.links().get(seat).is_some_and(|it| it.is_suspect(self.facts().now))
    }

    /// Whether `seat` has sent it a false piece of the snapshot that it is fetching.
    pub fn shuns_pieces_of(&self, seat: Seat) -> bool {
        let fetch = self.facts().recovery.need().and_then(|(_, search)| search.fetch.as_ref());
        fetch.is_some_and(|(fetch, _)| fetch.shuns(seat))
    }

    /// How many signatures it has made or checked.
    pub fn public_key_operations(&self) -> u64 {
        self.facts().identity.context().operations()
    }
}

impl Log {
    /// The text that is endorsed, once it has ended.
    pub fn statement(&self, roster: &Roster) -> Option<String> {
        Some(Statement::of(self, roster)?.text())
    }
}
