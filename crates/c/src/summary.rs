//! What a race felt like to this player.

use crate::boundary::{Code, fill};
use crate::handles::{self, Peer};

/// How a race has gone for this player so far, small enough to upload. A refresh's status says how it ended.
#[repr(C)]
pub struct Summary {
    /// How many new frames the screen got.
    pub frames: u32,
    /// How many more it waited for, at 60 a second.
    pub stalled_frames: u32,
    /// How often it stood still for over 250 ms, for whatever reason.
    pub freezes: u32,
    /// The longest that it stood still.
    pub longest_freeze_ms: u32,
    /// The mean time from reading the controls to showing the frame that they count in.
    pub lag_ms: u32,
    /// How often frames were taken back.
    pub rollbacks: u32,
    /// How many of this player's inputs came too late to count.
    pub dropped_inputs: u32,
    /// Of a thousand datagrams to this player, how many were lost.
    pub loss_per_mille: u32,
    /// How many seats it heard through other players or a TURN relay, at some time in the race.
    pub relayed_links: u32,
    /// How often this player dropped out, and loaded a state to come back.
    pub rejoins: u32,
    /// How often its physics differed from the others'.
    pub desyncs: u32,
}

/// Gives the summary, at any time.
#[unsafe(export_name = "skidline_peer_summary_v3")]
pub unsafe extern "C" fn skidline_peer_summary(peer: Peer, out: *mut Summary) -> Code {
    let summarize = || {
        let it = handles::with(peer, |player| Ok(player.summary()))?;
        Ok(Summary {
            frames: it.frames,
            stalled_frames: it.stalled_frames,
            freezes: it.freezes,
            longest_freeze_ms: it.longest_freeze_ms,
            lag_ms: it.lag_ms,
            rollbacks: it.rollbacks,
            dropped_inputs: it.dropped_inputs,
            loss_per_mille: it.loss_per_mille,
            relayed_links: it.relayed_links,
            rejoins: it.rejoins,
            desyncs: it.desyncs,
        })
    };
    unsafe { fill(out, summarize) }
}
