//! One term's stream: the cells held so far, and the signed originals that prove them.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::Frame;
use crate::protocol::FIRST_FRAME;
use crate::protocol::chain::{CHAIN, ChainLink};
use crate::protocol::mark::Cell;
use crate::protocol::run::{Claim, MAX_RUN, MIN_RUN};

/// What a claim means for a stream, if its signature turns out to be good.
#[derive(Debug)]
pub enum Fit<'a> {
    /// It adds nothing, is too short, or comes after a gap.
    Useless,
    Extends,
    /// It gives another cell to a frame that this earlier claim covers.
    Contradicts(&'a Claim),
}

#[derive(Debug)]
pub struct Stream {
    /// The first frame that is kept, and the last up to which nothing that is needed is missing.
    first: Frame,
    held: Frame,
    /// The first frame that is needed. A claim that has it is of use, however much another peer has skipped.
    needed: Frame,
    /// Each cell with the first frame that has it. `None` for frames that nobody needs.
    changes: VecDeque<(Frame, Option<Cell>)>,
    recent: Recent,
    /// In the order they extended the stream, and so of their last frames.
    claims: VecDeque<Arc<Claim>>,
}

/// What nearly every lookup needs to know of the changes. After a sleep, each line of memory is a wait.
#[derive(Clone, Copy, Debug, Default)]
struct Recent {
    last: (Frame, Option<Cell>),
    /// A bit for each of the 64 frames from that one back that has a change.
    bits: u64,
    /// Where the last gap before it ended.
    whole_from: Option<Frame>,
}

impl Recent {
    fn with(self, change: (Frame, Option<Cell>)) -> Recent {
        let bits = self.bits.unbounded_shl((change.0 - self.last.0) as u32) | 1;
        let whole_from = if self.last.1.is_some() { self.whole_from } else { Some(change.0) };
        Recent { last: change, bits, whole_from }
    }
}

impl From<Frame> for Stream {
    fn from(first: Frame) -> Stream {
        let (changes, recent, claims) = Default::default();
        Stream { first, held: first - 1, needed: first, changes, recent, claims }
    }
}

impl Stream {
    /// Earlier than any cell.
    pub const NOTHING: Frame = Frame(FIRST_FRAME.0 - MIN_RUN - 1);

    /// The last frame up to which nothing that is needed is missing.
    pub fn held(&self) -> Frame {
        self.held
    }

    /// The newest frame that is known to have been signed.
    #[inline]
    pub fn signed(&self) -> Frame {
        self.newest().map_or(Self::NOTHING, Claim::last)
    }

    #[inline]
    pub fn cell(&self, frame: Frame) -> Option<&Cell> {
        match frame {
            _ if !(self.first..=self.held).contains(&frame) => None,
            _ if frame >= self.recent.last.0 => self.recent.last.1.as_ref(),
            _ => self.changes.get(self.changes_until(frame).checked_sub(1)?)?.1.as_ref(),
        }
    }

    /// The first frame after `frame` that has another cell, or is not held.
    #[inline]
    pub fn next_change(&self, frame: Frame) -> Frame {
        self.changes.get(self.changes_until(frame)).map_or(self.held + 1, |&(from, _)| from)
    }

    /// The cells from `frame` up to the first gap, each with its [`next_change`](Self::next_change).
    #[inline]
    pub fn spans(&self, frame: Frame) -> impl Iterator<Item = (&Cell, Frame)> {
        let is_held = (self.first..=self.held).contains(&frame);
        let mut next = if is_held { self.changes_until(frame) } else { 0 };
        let mut change = next.checked_sub(1).and_then(|it| self.changes.get(it));
        std::iter::from_fn(move || {
            let cell = change?.1.as_ref()?;
            (change, next) = (self.changes.get(next), next + 1);
            Some((cell, change.map_or(self.held + 1, |it| it.0)))
        })
    }

    /// How many changes there are up to `frame`. It is nearly always one of the newest that is wanted.
    #[inline]
    fn changes_until(&self, frame: Frame) -> usize {
        let Recent { last: (last, _), bits, .. } = self.recent;
        match 1u64.checked_shl((last - frame).max(0) as u32) {
            Some(bit) => {
                self.changes.len().saturating_sub((bits & (bit - 1)).count_ones() as usize)
            }
            None => self.changes.partition_point(|it| it.0 <= frame),
        }
    }

    #[inline]
    pub fn newest_cell(&self) -> Option<&Cell> {
        self.cell(self.signed())
    }

