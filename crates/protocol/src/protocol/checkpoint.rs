//! Checkpoints: every peer's signed word on the state, and the certificates that those add up to.

use serde::{Deserialize, Serialize};

use super::log::Log;
use super::roll::Digest;
use super::ruling::{Height, Tally, quorum};
use super::signing::{Certificate, Signable, Signed, SignedKind, SigningContext};
use super::snapshot::Outline;
use crate::{Certified, Frame, Hash, MAX_SEATS, PerSeat, Seat, Seats, Signature, Standings};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub frame: Frame,
    pub state: Hash,
    pub inputs: Digest,
    /// How the snapshot is checked piece by piece.
    pub outline: Outline,
    /// The game's standings, leader first, and what each seat has been charged.
    #[serde(with = "crate::base::seat::per_seat")]
    pub standings: [Option<Seat>; MAX_SEATS],
    pub charged: PerSeat<u32>,
}

impl Checkpoint {
    /// What a void result records, if this is the last one certified.
    pub fn tally(&self) -> Tally {
        let ranking = self.standings.into_iter().flatten().collect();
        let standings = Some(Standings { frame: self.frame, hash: self.state, ranking });
        Tally { charged: self.charged, standings, ..Tally::default() }
    }
}

/// One peer's word, and how much of the log it knew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointVote {
    pub checkpoint: Checkpoint,
    pub height: Height,
}

impl Signable for CheckpointVote {
    fn kind() -> SignedKind {
        SignedKind::CheckpointVote
    }
}

pub type CheckpointCertificate = Certificate<Checkpoint, (Height, Signature)>;

impl CheckpointCertificate {
    pub fn certified(&self) -> Certified {
        Certified { frame: self.body.frame, hash: self.body.state, signers: self.signers() }
    }

    pub fn votes(&self) -> impl Iterator<Item = Signed<CheckpointVote>> {
        self.signatures.iter().map(|&(seat, (height, signature))| Signed {
            seat,
            body: CheckpointVote { checkpoint: self.body, height },
            signature,
        })
    }

    /// Whether, at some height, a quorum of the members voted who all knew the log that far.
    ///
    /// Votes cast in ignorance of a removal are held to the larger quorum of before it. Those cast in
    /// ignorance of a strike before this frame count for nothing.
    pub fn has_quorum(&self, log: &Log) -> bool {
        let least = log.height_for(self.body.frame);
        self.signatures.iter().filter(|(_, (knew, _))| *knew >= least).any(|&(_, (height, _))| {
            let height = height.min(log.height());
            let aware = self.signatures.iter().filter(|(_, (knew, _))| *knew >= height);
            let members = log.members_at(height);
            (aware.map(|&(seat, _)| seat).collect::<Seats>() & members).len()
                >= quorum(members.len())
        })
    }

    pub fn verify(&self, log: &Log, context: &SigningContext) -> bool {
        self.signers().len() == self.signatures.len()
            && self.has_quorum(log)
            && self.votes().all(|vote| context.check(&vote))
    }
}
