//! One axis of time for a whole race, and how far the race had come at each point of it.
//!
//! Machines' clocks can't be compared, so they are lined up by the frames that they showed.

use std::collections::BTreeMap;

use skidline_sync::{FRAMES_PER_SECOND, Frame};

use super::Life;
use crate::record::FaultLine;
use crate::trace::Entry;

/// Microseconds, either from when frame 0 was first shown or as a length of time.
pub type Us = i64;

pub const SECOND: Us = 1_000_000;
/// Later than anything in any race, and safe to add to.
pub const FOREVER: Us = Us::MAX / 4;

pub fn us(span: std::time::Duration) -> Us {
    span.as_micros().min(FOREVER as u128) as Us
}

pub fn frames(count: i32) -> Us {
    Us::from(count) * SECOND / Us::from(FRAMES_PER_SECOND)
}

/// For each clock, its reading at frame 0. One that showed nothing counts from its first line.
pub struct Clocks<'a>(BTreeMap<Option<&'a str>, Us>);

impl<'a> Clocks<'a> {
    pub fn new<'b>(lives: impl Iterator<Item = &'b Life<'a>>) -> Clocks<'a>
    where
        'a: 'b,
    {
        let mut firsts = BTreeMap::new();
        for life in lives {
            let (t, frame) = life.shows().next().unwrap_or((life.lines[0].t, Frame::NEVER));
            let known = firsts.entry(life.clock).or_insert((frame, t));
            *known = (frame, t).min(*known);
        }
        let origin =
            |frame: Frame, t| reading(t) - if frame == Frame::NEVER { 0 } else { frames(frame.0) };
        Clocks(firsts.into_iter().map(|(clock, (frame, t))| (clock, origin(frame, t))).collect())
    }

    /// When a line of `life` with the time `t` was written.
    pub fn at(&self, life: &Life<'a>, t: u64) -> Us {
        reading(t) - self.0[&life.clock]
    }

    /// The same for a time that names no clock. It can be placed only if the race has but one.
    pub fn shared(&self, t: u64) -> Option<Us> {
        Some(reading(t) - self.0.values().next().filter(|_| self.0.len() == 1)?)
    }

    pub fn of_fault(&self, line: &FaultLine) -> Option<Us> {
        let Some(clock) = line.clock.as_deref() else { return self.shared(line.t) };
        let (_, origin) = self.0.iter().find(|(known, _)| **known == Some(clock))?;
        Some(reading(line.t) - origin)
    }
}

fn reading(t: u64) -> Us {
    t.min(FOREVER as u64) as Us
}

/// When each frame was first reached by anybody, in order of both.
pub struct Front(Vec<(Us, Frame)>);

impl Front {
    /// Of the lines in which `reached` finds a frame.
    pub fn new<'a: 'b, 'b>(
        clocks: &Clocks<'a>,
        lives: impl Iterator<Item = &'b Life<'a>>,
        reached: fn(&Entry) -> Option<Frame>,
    ) -> Front {
        let of = |life: &'b Life<'a>| {
            life.lines.iter().filter_map(|it| Some((clocks.at(life, it.t), reached(&it.entry)?)))
        };
        let mut all: Vec<_> = lives.flat_map(of).collect();
        all.sort();
        let mut newest = Frame::START;
        all.retain(|&(_, frame)| {
            let is_newer = frame > newest;
            newest = newest.max(frame);
            is_newer
        });
        Front(all)
    }

    /// The newest frame by then.
    pub fn at(&self, when: Us) -> Frame {
        let reached = &self.0[..self.0.partition_point(|&(at, _)| at <= when)];
        reached.last().map_or(Frame::START, |&(_, frame)| frame)
    }

    /// When `frame` was reached, or else the last frame that was.
    pub fn time_of(&self, frame: Frame) -> Us {
        let first = self.0.get(self.0.partition_point(|&(_, it)| it < frame));
        first.or(self.0.last()).map_or(FOREVER, |&(at, _)| at)
    }
}