    pub fn fit(&self, claim: &Claim) -> Fit<'_> {
        let differs =
            |&(frame, cell): &(Frame, Cell)| self.cell(frame).is_some_and(|it| *it != cell);
        if let Some(earlier) = claim.cells().filter(differs).find_map(|it| self.source(it.0)) {
            return Fit::Contradicts(earlier);
        }
        let (first, last) = (claim.first(), claim.last());
        let follows = first <= self.needed.max(self.held + 1) && last > self.held;
        if follows && last - first >= MIN_RUN - 1 { Fit::Extends } else { Fit::Useless }
    }

    /// The claim that gave `frame` its cell, which is the first to reach it. Later ones may not be searched:
    /// a liar can sign thousands (*Cheap*).
    pub fn source(&self, frame: Frame) -> Option<&Claim> {
        self.shared_source(frame).map(Arc::as_ref)
    }

    /// The same, for whoever must keep it after this stream has forgotten it.
    pub fn shared_source(&self, frame: Frame) -> Option<&Arc<Claim>> {
        let claim = self.claims.get(self.claims.partition_point(|it| it.last() < frame))?;
        Some(claim).filter(|it| it.cell(frame).is_some_and(|cell| self.cell(frame) == Some(&cell)))
    }

    /// Takes in a claim that [`fit`](Self::fit)s and holds.
    pub fn extend(&mut self, claim: Claim) {
        self.claims.pop_back_if(|newest| newest.run == claim.run);
        self.claims.push_back(Arc::new(claim));
        self.follow_newest();
    }

    /// Takes in a link, if it belongs to the newest claim's chain and adds to it.
    pub fn prolong(&mut self, frame: Frame, link: ChainLink) -> bool {
        let goes_on = self.signed() == self.held && self.cell(self.held).is_some();
        let newest = self.claims.back_mut().map(Arc::make_mut);
        let good = newest.is_some_and(|newest| newest.prolong(frame, link));
        if good && goes_on {
            self.held = frame;
        } else {
            self.follow_newest();
        }
        good
    }

    pub fn newest(&self) -> Option<&Claim> {
        self.claims.back().map(Arc::as_ref)
    }

    fn follow_newest(&mut self) {
        let Some(newest) = self.claims.back() else { return };
        for frame in ((self.held + 1).0..=newest.last().0).map(Frame) {
            let cell = newest.cell(frame);
            if self.changes.back().is_none_or(|(_, last)| *last != cell) {
                self.changes.push_back((frame, cell));
                self.recent = self.recent.with((frame, cell));
            }
            self.held = frame;
        }
    }

    /// The claim that takes a peer who holds everything before `frame` the furthest. If that frame
    /// was skipped, it is the first one after the gap.
    pub fn claim_for(&self, frame: Frame) -> Option<&Claim> {
        // None that ends later can cover it. The usual case is a frame near the newest.
        let furthest = frame + (MAX_RUN + i32::from(CHAIN));
        let end = match self.newest()?.last() < furthest {
            true => self.claims.len(),
            false => self.claims.partition_point(|claim| claim.last() < furthest) + 1,
        };
        let earlier = self.claims.range(..end).rev().map(Arc::as_ref);
        let reaching = earlier.take_while(|claim| claim.last() >= frame);
        reaching.clone().find(|claim| claim.first() <= frame).or_else(|| reaching.last())
    }

    /// The fewest claims that cover what there is from `frame` on.
    pub fn claims_from(&self, frame: Frame) -> impl Iterator<Item = &Claim> {
        std::iter::successors(self.claim_for(frame), |claim| self.claim_for(claim.last() + 1))
    }

    /// Needs nothing before `frame`. A stream that begins there has a few frames more, so that its first run is long enough.
    pub fn need_from(&mut self, frame: Frame) {
        self.needed = frame;
        self.skip_to(frame - MIN_RUN);
    }

    /// Takes any claim that has `frame`, though it skips less than that.
    pub fn take_from(&mut self, frame: Frame) {
        self.needed = frame;
    }

    /// No longer waits for the frames before `frame`.
    pub fn skip_to(&mut self, frame: Frame) {
        if frame > self.held + 1 {
            if self.changes.back().is_none_or(|(_, last)| last.is_some()) {
                self.changes.push_back((self.held + 1, None));
                self.recent = self.recent.with((self.held + 1, None));
            }
            self.held = frame - 1;
        }
    }

    /// Waits after all for any frame from `from` on that was skipped. What came after the gap has to come again.
    pub fn go_back_to(&mut self, from: Frame) {
        let from = from.max(self.first);
        if self.recent.last.1.is_some() && self.recent.whole_from <= Some(from) {
            return;
        }
        let mut later = self.changes.range(self.changes_until(from).saturating_sub(1)..);
        let gap = later.find(|(_, cell)| cell.is_none()).map(|&(first, _)| first.max(from));
        if let Some(frame) = gap.filter(|&frame| frame <= self.held) {
            self.held = frame - 1;
            self.changes.retain(|&(from, _)| from < frame);
            self.recent = self.changes.iter().copied().fold(Recent::default(), Recent::with);
            self.claims.retain(|claim| claim.last() < frame);
        }
    }

    /// Forgets every frame before `frame`, and no longer waits for those it lacked.
    pub fn forget_before(&mut self, frame: Frame) {
        self.skip_to(frame);
        self.first = self.first.max(frame);
        while self.changes.get(1).is_some_and(|&(from, _)| from <= frame) {
            self.changes.pop_front();
        }
        // The newest claim stays: its chain may yet go on.
        while self.claims.front().is_some_and(|claim| claim.last() < frame && self.claims.len() > 1)
        {
            self.claims.pop_front();
        }
    }
}
