//! Figures for a network readout. Nothing in a race depends on them.

use std::time::Duration;

use crate::PerSeat;

/// How the race has gone for this peer so far, from [`Session::stats`](crate::Session::stats).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[non_exhaustive]
pub struct Stats {
    /// The link to each other seat of the roster.
    pub links: PerSeat<Option<LinkStats>>,
    /// The line of each seat that has not been removed, this one's included.
    pub lines: PerSeat<Option<LineStats>>,
    /// How often a guess was wrong, and frames had to be taken back.
    pub rollbacks: u64,
    /// The frames taken back in all.
    pub rolled_back_frames: u64,
    /// How often the screen stopped to wait for an input.
    pub stalls: u64,
    /// The refreshes, at 60 a second, that had no new frame for that reason.
    pub stalled_frames: u64,
    /// The bytes of all datagrams sent, without their UDP and IP headers.
    pub sent_bytes: u64,
    /// The same of all datagrams received that were authentic and not repeats.
    pub received_bytes: u64,
    /// How many datagrams were sent.
    pub sent_datagrams: u64,
}

/// A seat's own line, which every peer sees alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct LineStats {
    /// Frames from when it reads its controls to the frame they count in. Another seat's is its own word.
    pub input_delay: u8,
    /// How it is doing.
    pub quality: Quality,
}

/// How a seat's own line is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quality {
    /// It races within a frame of the fixed input delay, and its inputs count.
    Good,
    /// It has taken a longer delay, or some of its inputs have just been dropped.
    Poor,
    /// Its inputs don't count just now.
    Down,
}

/// The state of the link to one other seat.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[non_exhaustive]
pub struct LinkStats {
    /// The least recent round trip, so without jitter. `None` until it has been measured.
    pub round_trip: Option<Duration>,
    /// The share, from 0 to 1, of the last few seconds' frames whose datagram from that seat never
    /// came. An outage counts once it is over.
    pub loss: f32,
    /// A datagram has come straight from that seat in the last half second.
    pub in_touch: bool,
    /// The link has so little time to spare that the seat is asked to send its inputs twice.
    pub doubled: bool,
    /// Other peers are asked to pass on that seat's inputs, instead of the link or beside it.
    pub relayed: bool,
}
