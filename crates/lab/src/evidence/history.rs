//! The standing history: which `settle` lines stand, and what they say that each frame was.

use std::collections::BTreeSet;
use std::ops::Range;

use skidline_sync::{Change, Frame, Hash, PerSeat, Seat, Seats};

use super::{Life, Rulings, UNAWARE};
use crate::trace::{Entry, Inputs};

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

impl Settled<'_> {
    pub fn racing(&self) -> Seats {
        self.inputs.present() | self.dropped
    }
}

/// What tells a seat that dropped out too late to be suspended.
#[derive(Clone, Copy)]
pub struct Ending {
    /// The seats whose inputs most of the others dropped in the last frame.
    pub dropped_last: Seats,
    /// The result's, or in a race that was not finished the highest that was settled.
    pub last_frame: Frame,
    /// The state that the result names, if the race was finished.
    pub hash: Option<Hash>,
    /// In a void race, the first frame on whose inputs a liar may have signed two verdicts.
    pub forked_verdicts: Frame,
    /// The same for two positions of its stick. A trace has only the button, so that shows only in the states.
    pub forked_sticks: Frame,
}

pub struct History<'a> {
    /// The lines that stand, by frame and then by seat. Only an unsound seat's hash may be wrong.
    lines: Vec<Settled<'a>>,
    unsound: Seats,
    /// In a race that broke off, the frames in which most of the others dropped each seat for good.
    dropped: PerSeat<BTreeSet<Frame>>,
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
        let mut stretches: Vec<_> = lives.0.iter().flatten().flat_map(Stretch::all_of).collect();
        let dropped = find_strays(&mut stretches, rulings, ending);
        let mut lines = Vec::new();
        for stretch in &stretches {
            let all = stretch.lines.iter().copied();
            lines.extend(all.filter(|line| stretch.stands(line, rulings)));
        }
        lines.sort_by_key(|line| line.frame);
        let mut history = History { lines, unsound, dropped, split: Frame::NEVER };
        let counted_apart = |lines: &[Settled]| {
            lines.iter().any(|line| line.inputs.present() != lines[0].inputs.present())
        };
        let differ = |lines: &[Settled]| {
            let mut states = lines.iter().filter(|it| !unsound.contains(it.seat)).map(|it| it.hash);
            states.next().is_some_and(|first| states.any(|it| it != first))
        };
        let split = history.frames().find(|lines| {
            !two_faced(lines, forkers).is_empty()
                || lines[0].frame >= ending.forked_verdicts && counted_apart(lines)
                || lines[0].frame >= ending.forked_sticks && differ(lines)
        });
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

    /// Each run of frames in which the seat's input did not count, as long as there is one history.
    pub fn gaps(&self, seat: Seat) -> Vec<Range<Frame>> {
        let lines = self.frames().map(|lines| lines[0]).take_while(|it| it.frame < self.split);
        let lost = Vec::from_iter(lines.filter(|it| it.inputs[seat].is_none()).map(|it| it.frame));
        let runs = lost.chunk_by(|&frame, &next| next == frame + 1);
        runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }

    /// Whether the seat was dropped for good near `frame`, in a race that broke off.
    pub fn fell_out_near(&self, seat: Seat, frame: Frame) -> bool {
        self.dropped[seat].range(frame - UNAWARE..=frame + UNAWARE).next().is_some()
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

/// What one process settled between two loads, in order.
struct Stretch<'a> {
    lines: Vec<Settled<'a>>,
    /// Each readmission of its own seat that it was told of: the frame, and how many lines came first.
    returns: Vec<(Frame, usize)>,
    /// The last readmission of its own seat that it had been told of when it began.
    back_since: Frame,
    /// The frame from which they don't stand.
    strayed: Frame,
    ends_in_a_load: bool,
}

