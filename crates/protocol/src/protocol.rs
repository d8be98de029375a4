//! The protocol: all that is signed or sent, and the rules that every peer must apply alike.
//!
//! Nothing here reads a clock or knows which peer it runs in.

pub mod abandonment;
pub mod agreement;
pub mod chain;
pub mod checkpoint;
mod cipher;
pub mod extras;
pub mod greeting;
pub mod halts;
pub mod holdings;
pub mod join_request;
pub mod late_proof;
pub mod lineup;
pub mod log;
pub mod mark;
pub mod message;
pub mod note;
pub mod packet;
pub mod particulars;
pub mod presence;
pub mod proof;
pub mod result;
pub mod roll;
pub mod ruling;
pub mod run;
pub mod signing;
pub mod snapshot;
pub mod stream;
pub mod streams;
pub mod version;

use std::time::Duration;

use crate::{Frame, PerSeat};

/// Δ. A seat is *timely* while what it holds reaches the other timely seats within this, directly or
/// through them. Nobody measures it, so no liar has a say in it.
pub const DELTA: Duration = Duration::from_millis(375);
/// D, the time for a message to reach a timely seat and for its answer to come back.
pub const GRACE: Duration = DELTA.saturating_mul(2);

/// The race begins with a countdown. Its inputs are signed and sent like any other, so that clocks
/// are in step and links are measured by frame 0.
pub const FIRST_FRAME: Frame = Frame(-90);

/// Every seat's input in one frame, as the game is given it: `None` where the seat is away.
pub type FrameInputs = PerSeat<Option<u64>>;
