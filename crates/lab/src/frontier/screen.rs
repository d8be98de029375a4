//! One player's display, and the times in which it raced: what ours and a model's figures have in common.

use std::ops::Range;

use skidline_sync::{Frame, Seat, Time};

use super::ways::Ways;
use crate::figures;
use crate::racer::Display;
use crate::scenario::FaultKind;
use crate::trace::Entry;

pub(super) struct Screen {
    pub seat: Seat,
    pub display: Display,
    pub hz: f64,
    /// The time and frame of all that each of its processes showed with us. None is empty.
    pub lives: Vec<Vec<(f64, Frame)>>,
    /// When its own game was asleep or busy.
    idle: Vec<Range<f64>>,
}

/// The time between two new frames.
#[derive(Clone, Debug)]
pub(super) struct Gap {
    pub during: Range<f64>,
    /// Its microseconds in which the game ran, and those of them in which there could have been something new.
    pub waking: f64,
    pub missed: f64,
}

impl Screen {
    /// `None` if the seat has no display, or showed nothing.
    pub fn new(ways: &Ways, seat: Seat) -> Option<Screen> {
        let lives = ways.record.traces[seat].split(|it| matches!(it.entry, Entry::Start { .. }));
        let lives = lives.map(|lines| {
            Vec::from_iter(lines.iter().filter_map(|line| match line.entry {
                Entry::Show { frame, .. } => Some((line.t as f64, frame)),
                _ => None,
            }))
        });
        let lives = Vec::from_iter(lives.filter(|it| !it.is_empty()));
        let idle =
            ways.faults(seat).filter(|it| matches!(it.0.kind, FaultKind::Pause | FaultKind::Hitch));
        Some(Screen {
            seat,
            display: Display::new(ways.plan, seat, Time(0) + ways.plan.start_offset(seat))?,
            hz: ways.plan.scenario.display_hz(seat)?,
            lives: Some(lives).filter(|it| !it.is_empty())?,
            idle: idle.map(|(_, during)| during).collect(),
        })
    }

    /// From the first to the last show of each process.
    pub fn racing(&self) -> impl Iterator<Item = Range<f64>> {
        self.lives.iter().map(|shows| shows[0].0..shows[shows.len() - 1].0)
    }

    pub fn is_idle(&self, at: f64) -> bool {
        self.idle.iter().any(|it| it.contains(&at))
    }

    pub fn gap(&self, from: f64, to: f64) -> Gap {
        let idle = self.idle.iter().map(|it| (it.end.min(to) - it.start.max(from)).max(0.0));
        let waking = (to - from - idle.sum::<f64>()).max(0.0);
        Gap { during: from..to, waking, missed: figures::Display::at(self.hz).missed(waking) }
    }
}