impl<'a> Stretch<'a> {
    fn all_of(life: &Life<'a>) -> Vec<Stretch<'a>> {
        let empty = |back_since| Stretch {
            lines: Vec::new(),
            returns: Vec::new(),
            back_since,
            strayed: Frame::NEVER,
            ends_in_a_load: false,
        };
        let mut stretches = vec![empty(Frame::START)];
        for (entry, dropped) in life.entries_with_drops() {
            match (entry, stretches.last_mut()) {
                (Entry::Ruling(ruling), Some(Stretch { lines, returns, .. }))
                    if ruling.seat == life.seat && ruling.kind == Change::Readmit =>
                {
                    returns.push((ruling.frame, lines.len()));
                }
                (Entry::Load { .. }, Some(last)) => {
                    let back_since = last.returns.last().map_or(last.back_since, |it| it.0);
                    last.ends_in_a_load = true;
                    stretches.push(empty(back_since));
                }
                (&Entry::Settle { frame, ref inputs, ref hash }, Some(Stretch { lines, .. })) => {
                    lines.push(Settled { seat: life.seat, frame, inputs, dropped, hash });
                }
                _ => {}
            }
        }
        stretches
    }

    /// A stray that has been told that it is back must be right again, until it next drops out.
    fn stands(&self, line: &Settled, rulings: &Rulings) -> bool {
        let told_by_then = |&(back, at): &(Frame, usize)| {
            back > self.strayed && self.lines.get(at).is_some_and(|it| it.frame <= line.frame)
        };
        line.frame < self.strayed
            || self.returns.iter().any(told_by_then) && !rulings.dropped_out(line.seat, line.frame)
    }

    /// Whether it settled `line` while it was out, and was only afterwards readmitted from that very frame.
    fn was_watching(&self, line: &Settled, rulings: &Rulings) -> bool {
        let told_by_then = |&(back, at): &(Frame, usize)| {
            back == line.frame && self.lines.get(at).is_some_and(|it| it.frame <= line.frame)
        };
        rulings.out_during(line.seat, line.frame - 1, line.frame - 1)
            && self.back_since < line.frame
            && !self.returns.iter().any(told_by_then)
    }

    /// Whether it settled `line` before it heard that it had been struck, and at once resumed, in an earlier frame.
    fn was_struck_unawares(&self, line: &Settled, rulings: &Rulings) -> bool {
        self.returns.iter().any(|&(back, at)| {
            back <= line.frame
                && self.lines[..at].last().is_some_and(|it| it.frame >= line.frame)
                && rulings.about(line.seat).any(|it| it.kind == Change::Suspend && it.frame == back)
        })
    }

    /// Whether `line` has a seat racing that was struck in that frame, and a load withdrew it. The
    /// limit on what is undone says whether it may have been shown.
    fn went_back(&self, line: &Settled, rulings: &Rulings) -> bool {
        let struck = rulings.suspended_at(line.frame) - rulings.counting(line.frame);
        self.ends_in_a_load && !(line.racing() & struck).is_empty()
    }

    /// The seats whose inputs it left out from `frame` on, until their suspension or its own end.
    fn gave_up_on(&self, seats: Seats, frame: Frame) -> Seats {
        let later = &self.lines[self.lines.partition_point(|it| it.frame <= frame)..];
        seats.filter(|seat| {
            let next = later.iter().find(|line| !line.dropped.contains(seat));
            next.is_none_or(|line| line.inputs[seat].is_none())
        })
    }

    /// Whether a load, or the end of the process, comes soon enough after `frame` to withdraw it.
    fn ends_soon_after(&self, frame: Frame) -> bool {
        self.lines.last().is_some_and(|last| last.frame <= frame + UNAWARE)
    }
}

/// Finds where each stretch strays: where it first counts other inputs than the seats that stayed,
/// its own seat having dropped out. Gives the drops that stood for suspensions.
fn find_strays(
    stretches: &mut [Stretch],
    rulings: &Rulings,
    ending: Ending,
) -> PerSeat<BTreeSet<Frame>> {
    let all = stretches.iter().enumerate();
    let mut all: Vec<_> = all.flat_map(|(at, it)| it.lines.iter().map(move |l| (at, *l))).collect();
    all.sort_by_key(|(_, line)| line.frame);
    let frames = || all.chunk_by(|(_, a), (_, b)| a.frame == b.frame);
    // A race that breaks off may never record a suspension. The drops that led to it show.
    let mut dropped: PerSeat<BTreeSet<Frame>> = PerSeat::default();
    for lines in frames().filter(|_| ending.hash.is_none()) {
        // Drops in the countdown have no lines.
        let out = |it: &Settled| {
            if it.frame == Frame(0) { Seats::ALL - it.inputs.present() } else { it.dropped }
        };
        // An input that was merely late leads to no suspension, and its owner must know of the drop.
        let words =
            lines.iter().map(|(at, it)| (it.seat, stretches[*at].gave_up_on(out(it), it.frame)));
        for seat in by_most(words) {
            dropped[seat].insert(lines[0].1.frame);
        }
    }
    let dropped_out = |&Settled { seat, frame, .. }: &Settled| {
        rulings.dropped_out(seat, frame)
            || dropped[seat].range(frame..=frame + UNAWARE).next().is_some()
    };
    // Its suspension would have come after the finish.
    let too_late = |line: &Settled| {
        ending.dropped_last.contains(line.seat) && line.frame + UNAWARE >= ending.last_frame
    };
    for lines in frames() {
        let frame = lines[0].1.frame;
        let lines: Vec<_> = lines.iter().filter(|(at, _)| stretches[*at].strayed > frame).collect();
        let was_out = |at: usize, line: &Settled| {
            dropped_out(line)
                || stretches[at].was_watching(line, rulings)
                || stretches[at].was_struck_unawares(line, rulings)
                || stretches[at].went_back(line, rulings)
        };
        let may_stray = |at: usize, line: &Settled| {
            stretches[at].ends_soon_after(frame) && (was_out(at, line) || too_late(line))
        };
        // If all may have strayed, the result decides, then the rulings, and then the drops: those are final.
        let misses = |at: usize| stretches[at].lines.last().map(|it| *it.hash) != ending.hash;
        let counting = rulings.counting(frame);
        let doubt = |(at, line): &&&(usize, Settled)| {
            may_stray(*at, line)
                .then(|| (misses(*at), line.racing() != counting, line.inputs.present().len()))
        };
        let Some((at, surest)) = lines.iter().min_by_key(doubt) else { continue };
        let racing = if may_stray(*at, surest) { counting } else { surest.racing() };
        let strays = |(at, line): &&&(usize, Settled)| {
            (line.inputs.present() != surest.inputs.present() || line.racing() != racing)
                && may_stray(*at, line)
                && (was_out(*at, line) || line.racing() == racing)
        };
        let strays: Vec<_> = lines.iter().filter(strays).map(|(at, _)| *at).collect();
        strays.into_iter().for_each(|at| stretches[at].strayed = frame);
    }
    dropped
}

/// The seats that most of the others name. No seat's own word counts.
pub fn by_most(words: impl Iterator<Item = (Seat, Seats)>) -> Seats {
    let mut named: PerSeat<Option<Seats>> = PerSeat::default();
    words.for_each(|(by, seats)| named[by] = Some(seats));
    Seats::ALL.filter(|seat| {
        let others = named.present().without(seat);
        2 * others.filter(|by| named[by].is_some_and(|it| it.contains(seat))).len() > others.len()
    })
}
