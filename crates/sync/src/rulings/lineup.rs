//! The lineup: whose inputs count in which frames, and who is still a member.

use super::{Cuts, Height, Ruling, quorum};
use crate::inputs::FIRST_FRAME;
use crate::{Frame, Life, PerSeat, Seat, Seats};

/// A stretch of frames in which one life of a seat supplies its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    pub life: Life,
    pub from: Frame,
    /// The first frame after it.
    pub until: Frame,
    /// Ended by a suspension, so that all of its inputs exist and nobody waits for more.
    pub cut: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lineup {
    terms: PerSeat<Vec<Term>>,
    members: Seats,
    /// In the order of the log.
    removals: Vec<(Frame, Seat)>,
    /// For each ruling that named a future frame: that frame, and the height that includes it.
    news: Vec<(Frame, Height)>,
}

impl Lineup {
    pub(super) fn new(members: Seats) -> Lineup {
        Lineup { terms: PerSeat::default(), members, removals: Vec::new(), news: Vec::new() }
    }

    /// Every seat not removed, suspended ones too.
    pub fn members(&self) -> Seats {
        self.members
    }

    pub fn quorum(&self) -> usize {
        quorum(self.members.len())
    }

    /// Seats that still owe inputs. One that is removed from a future frame is among them.
    pub fn streaming(&self) -> Seats {
        Seats::ALL.filter(|seat| self.latest(seat).is_some_and(|term| !term.cut))
    }

    /// Members that are not suspended.
    pub fn active(&self) -> Seats {
        self.members & self.streaming()
    }

    pub fn suspended(&self) -> Seats {
        self.members - self.streaming()
    }

    pub fn terms(&self, seat: Seat) -> &[Term] {
        &self.terms[seat]
    }

    pub fn latest(&self, seat: Seat) -> Option<&Term> {
        self.terms[seat].last()
    }

    /// Whether `life` is the one process that may sign and vote for `seat`.
    pub fn admits(&self, seat: Seat, life: Life) -> bool {
        self.latest(seat).is_some_and(|term| term.life == life)
    }

    /// The first frame, `frame` or later, in which the seat's input counts.
    pub fn next_counted(&self, seat: Seat, frame: Frame) -> Option<Frame> {
        let ahead = self.terms[seat].iter().rev().take_while(|term| term.until > frame);
        ahead.filter(|term| term.from < term.until).last().map(|term| term.from.max(frame))
    }

    pub fn counts(&self, seat: Seat, frame: Frame) -> bool {
        self.next_counted(seat, frame) == Some(frame)
    }

    /// The first frame of the race after the seat's last input.
    pub fn absent_from(&self, seat: Seat) -> Frame {
        self.latest(seat).map_or(Frame(0), |term| term.until.max(Frame(0)))
    }

    /// The height that a peer must have reached to know whose inputs count at `frame`.
    pub fn news_by(&self, frame: Frame) -> Height {
        self.news.iter().rev().find(|(at, _)| *at <= frame).map_or(0, |&(_, height)| height)
    }

    /// Each removed seat and the frame it is gone from, in the order of the frames that their removals name.
    pub fn removals(&self) -> Vec<(Frame, Seat)> {
        let gone = |&(frame, seat): &(Frame, Seat)| (frame.min(self.absent_from(seat)), seat);
        let mut removals = self.removals.clone();
        removals.sort_by_key(|&(frame, _)| frame);
        removals.iter().map(gone).collect()
    }

    /// The first frame in which the two lineups count different seats.
    pub fn first_difference(&self, other: &Lineup) -> Option<Frame> {
        let differs = |seat: Seat| {
            let terms = self.terms[seat].iter().chain(&other.terms[seat]);
            let edges = terms.flat_map(|term| [term.from, term.until]);
            edges.filter(|&edge| self.counts(seat, edge) != other.counts(seat, edge)).min()
        };
        Seats::ALL.iter().filter_map(differs).min()
    }

    pub(super) fn apply(&mut self, ruling: &Ruling, height: Height) {
        let open = |life, from| Term { life, from, until: Frame::NEVER, cut: false };
        match *ruling {
            Ruling::Start { lives, .. } => {
                for seat in self.members {
                    self.terms[seat].extend(lives[seat].map(|life| open(life, FIRST_FRAME)));
                }
            }
            Ruling::Suspend { cuts } => self.suspend(&cuts),
            Ruling::Readmit { seat, life, frame } if self.suspended().contains(seat) => {
                self.terms[seat].push(open(life, frame));
                self.news.push((frame, height + 1));
            }
            Ruling::Remove { seat, frame, .. } if self.members.contains(seat) => {
                self.members.remove(seat);
                let mut gone = frame;
                if let Some(term) = self.terms[seat].last_mut().filter(|term| !term.cut) {
                    gone = frame.max(term.from);
                    term.until = gone;
                    self.news.push((frame, height + 1));
                }
                self.removals.push((gone, seat));
            }
            _ => {}
        }
    }

    pub(crate) fn suspend(&mut self, cuts: &Cuts) {
        for (seat, cut) in cuts.iter() {
            let term = self.terms[seat].last_mut().filter(|term| !term.cut);
            if let (Some(term), Some(cut)) = (term, *cut) {
                term.until = (cut + 1).min(term.until).max(term.from);
                term.cut = true;
            }
        }
    }
}
