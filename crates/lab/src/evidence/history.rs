//! The standing history: which `settle` lines stand, and what they say that each frame was.

use skidline_sync::{Frame, Hash, PerSeat, Seat, Seats};

use super::{Life, Rulings, TWO_SECONDS, quorum};
use crate::trace::{Entry, Inputs, Outcome};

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
    /// The seats that a fault may have kept from the others near the last frame.
    pub held_up: Seats,
    /// The result's, or in a race that was not finished the highest that was settled.
    pub last_frame: Frame,
    /// The race is void, and its cheater signed both sides of votes. Such seals can foretell a ruling wrongly.
    pub double_voted: bool,
}

/// A peer signs this far past its settled frame, so one that drops out this near the end isn't missed.
pub const SIGNED_AHEAD: i32 = 60;

pub struct History<'a> {
    /// The lines that stand, by frame and then by seat. Only an unsound seat's hash may be wrong.
    lines: Vec<Settled<'a>>,
    /// The lines that don't stand because they [`foresee`] a ruling, each with how many were known.
    pub foreseen: Vec<(usize, Settled<'a>)>,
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
        liars: Seats,
        ending: Ending,
    ) -> History<'a> {
        let (mut lines, mut foreseen) = (Vec::new(), Vec::new());
        for life in lives.0.iter().flatten() {
            standing(life, rulings, ending, &mut lines, &mut foreseen);
        }
        foreseen.sort_by_key(|(known, line)| (*known, line.frame));
        lines.sort_by_key(|line| line.frame);
        let mut history = History { lines, foreseen, unsound, split: Frame::NEVER };
        let split = history.frames().find(|lines| !two_faced(lines, liars).is_empty());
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

/// Those of `seats` whose input is up in one of `lines` and down in another.
fn two_faced(lines: &[Settled], seats: Seats) -> Seats {
    let has = |seat, value| lines.iter().any(|line| line.inputs[seat] == Some(value));
    seats.filter(|seat| has(seat, false) && has(seat, true))
}

/// Adds the lines of `life` that stand.
///
/// A seat that drops out may miss a ruling, and count the wrong seats' inputs. Its lines from there
/// to its next `load` don't stand, except any in which it is racing again: those must be right.
/// No ruling says so of a restarted process that only ever watched, or of one that dropped out at
/// the end. Those are excused only for counting a seat whose cut they had yet to hear of.
///
/// A process may also race on by seals that leave one ruling possible, and be killed, leave or lose
/// its quorum before that is ruled. Or a liar's seals misled it, and the race is void. It is excused
/// only for its last lines, if they all [`foresee`] a ruling.
fn standing<'a>(
    life: &Life<'a>,
    rulings: &Rulings,
    ending: Ending,
    lines: &mut Vec<Settled<'a>>,
    foreseen: &mut Vec<(usize, Settled<'a>)>,
) {
    let watched = life.restarted && life.inputs().next().is_none();
    let unmissed =
        |frame| ending.held_up.contains(life.seat) && frame + SIGNED_AHEAD >= ending.last_frame;
    let cut_short =
        life.end.is_none_or(|(_, end)| matches!(end.outcome, Outcome::NoQuorum | Outcome::Left));
    let (mut strayed, mut unaware, mut foresees, mut known) = (false, false, false, 0);
    for (at, (entry, dropped)) in life.entries_with_drops().enumerate() {
        match *entry {
            Entry::Ruling(_) => known += 1,
            Entry::Load { .. } => (strayed, unaware, foresees) = (false, false, false),
            Entry::Settle { frame, ref inputs, ref hash } => {
                let counting = rulings.counting(frame);
                // A seat whose input was dropped was still taken to be racing.
                let counted = inputs.present() | (dropped & rulings.counting_by(known, frame));
                if !strayed && counted != counting {
                    strayed = true;
                    let missed = counted == rulings.counting_by(known, frame)
                        && (counting - counted).is_empty();
                    let never_ruled = cut_short && known == life.rulings().count();
                    unaware = missed && (watched || unmissed(frame));
                    foresees = (never_ruled || ending.double_voted)
                        && foresee(life.seat, life.entries_with_drops().skip(at), rulings, known);
                }
                let line =
                    Settled { seat: life.seat, frame, inputs, dropped: dropped & counting, hash };
                if foresees {
                    foreseen.push((known, line));
                } else if !(unaware || strayed && rulings.dropped_out(life.seat, frame)) {
                    lines.push(line);
                }
            }
            _ => {}
        }
    }
}

/// Whether `rest`, the end of a trace, is that of a seat racing by a suspension yet to be ruled.
///
/// It leaves out others, never takes one back, and keeps a quorum racing. It stops, or loads, within
/// two seconds: any longer, and the race went on without that ruling.
fn foresee<'a>(
    seat: Seat,
    rest: impl Iterator<Item = (&'a Entry, Seats)>,
    rulings: &Rulings,
    known: usize,
) -> bool {
    let (mut left_out, mut settled) = (Seats::NONE, 0);
    let mut fits = |frame, present: Seats, dropped: Seats| {
        let as_known = rulings.counting_by(known, frame);
        let counted = present | (dropped & as_known);
        (left_out, settled) = (left_out | (as_known - counted), settled + 1);
        // A seat that is readmitted from a later frame has sealed too.
        let racing = rulings.counting_by(known, Frame::NEVER) - left_out;
        !left_out.is_empty()
            && !left_out.contains(seat)
            && counted == as_known - left_out
            && racing.len() >= quorum(rulings.members_by(known))
            && settled <= TWO_SECONDS
    };
    rest.take_while(|(entry, _)| !matches!(entry, Entry::Load { .. })).all(|(entry, dropped)| {
        match *entry {
            Entry::Settle { frame, ref inputs, .. } => fits(frame, inputs.present(), dropped),
            _ => true,
        }
    })
}
