//! A trace: what one seat did in one race, as JSON lines. `docs/formats.md` has the format.

use serde::{Deserialize, Serialize};
use skidline_sync::{
    Certified, Change, Config, Event, Finality, Frame, Hash, LoadReason, PerSeat, Seat, Seats, Why,
};

/// How a race ended for one seat.
pub use skidline_sync::EndingKind as Outcome;

/// Each seat's button in one frame: `None` where its input does not count.
pub type Inputs = PerSeat<Option<bool>>;

/// One line of a trace. `L` names the lies that the lab's liars tell.
#[derive(Clone, Debug, PartialEq)]
pub struct Line<L = ()> {
    /// Microseconds on the machine's monotonic clock, never the seat's skewed one.
    pub t: u64,
    pub entry: Entry<L>,
}

/// What a line says.
#[derive(Clone, Debug, PartialEq)]
pub enum Entry<L = ()> {
    /// A process began. Two times can be compared only if they have the same `clock`.
    Start { clock: Option<String> },
    /// How a `Player` was set up.
    Settings(Settings),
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
    Lie { lie: L, attempts: u64 },
    /// The process is done racing.
    End(End),
}

impl<L> Entry<L> {
    /// The line for an event of a session's node, if it has one. `button` picks the bit to keep of an input.
    pub fn of_event(event: &Event<u64>, button: fn(u64) -> bool) -> Option<Self> {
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
    pub fn settle(frame: Frame, inputs: &[Option<bool>], hash: Hash) -> Self {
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

/// Whose trace it is, and what its `Config` had that the promises depend on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub seat: Seat,
    pub input_delay: u8,
    pub max_rollback: u8,
    pub checkpoint_interval: u16,
    pub rejoin_window_ms: u16,
    pub max_extra_delay: u8,
    pub finality: Finality,
}

impl Settings {
    pub fn new(seat: Seat, config: &Config) -> Settings {
        Settings {
            seat,
            input_delay: config.input_delay,
            max_rollback: config.max_rollback,
            checkpoint_interval: config.checkpoint_interval,
            rejoin_window_ms: config.rejoin_window.as_millis() as u16,
            max_extra_delay: config.max_extra_delay,
            finality: config.finality,
        }
    }

    /// Those that follow a trace's first `start`. The lab's own have a scenario instead.
    pub fn of<L>(trace: &[Line<L>]) -> Option<Settings> {
        if let Entry::Settings(settings) = trace.get(1)?.entry { Some(settings) } else { None }
    }
}
