//! One seat's stream: the values held so far, and the signed originals that prove them.

use std::collections::VecDeque;

use super::FIRST_FRAME;
use super::chain::ChainLink;
use super::run::{Claim, MIN_RUN};
use crate::rulings::lineup::{Lineup, Term};
use crate::{Frame, Seat};

/// What a claim means for a stream, if its signature turns out to be good.
#[derive(Debug)]
pub enum Fit<'a> {
    /// It adds nothing, is too short, or comes after a gap.
    Useless,
    Extends,
    /// It gives another value to a frame that this earlier claim covers.
    Contradicts(&'a Claim),
}

#[derive(Debug)]
pub struct Stream {
    /// The frame of `values[0]`.
    first: Frame,
    /// Zero for frames between two terms.
    values: VecDeque<u64>,
    /// In the order they extended the stream.
    claims: VecDeque<Claim>,
}

impl Default for Stream {
    fn default() -> Stream {
        Stream { first: FIRST_FRAME, values: VecDeque::new(), claims: VecDeque::new() }
    }
}

impl Stream {
    pub fn held(&self) -> Frame {
        self.first + (self.values.len() as i32 - 1)
    }

    pub fn value(&self, frame: Frame) -> Option<u64> {
        self.values.get(usize::try_from(frame - self.first).ok()?).copied()
    }

    pub fn guess(&self, frame: Frame) -> u64 {
        self.value(frame).or(self.values.back().copied()).unwrap_or(0)
    }

    pub fn fit(&self, claim: &Claim, term: &Term) -> Fit<'_> {
        let (first, last) = (claim.first().max(term.from), claim.last().min(term.until - 1));
        let overlap = (first.max(self.first).0..=last.min(self.held()).0).map(Frame);
        for frame in overlap.filter(|&frame| self.value(frame) != claim.value(frame)) {
            let differs = |earlier: &&Claim| {
                earlier.term() == claim.term()
                    && earlier.value(frame).is_some_and(|value| Some(value) != claim.value(frame))
            };
            if let Some(earlier) = self.claims.iter().rev().find(differs) {
                return Fit::Contradicts(earlier);
            }
        }
        let long_enough = first == term.from || claim.last() - first >= MIN_RUN - 1;
        let extends = long_enough && (first..=last).contains(&(self.held() + 1));
        if extends { Fit::Extends } else { Fit::Useless }
    }

    /// Takes in a claim that [`fit`](Self::fit)s and holds.
    pub fn extend(&mut self, claim: Claim, term: &Term) {
        self.claims.pop_back_if(|newest| newest.run == claim.run);
        self.claims.push_back(claim);
        self.follow_newest(term);
    }

    /// Takes in a link, if it belongs to the newest claim's chain and adds to it.
    pub fn prolong(&mut self, frame: Frame, link: ChainLink, term: &Term) -> bool {
        let good = self.claims.back_mut().is_some_and(|newest| newest.prolong(frame, link));
        self.follow_newest(term);
        good
    }

    pub fn newest(&self) -> Option<&Claim> {
        self.claims.back()
    }

    fn follow_newest(&mut self, term: &Term) {
        let Some(newest) = self.claims.back() else { return };
        let frames = ((self.held() + 1).0..term.until.0).map(Frame);
        self.values.extend(frames.map_while(|frame| newest.value(frame)));
    }

    /// The claim that takes a peer who holds everything before `frame` the furthest.
    pub fn claim_for(&self, frame: Frame, lineup: &Lineup) -> Option<&Claim> {
        let useful = |claim: &&Claim| {
            let term = lineup.terms(claim.seat()).get(claim.term());
            term.is_some_and(|term| (term.from..term.until).contains(&frame))
                && (claim.first()..=claim.last()).contains(&frame)
        };
        if frame <= self.held() { self.claims.iter().rev().find(useful) } else { None }
    }

    /// Drops what a ruling has cut off.
    pub fn cut(&mut self, until: Frame) {
        self.values.truncate((until - self.first).max(0) as usize);
    }

    /// Steps over frames in which the seat had no term, if a new one has begun.
    pub fn skip_absence(&mut self, seat: Seat, lineup: &Lineup) {
        if let Some(next) = lineup.next_counted(seat, self.held() + 1) {
            self.values.resize((next - self.first) as usize, 0);
        }
    }

    /// Forgets every frame before `frame`, and no longer waits for those it lacked.
    pub fn forget_before(&mut self, frame: Frame) {
        if frame > self.first {
            self.values.drain(..((frame - self.first) as usize).min(self.values.len()));
            self.first = frame;
        }
        // The newest claim stays: its chain may yet go on.
        while self.claims.front().is_some_and(|claim| claim.last() < frame && self.claims.len() > 1)
        {
            self.claims.pop_front();
        }
    }

    /// The oldest frame that it still has.
    pub fn oldest(&self) -> Frame {
        self.first
    }
}
