//! Checkpoints: everyone's votes on the state, the certificates that they add up to, and this
//! peer's own snapshots.

pub mod snapshots;

use std::sync::Arc;

use crate::protocol::checkpoint::{Checkpoint, CheckpointCertificate, CheckpointVote};
use crate::protocol::lineup::Lineup;
use crate::protocol::log::Log;
use crate::protocol::ruling::Tally;
use crate::protocol::signing::{Certificate, Signed};
use crate::protocol::snapshot::Snapshot;
use crate::{Certified, Frame, PerSeat, Seat, Seats};
use snapshots::Snapshots;

/// Votes are kept for this many checkpoints.
const KEPT: i32 = 4;

#[derive(Debug)]
pub struct Checkpoints {
    interval: i32,
    votes: PerSeat<Vec<Signed<CheckpointVote>>>,
    /// Oldest first.
    certificates: Vec<CheckpointCertificate>,
    snapshots: Snapshots,
    voted: Frame,
}

impl Checkpoints {
    pub fn new(interval: u16, start: Snapshot) -> Checkpoints {
        Checkpoints {
            interval: interval.into(),
            votes: PerSeat::default(),
            certificates: Vec::new(),
            snapshots: Snapshots::new(start),
            voted: Frame::START,
        }
    }

    pub fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    /// The last frame whose checkpoint this life has voted on, or has loaded.
    pub fn voted(&self) -> Frame {
        self.voted
    }

    /// Takes this peer's own state at a checkpoint.
    pub fn handle_snapshot(&mut self, snapshot: Snapshot) {
        self.snapshots.add(snapshot);
    }

    /// The next of those to vote on.
    pub fn poll_unvoted(&mut self) -> Option<Checkpoint> {
        let checkpoint = *self.snapshots.first_after(self.voted)?;
        self.voted = checkpoint.frame;
        Some(checkpoint)
    }

    /// Takes a snapshot that has replaced this peer's state.
    pub fn handle_load(&mut self, snapshot: Arc<Snapshot>) {
        self.voted = self.voted.max(snapshot.checkpoint.frame);
        self.snapshots.restart_from(snapshot);
    }

    /// No quorum can have voted on what is undone, and one may need this peer's vote on what replaces it.
    pub fn handle_undo(&mut self, from: Frame) {
        self.voted = self.voted.min(from - 1);
    }

    /// Keeps this peer's snapshot of the newest certificate to go back to, if it has one.
    pub fn handle_tick(&mut self) {
        if let Some(own) = self.newest().and_then(|newest| self.snapshots.matching(&newest.body)) {
            self.snapshots.trust(own.clone());
        }
    }

    pub fn newest(&self) -> Option<&CheckpointCertificate> {
        self.certificates.last()
    }

    pub fn certificate(&self, frame: Frame) -> Option<&CheckpointCertificate> {
        self.certificates.iter().find(|certificate| certificate.body.frame == frame)
    }

    /// Votes before this frame no longer matter to anyone. Those that were held up may come in any order.
    pub fn votes_from(&self) -> Frame {
        (self.horizon() - self.interval).max(Frame(0))
    }

    /// Nobody will load a snapshot from before this frame.
    pub fn horizon(&self) -> Frame {
        self.newest().map_or(Frame(0), |newest| newest.body.frame - self.interval)
    }

    /// Which of a seat's few places a vote would take, if it is worth keeping.
    ///
    /// There is room for a second vote on the same frame, so that a seat which tells some peers
    /// one hash and some another is seen by all to be wrong.
    pub fn place(&self, vote: &Signed<CheckpointVote>) -> Option<u32> {
        let checkpoint = &vote.body.checkpoint;
        let ring = self.ring(checkpoint.frame);
        let held = self.votes[vote.seat].iter().map(|held| &held.body.checkpoint);
        let rivals: Vec<_> = held.filter(|held| self.ring(held.frame) == ring).collect();
        let stale = checkpoint.frame < self.votes_from()
            || rivals.iter().any(|held| held.frame > checkpoint.frame || *held == checkpoint);
        let same_frame = rivals.iter().filter(|held| held.frame == checkpoint.frame).count();
        (!stale && same_frame < 2).then_some(2 * ring + same_frame as u32)
    }

