//! The standing history: which `settle` lines stand, and what they say that each frame was.

use std::collections::HashMap;

use skidline_sync::{Change, Frame, Hash, PerSeat, Seat, Seats};

use super::{Life, Rulings};
use crate::trace::{Entry, Inputs, Ruling};

/// One `settle` line.
#[derive(Clone, Copy)]
pub struct Settled<'a> {
    pub seat: Seat,
    pub frame: Frame,
    pub inputs: &'a Inputs,
    /// The racing seats that this process's own `drop` lines leave out of the frame.
    pub dropped: Seats,
    pub hash: &'a Hash,
}

/// What tells a seat that dropped out too late to be suspended.
#[derive(Clone, Copy)]
pub struct Ending {
    /// The seats that a fault or their lines may have kept from the others near the last frame.
    pub held_up: Seats,
    /// The result's, or in a race that was not finished the highest that was settled.
    pub last_frame: Frame,
}

/// A peer signs this far past its settled frame, so one that drops out this near the end isn't missed.
pub const SIGNED_AHEAD: i32 = 60;

pub struct History<'a> {
    /// The lines that stand, by frame and then by seat. Only an unsound seat's hash may be wrong.
    lines: Vec<Settled<'a>>,
    unsound: Seats,
    /// The first frame in which two seats settled different inputs of a liar, or [`Frame::NEVER`].
    /// From there on there is more than one history.
    pub split: Frame,
}

impl<'a> History<'a> {
    pub fn new(
        lives: &PerSeat<Vec<Life<'a>>>,
        rulings: &Rulings,
        unsound: Seats,
        forkers: Seats,
        ending: Ending,
    ) -> History<'a> {
        // What each frame counted, by the seats that were there for it and stayed.
        let mut counted = HashMap::new();
        for life in lives.0.iter().flatten() {
            let lines = life.entries_with_drops().filter_map(|it| settled(life.seat, it));
            for line in lines.filter(|it| !may_stray(it, rulings, ending)) {
                counted.entry(line.frame).or_insert(line.inputs.present());
            }
        }
        let mut lines = Vec::new();
        for life in lives.0.iter().flatten() {
            standing(life, rulings, ending, &counted, &mut lines);
        }
        lines.sort_by_key(|line| line.frame);
        let mut history = History { lines, unsound, split: Frame::NEVER };
        let split = history.frames().find(|lines| !two_faced(lines, forkers).is_empty());
        history.split = split.map_or(Frame::NEVER, |lines| lines[0].frame);
        history
    }

    /// The lines of each frame that has any.
    pub fn frames(&self) -> impl Iterator<Item = &[Settled<'a>]> {
        self.lines.chunk_by(|a, b| a.frame == b.frame)
    }

    pub fn at(&self, frame: Frame) -> &[Settled<'a>] {
        let from = self.lines.partition_point(|line| line.frame < frame);
        &self.lines[from..self.lines.partition_point(|line| line.frame <= frame)]
    }

    /// The highest frame that a sound seat settled.
    pub fn reach(&self) -> Frame {
        let last = self.lines.iter().rev().find(|line| !self.unsound.contains(line.seat));
        last.or(self.lines.last()).map_or(Frame::START, |line| line.frame)
    }

    /// A line with the right state at `frame`, if there is one history and a sound seat settled it.
    pub fn state(&self, frame: Frame) -> Option<&Settled<'a>> {
        let sound = self.at(frame).iter().find(|line| !self.unsound.contains(line.seat));
        sound.filter(|_| frame < self.split)
    }

    /// Whether `hash` can be the state at `frame`.
    pub fn vouches_for(&self, frame: Frame, hash: &Hash) -> bool {
        match self.state(frame) {
            Some(line) => line.hash == hash,
            None => self.at(frame).iter().any(|line| line.hash == hash),
        }
    }
}

/// Those of `seats` whose input is not the same in all of `lines`.
fn two_faced(lines: &[Settled], seats: Seats) -> Seats {
    seats.filter(|seat| lines.iter().any(|line| line.inputs[seat] != lines[0].inputs[seat]))
}

fn settled<'a>(seat: Seat, (entry, dropped): (&'a Entry, Seats)) -> Option<Settled<'a>> {
    let Entry::Settle { frame, inputs, hash } = entry else { return None };
    Some(Settled { seat, frame: *frame, inputs, dropped, hash })
}

/// Whether the line's seat dropped out around it. Its suspension shows that, unless the race ended first.
fn may_stray(line: &Settled, rulings: &Rulings, ending: Ending) -> bool {
    rulings.dropped_out(line.seat, line.frame)
        || ending.held_up.contains(line.seat) && line.frame + SIGNED_AHEAD >= ending.last_frame
}

/// Adds the lines of `life` that stand.
///
/// A seat that drops out may count other inputs than those that stayed. Its lines from there to its
/// next `load` don't stand, except any after it has been told that it is back: those must be right.
fn standing<'a>(
    life: &Life<'a>,
    rulings: &Rulings,
    ending: Ending,
    counted: &HashMap<Frame, Seats>,
    lines: &mut Vec<Settled<'a>>,
) {
    let mut strayed: Option<Frame> = None;
    let mut told: PerSeat<Option<Ruling>> = PerSeat::default();
    for (entry, dropped) in life.entries_with_drops() {
        if let Entry::Ruling(ruling) = *entry {
            told[ruling.seat] = Some(ruling);
        }
        let back = |it: &Ruling| it.seat == life.seat && it.kind == Change::Readmit;
        strayed.take_if(|&mut since| match entry {
            Entry::Ruling(ruling) => back(ruling) && ruling.frame > since,
            _ => matches!(entry, Entry::Load { .. }),
        });
        let Some(line) = settled(life.seat, (entry, dropped)) else { continue };
        let differs = match counted.get(&line.frame) {
            Some(&counted) => line.inputs.present() != counted,
            None => line.inputs.present() | dropped != rulings.counting(line.frame),
        };
        // Being held up at the finish excuses missing a ruling, but not ignoring one or making one up.
        let racing = line.inputs.present() | dropped;
        let ignored = |seat| {
            // A readmission is reported only after the first frames that it counts in.
            told[seat].is_some_and(|it| it.kind != Change::Readmit && it.frame <= line.frame)
                && !rulings.counting(line.frame).contains(seat)
        };
        let missed =
            || (rulings.counting(line.frame) - racing).is_empty() && !racing.iter().any(ignored);
        let excused = || {
            rulings.dropped_out(line.seat, line.frame)
                || may_stray(&line, rulings, ending) && missed()
        };
        if strayed.is_none() && differs && excused() {
            strayed = Some(line.frame);
        }
        lines.extend(strayed.is_none().then_some(line));
    }
}
