//! The protocol's messages and rules, in one place. They change with its [version](crate::PROTOCOL_VERSION).

pub use crate::base::seat::WIRE_SEATS;
pub use crate::base::time::{Beat, FRAME};
pub use crate::base::{Few, sorted};
pub use crate::protocol::agreement::{Agreement, Ballot, Opinion, Round};
pub use crate::protocol::chain::{CHAIN, Chain, ChainLink};
pub use crate::protocol::checkpoint::{
    Checkpoint, CheckpointCertificate, CheckpointVote, Countersign,
};
pub use crate::protocol::halts::{Complaint, Halt, Halts, Progress, Turn};
pub use crate::protocol::holdings::{Holdings, MOST_HELD, holdings};
pub use crate::protocol::join_request::JoinRequest;
pub use crate::protocol::lineup::Lineup;
pub use crate::protocol::log::{Entry, Log, Vote};
pub use crate::protocol::mark::{Cell, Deadlines, Mark, Stance, Term, Terms};
pub use crate::protocol::message::Message;
pub use crate::protocol::packet::{
    Header, Held, LONGEST_PART, Legacy, LinkKey, Need, Packet, Part, Parts, Pledge, Redundancy,
    Relays, Report, STAMP_US, Sheet, claimed_sender,
};
pub use crate::protocol::presence::Presence;
pub use crate::protocol::proof::Proof;
pub use crate::protocol::roll::history::History;
pub use crate::protocol::roll::prospect::{Prospect, prospects};
pub use crate::protocol::roll::verdict::{Evidence, Fate, Waiting, count, fate, had, is_firm};
pub use crate::protocol::roll::{Amendment, Digest, MOST_DROPS, Roll, Rules, SeatState};
pub use crate::protocol::ruling::{
    Decision, Finisher, Height, Ruling, Strike, Tally, minority, quorum,
};
pub use crate::protocol::run::{Claim, MAX_RUN, MIN_RUN, Run, Sequel, Span, append};
#[cfg(feature = "simulated")]
pub use crate::protocol::signing::CheckedSignatures;
pub use crate::protocol::signing::{
    Binding, Certificate, Signable, Signed, SignedKind, SigningContext, encode,
};
pub use crate::protocol::snapshot::{Outline, PIECE, PieceId, Snapshot};
pub use crate::protocol::streams::Streams;
pub use crate::protocol::{DELTA, FIRST_FRAME, FrameInputs, GRACE};
pub use crate::replay::Conditions;
pub use crate::replay::check::confirm_end;

/// The text that the signers of a result sign, once `log` has ended.
pub fn statement_text(log: &Log, roster: &crate::Roster) -> Option<String> {
    Some(crate::Statement::of(log, roster)?.text())
}