    /// Takes in a checked vote that has a [`place`](Self::place). Gives any certificate it completes.
    pub fn handle_vote(&mut self, vote: Signed<CheckpointVote>, log: &Log) -> Option<Certified> {
        let (seat, body) = (vote.seat, vote.body.checkpoint);
        let mut votes = std::mem::take(&mut self.votes[seat]);
        let frame_of = |vote: &Signed<CheckpointVote>| vote.body.checkpoint.frame;
        votes.retain(|held| {
            frame_of(held) == body.frame || self.ring(frame_of(held)) != self.ring(body.frame)
        });
        votes.push(vote);
        assert!(votes.len() <= 2 * KEPT as usize, "a seat has a fixed number of places for votes");
        self.votes[seat] = votes;
        let alike = self.votes.0.iter().flatten().filter(|vote| vote.body.checkpoint == body);
        let signatures =
            alike.map(|vote| (vote.seat, (vote.body.height, vote.signature))).collect();
        let certificate = Certificate { body, signatures };
        certificate.has_quorum(log).then(|| self.handle_certificate(certificate)).flatten()
    }

    /// Keeps a good certificate, and gives it back if it is news.
    pub fn handle_certificate(&mut self, certificate: CheckpointCertificate) -> Option<Certified> {
        let frame = certificate.body.frame;
        if frame < self.votes_from() || self.certificate(frame).is_some() {
            return None;
        }
        let certified = certificate.certified();
        let at = self.certificates.partition_point(|older| older.body.frame < frame);
        self.certificates.insert(at, certificate);
        if self.certificates.len() > KEPT as usize {
            self.certificates.remove(0);
        }
        Some(certified)
    }

    /// The seats that voted for `checkpoint`.
    pub fn voters_for(&self, checkpoint: &Checkpoint) -> Seats {
        Seats::ALL.filter(|seat| self.votes_at(seat, checkpoint.frame).any(|its| its == checkpoint))
    }

    pub fn voters_at(&self, frame: Frame) -> Seats {
        Seats::ALL.filter(|seat| self.votes_at(seat, frame).next().is_some())
    }

    /// Whether `own` stands alone against a state that is one vote short of a quorum.
    ///
    /// That state can be certified only if this peer repairs itself first.
    pub fn outvoted(&self, own: &Checkpoint, lineup: &Lineup) -> bool {
        let needed = (lineup.quorum() - 1).max(lineup.members().len().div_ceil(2)).max(2);
        let backed = |rival: &Checkpoint| {
            rival.inputs == own.inputs
                && (self.voters_for(rival) & lineup.members()).len() >= needed
        };
        self.voters_for(own).len() <= 1
            && Seats::ALL.iter().flat_map(|seat| self.votes_at(seat, own.frame)).any(backed)
    }

    /// The first open checkpoint at which no state can have a quorum, and who differs from `me` there.
    pub fn split(&self, me: Seat, lineup: &Lineup) -> Option<(Frame, Seats)> {
        let (members, certified) = (lineup.members(), self.newest().map(|it| it.body.frame));
        let is_split = |own: &&Checkpoint| {
            let silent = members - self.voters_at(own.frame);
            let mut states = members.iter().flat_map(|seat| self.votes_at(seat, own.frame));
            states.all(|it| (self.voters_for(it) & members | silent).len() < lineup.quorum())
        };
        let own = self.votes[me].iter().map(|vote| &vote.body.checkpoint);
        let own = own.filter(|it| Some(it.frame) > certified).find(is_split)?;
        Some((own.frame, (self.voters_at(own.frame) & members) - self.voters_for(own)))
    }

    /// Whether `tally` is that of one of the last two certified checkpoints. Peers that have stopped
    /// racing can differ for good on which was the last.
    pub fn backs(&self, tally: &Tally) -> bool {
        let mut recent = self.certificates.iter().rev().take(2);
        self.certificates.len() < 2 && *tally == Tally::default()
            || recent.any(|certificate| certificate.body.tally() == *tally)
    }

    fn votes_at(&self, seat: Seat, frame: Frame) -> impl Iterator<Item = &Checkpoint> {
        self.votes[seat]
            .iter()
            .map(|vote| &vote.body.checkpoint)
            .filter(move |its| its.frame == frame)
    }

    /// The race's last frame shares a place with the checkpoint after it.
    fn ring(&self, frame: Frame) -> u32 {
        (frame - 1).0.div_euclid(self.interval).rem_euclid(KEPT) as u32
    }
}

#[cfg(test)]
mod tests;
