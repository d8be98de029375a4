//! A trace: what one seat did in one race, as JSON lines. `docs/formats.md` has the format.

mod read;
#[cfg(test)]
mod tests;
mod write;

use serde::{Deserialize, Serialize};
use skidline_sync::{Certified, Change, Event, Frame, Hash, LoadReason, PerSeat, Seat, Seats, Why};

use crate::scenario::Lie;
pub use read::{BadLine, parse};
pub use write::{Writer, open_if_a_trace, open_to_append};

/// Each seat's button in one frame: `None` where its input does not count.
pub type Inputs = PerSeat<Option<bool>>;

/// One line of a trace.
#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// Microseconds on the machine's monotonic clock, never the seat's skewed one.
    pub t: u64,
    pub entry: Entry,
}

/// What a line says.
#[derive(Clone, Debug, PartialEq)]
pub enum Entry {
    /// A process began. Two times can be compared only if they have the same `clock`.
    Start { clock: Option<String> },
    /// The local button was read then, and signed for `frame`.
    Input { frame: Frame, value: bool },
    /// A tick ended with a newer frame for the screen.
    Show { frame: Frame, rollback: u32, work_us: u64 },
    /// The screen has missed a refresh, and `frame` can't be settled for want of the inputs of `seats`.
    Wait { frame: Frame, seats: Seats },
    /// `frame` was simulated with all its real inputs.
    Settle { frame: Frame, inputs: Inputs, hash: Hash },
    /// The seat holds a majority's signatures on a state.
    Checkpoint(Certified),
    /// The seat has voted on the checkpoint at `frame`, and said whether its standings are fair.
    Vote { frame: Frame, fair: bool },
    /// A final change to who is racing.
    Ruling(Ruling),
    /// Final: so many inputs of a racing seat, from `frame` on, came late and don't count.
    Drop { seat: Seat, frame: Frame, frames: u32 },
    /// The seat now signs its inputs so many frames ahead.
    Delay { frames: u32 },
    /// A snapshot replaced the seat's own state.
    Load { snapshot: Certified, why: LoadReason },
    /// The player is told that this is holding up the race, or with `None`, that nothing is any longer.
    Blocked { why: Option<String> },
    /// The operating system has kept a thread of the process from running for this long, until now.
    Held { us: u64 },
    /// The seat tried this lie so many more times.
    Lie { lie: Lie, attempts: u64 },
    /// The process is done racing.
    End(End),
}

impl Entry {
    /// The line for an event of a session's node, if it has one. `button` picks the bit to keep of an input.
    pub fn of_event(event: &Event<u64>, button: fn(u64) -> bool) -> Option<Entry> {
        match *event {
            Event::Signed { frame, input, .. } => {
                Some(Entry::Input { frame, value: button(input) })
            }
            Event::Certified(certified) => Some(Entry::Checkpoint(certified)),
            Event::Ruled { seat, change, frame, why } => {
                Some(Entry::Ruling(Ruling { kind: change, seat, frame, why: Some(why) }))
            }
            Event::Blocked(obstacle) => {
                Some(Entry::Blocked { why: obstacle.map(|it| it.to_string()) })
            }
            _ => None,
        }
    }

    /// The line for a settled frame. Seats beyond `inputs` have none.
    pub fn settle(frame: Frame, inputs: &[Option<bool>], hash: Hash) -> Entry {
        let inputs = PerSeat::from_fn(|seat| inputs.get(seat.index()).copied().flatten());
        Entry::Settle { frame, inputs, hash }
    }
}

/// From `frame` on, the inputs of `seat` stop counting or count again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ruling {
    pub kind: Change,
    pub seat: Seat,
    pub frame: Frame,
    /// `None` if the trace gives a reason that this version doesn't know.
    pub why: Option<Why>,
}

/// How a process ended, and what it cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub outcome: Outcome,
    /// With 28 bytes of headers a packet.
    pub sent_bytes: u64,
    pub cpu_us: u64,
    /// How late the operating system woke a real process.
    pub wake_late_us: Option<WakeLate>,
    /// The most memory that a real process had resident.
    pub rss_kb: Option<u64>,
}

/// Scheduling delay, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeLate {
    pub p99: u64,
    pub max: u64,
}

/// How a race ended for one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Finished,
    Void,
    Removed,
    Left,
    NoQuorum,
}

impl Outcome {
    /// The outcome that a result states.
    pub fn of(statement: &skidline_sync::Statement) -> Outcome {
        match statement.outcome {
            skidline_sync::Outcome::Finished { .. } => Outcome::Finished,
            skidline_sync::Outcome::Void { .. } => Outcome::Void,
        }
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
