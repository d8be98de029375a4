//! The protocol's own types, for tools that watch, attack or model it. Not a stable interface.

pub use crate::checkpoints::{Checkpoint, CheckpointCertificate, CheckpointVote};
pub use crate::inputs::chain::{CHAIN, Chain, ChainLink};
pub use crate::inputs::mark::{Cell, Deadlines, Mark, Stance, Term, Terms};
pub use crate::inputs::proof::Proof;
pub use crate::inputs::run::{Claim, MAX_RUN, MIN_RUN, Run, Span};
pub use crate::inputs::{FIRST_FRAME, FrameInputs};
pub use crate::link::gossip::Message;
pub use crate::link::margin::Care;
pub use crate::link::packet::{
    Header, Held, LinkKey, Need, Packet, Part, Relays, Report, STAMP_US, claimed_sender,
};
pub use crate::rejoin::knock::Knock;
pub use crate::rejoin::snapshot::{Outline, PieceId, Snapshot};
pub use crate::roll::history::History;
pub use crate::roll::verdict::{Evidence, Known, Waiting};
pub use crate::roll::{MOST_DROPS, Roll, Rules, Standing};
pub use crate::rulings::agreement::{Agreement, Ballot, Opinion, Round};
pub use crate::rulings::lineup::Lineup;
pub use crate::rulings::log::{Entry, Log, Vote};
pub use crate::rulings::seals::{Complaint, Seal, Seals, View};
pub use crate::rulings::{Cut, Decision, Height, Ruling, Tally, quorum, start_quorum};
pub use crate::session::insight::Insight;
pub use crate::signing::{Certificate, Notary, Signable, Signed, encode};
