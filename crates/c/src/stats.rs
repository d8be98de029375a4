//! Figures for a network readout.

use skidline_sync as sync;

use crate::boundary::{Code, fill};
use crate::game::MAX_SEATS;
use crate::handles::{self, Peer};

/// The link to one other seat. All zero for this peer's own seat.
#[repr(C)]
pub struct LinkStats {
    /// The least recent round trip, or 0 until it has been measured.
    pub round_trip_us: u32,
    /// The share of recent frames whose datagram never came, from 0 to 1.
    pub loss: f32,
    /// A datagram has come straight from the seat in the last half second.
    pub in_touch: bool,
    /// The seat is asked to send its inputs twice.
    pub doubled: bool,
    /// Other peers are asked to pass on its inputs.
    pub relayed: bool,
}

/// How a seat's own line is doing.
#[repr(C)]
pub enum Quality {
    /// There is no such seat, or it has been removed.
    None,
    /// It races with the fixed input delay, and its inputs count.
    Good,
    /// It has taken a longer delay, or some of its inputs have just been dropped.
    Poor,
    /// Its inputs don't count just now.
    Down,
}

/// A seat's own line, which every peer sees alike.
#[repr(C)]
pub struct LineStats {
    pub quality: Quality,
    /// Frames from when the seat reads its controls to the frame they count in.
    pub input_delay: u8,
}

impl LineStats {
    fn of(line: Option<sync::LineStats>) -> LineStats {
        let quality = line.map_or(Quality::None, |line| match line.quality {
            sync::Quality::Good => Quality::Good,
            sync::Quality::Poor => Quality::Poor,
            sync::Quality::Down => Quality::Down,
        });
        LineStats { quality, input_delay: line.map_or(0, |line| line.input_delay) }
    }
}

/// Each link and line by seat, and totals since joining.
#[repr(C)]
pub struct Stats {
    pub links: [LinkStats; MAX_SEATS],
    pub rollbacks: u64,
    pub rolled_back_frames: u64,
    pub stalls: u64,
    pub stalled_frames: u64,
    /// Without UDP and IP headers.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub lines: [LineStats; MAX_SEATS],
}

/// Gives the figures. Cheap enough for every frame.
#[unsafe(export_name = "skidline_peer_stats_v3")]
pub unsafe extern "C" fn skidline_peer_stats(peer: Peer, out: *mut Stats) -> Code {
    let stats = || {
        let stats = handles::with(peer, |player| Ok(player.stats()))?;
        Ok(Stats {
            links: stats.links.0.map(Option::unwrap_or_default).map(|link| LinkStats {
                round_trip_us: link.round_trip.unwrap_or_default().as_micros() as u32,
                loss: link.loss,
                in_touch: link.in_touch,
                doubled: link.doubled,
                relayed: link.relayed,
            }),
            rollbacks: stats.rollbacks,
            rolled_back_frames: stats.rolled_back_frames,
            stalls: stats.stalls,
            stalled_frames: stats.stalled_frames,
            sent_bytes: stats.sent_bytes,
            received_bytes: stats.received_bytes,
            lines: stats.lines.0.map(LineStats::of),
        })
    };
    unsafe { fill(out, stats) }
}
