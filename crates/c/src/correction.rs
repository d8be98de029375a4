//! What a game needs to hide rollbacks: effects that may be cancelled, and the state from before a correction.

use std::ffi::c_void;

use skidline_net::Player;
use skidline_sync as sync;

use crate::boundary::{Code, copy_all, fill, usable};
use crate::game::{Game, NO_FRAME};
use crate::handles::{self, Peer};

/// Every effect is predicted once, and then either confirmed or cancelled once, perhaps in the same refresh.
#[repr(C)]
pub enum Stage {
    /// It is on the screen now: start the sound or the sparks.
    Predicted,
    /// It is final.
    Confirmed,
    /// It didn't happen after all: fade it out.
    Cancelled,
}

/// News of one of the effects that the game's `effects` names.
#[repr(C)]
pub struct Effect {
    pub id: u64,
    /// The frame that it was first predicted in. It stays the same if a rollback moves the effect.
    pub frame: i32,
    pub stage: Stage,
}

/// Gives the last refresh's news of effects, in order. `effects` gets at most `room`, and `count` how many there are.
#[unsafe(export_name = "skidline_peer_effects_v3")]
pub unsafe extern "C" fn skidline_peer_effects(
    peer: Peer,
    effects: *mut Effect,
    room: usize,
    count: *mut usize,
) -> Code {
    let copy = |player: &mut Player<Game>| {
        let news = player.view().effects.iter().map(|&sync::Effect { id, frame, stage }| {
            let stage = match stage {
                sync::Stage::Predicted => Stage::Predicted,
                sync::Stage::Confirmed => Stage::Confirmed,
                sync::Stage::Cancelled => Stage::Cancelled,
            };
            Effect { id, frame: frame.0, stage }
        });
        unsafe { copy_all(news, effects, room) }
    };
    unsafe { fill(count, || handles::with(peer, copy)) }
}

/// If the last refresh has rolled back, gives the newest frame that it corrected, with its state as it `was` and as it `is`.
/// Draw things off by the difference, and let that die away. If not, `frame` is SKIDLINE_NO_FRAME and nothing is copied.
///
/// `size` must be the game's state_size.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_peer_correction(
    peer: Peer,
    was: *mut c_void,
    is: *mut c_void,
    size: usize,
    frame: *mut i32,
) -> Code {
    let copy = |player: &mut Player<Game>| {
        usable(was.cast::<u8>(), "was").and(usable(is.cast::<u8>(), "is"))?;
        player.game().has_size(size)?;
        let Some(correction) = player.view().correction else { return Ok(NO_FRAME) };
        unsafe { correction.was.show(was, size) };
        unsafe { correction.is.show(is, size) };
        Ok(correction.frame.0)
    };
    unsafe { fill(frame, || handles::with(peer, copy)) }
}
