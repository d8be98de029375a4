//! What had really happened when a screen stalled, by the network's model and the timetable.
//!
//! It goes by what came at about the same time, and the player's own trouble goes first. That is no proof.

use std::fmt;
use std::ops::Range;

use skidline_sync::{Change, PerSeat, Seat};

use super::ways::Ways;
use crate::scenario::{Direction, FaultKind};
use crate::trace::{Entry, Ruling};

/// How long after its end a trouble may still stall its owner, and how long anyone. In microseconds.
const OWN_AFTERMATH: f64 = 1.5e6;
const AFTERMATH: f64 = 3e5;
/// The same for a hitch, and for a readmission, which is told some time after its stall.
const MOMENT: f64 = 1e5;
const TOLD_LATE: f64 = 6e5;
/// A fault with no end is a cause for this long, and so is the start.
const SHOCK: f64 = 1e6;
const START: f64 = 3e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Own(Trouble),
    Anothers(Trouble),
    /// Two or more others had trouble at once.
    Others,
    Readmission,
    Start,
    NoEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// Its line was 45 ms later than usual, or lost all for as long: for the first time in the race, and again.
    FirstSpike,
    LaterSpike,
    Cut,
    Download,
    Upload,
    Hitch,
    Crash,
    Quit,
    Fault,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |trouble| match trouble {
            Trouble::FirstSpike => "first spike",
            Trouble::LaterSpike => "later spike",
            Trouble::Cut => "cut",
            Trouble::Download => "download",
            Trouble::Upload => "upload",
            Trouble::Hitch => "hitch",
            Trouble::Crash => "crash",
            Trouble::Quit => "quit",
            Trouble::Fault => "other fault",
        };
        f.pad(&match *self {
            Cause::Own(trouble) => format!("own {}", name(trouble)),
            Cause::Anothers(trouble) => format!("another's {}", name(trouble)),
            Cause::Others => "two others at once".into(),
            Cause::Readmission => "a readmission".into(),
            Cause::Start => "the start".into(),
            Cause::NoEvent => "no event".into(),
        })
    }
}

/// All that could have stalled one seat.
pub(super) struct Events<'a> {
    ways: &'a Ways<'a>,
    me: Seat,
    spikes: PerSeat<Vec<Range<f64>>>,
    /// With when this seat was told.
    rulings: Vec<(f64, Ruling)>,
}

impl<'a> Events<'a> {
    pub fn new(ways: &'a Ways<'a>, me: Seat) -> Events<'a> {
        let rulings = ways.record.traces[me].iter().filter_map(|line| match line.entry {
            Entry::Ruling(ruling) => Some((line.t as f64, ruling)),
            _ => None,
        });
        let spikes = ways.plan.scenario.everyone().iter().map(|seat| ways.spikes(seat)).collect();
        Events { ways, me, spikes, rulings: rulings.collect() }
    }

    pub fn cause(&self, stall: &Range<f64>) -> Cause {
        let own = self.fault(self.me, stall, OWN_AFTERMATH);
        if let Some(trouble) = own.or_else(|| self.spike(self.me, stall)) {
            return Cause::Own(trouble);
        }
        let is_out = |seat| {
            let mut earlier = self.rulings.iter().filter(|it| it.0 < stall.start - AFTERMATH);
            earlier.rfind(|it| it.1.seat == seat).is_some_and(|it| it.1.kind != Change::Readmit)
        };
        let others = self.ways.plan.scenario.everyone().without(self.me).filter(|it| !is_out(it));
        let troubles = others.iter().filter_map(|seat| {
            let fault = self.fault(seat, stall, AFTERMATH).filter(|&it| it != Trouble::Hitch);
            fault.or_else(|| self.spike(seat, stall))
        });
        let near = stall.start - MOMENT..stall.end + TOLD_LATE;
        let is_back = |(at, it): &(f64, Ruling)| it.kind == Change::Readmit && near.contains(at);
        match Vec::from_iter(troubles)[..] {
            _ if self.rulings.iter().any(is_back) => Cause::Readmission,
            [] if stall.start < self.ways.beats[0] + START => Cause::Start,
            [] => Cause::NoEvent,
            [trouble] => Cause::Anothers(trouble),
            _ => Cause::Others,
        }
    }

    fn fault(&self, seat: Seat, stall: &Range<f64>, aftermath: f64) -> Option<Trouble> {
        self.ways.faults(seat).find_map(|(fault, during)| {
            let trouble = match (fault.kind, fault.direction) {
                (FaultKind::Cut | FaultKind::Pause, _) => Trouble::Cut,
                (FaultKind::Transfer, Direction::In) => Trouble::Download,
                (FaultKind::Transfer, _) => Trouble::Upload,
                (FaultKind::Hitch, _) => Trouble::Hitch,
                (FaultKind::Kill | FaultKind::Absent, _) => Trouble::Crash,
                (FaultKind::Quit, _) => Trouble::Quit,
                _ => Trouble::Fault,
            };
            let end = if fault.for_s.is_some() { during.end } else { during.start + SHOCK };
            let end = end + if trouble == Trouble::Hitch { MOMENT } else { aftermath };
            (during.start < stall.end && end > stall.start).then_some(trouble)
        })
    }

    fn spike(&self, seat: Seat, stall: &Range<f64>) -> Option<Trouble> {
        let is_near = |it: &Range<f64>| it.start < stall.end && it.end + AFTERMATH > stall.start;
        let nth = self.spikes[seat].iter().position(is_near)?;
        Some(if nth == 0 { Trouble::FirstSpike } else { Trouble::LaterSpike })
    }
}
