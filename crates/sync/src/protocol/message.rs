//! Messages: the signed statements that every peer must come to have.

use serde::{Deserialize, Serialize};

use super::checkpoint::CheckpointVote;
use super::join_request::JoinRequest;
use super::log::Vote;
use super::proof::Proof;
use super::seals::{Complaint, Seal};
use super::signing::{Certificate, Signed, encode};
use crate::{Bytes, Seat, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    JoinRequest(Signed<JoinRequest>),
    Complaint(Signed<Complaint>),
    /// A quorum's complaints.
    Condemnation(Certificate<Complaint>),
    Seal(Signed<Seal>),
    Vote(Signed<Vote>),
    Polka(Certificate<Vote>),
    Checkpoint(Signed<CheckpointVote>),
    Proof(Proof),
    /// A signature on the result's statement.
    Endorsement(Seat, Signature),
}

pub type MessageId = Bytes<16>;

impl Message {
    pub fn id(&self) -> MessageId {
        MessageId::of(&encode(self))
    }
}
