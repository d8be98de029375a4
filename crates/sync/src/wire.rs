//! The protocol's own types, for tools that watch, attack or model it. Not a stable interface.

pub use crate::checkpoints::{Checkpoint, CheckpointCertificate, CheckpointVote};
pub use crate::inputs::FIRST_FRAME;
pub use crate::inputs::chain::{CHAIN, Chain, ChainLink};
pub use crate::inputs::proof::Proof;
pub use crate::inputs::run::{Claim, MAX_RUN, MAX_SPANS, MIN_RUN, Run, Span};
pub use crate::link::gossip::Message;
pub use crate::link::margin::Care;
pub use crate::link::packet::{
    Header, Held, LinkKey, Need, Packet, Part, Relays, Report, STAMP_US, claimed_sender,
};
pub use crate::rejoin::knock::{Farewell, Knock};
pub use crate::rejoin::snapshot::{Outline, PieceId, Snapshot};
pub use crate::rulings::agreement::{Ballot, Opinion, Round};
pub use crate::rulings::court::{Court, Patience, Say, View};
pub use crate::rulings::log::{Entry, Log, Vote};
pub use crate::rulings::seals::{Answer, Seal, Stance};
pub use crate::rulings::{Cuts, Height, Ruling, quorum, start_quorum};
pub use crate::session::insight::Insight;
pub use crate::signing::{Certificate, Notary, Signable, Signed, encode};
