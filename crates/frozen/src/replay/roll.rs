//! The roll, cut down to what decides whose inputs the game was given, and what a result says of them.

use super::Conditions;
use super::budget::Budgets;
use crate::log::{Amendment, Change, Decision, Log, Why};
use crate::run::{Cell, Mark, Stance, Term};
use crate::signing::{encode, quorum};
use crate::{Bytes, Frame, PerSeat, Seat, Seats, Version};

pub const FIRST_FRAME: Frame = Frame(-90);
const MOST_DROPS: i32 = 30;
const MADE_UP_BY: i32 = 4;
const VOUCHING: i32 = 75;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Active { term: Term, since: Frame },
    Suspended { since: Frame },
    Removed,
}

#[derive(Clone, Copy)]
struct Place {
    state: State,
    /// Its last cell that counted, and the frame of that.
    last: Cell,
    counted: Frame,
    arrears: i32,
    unheard: i32,
    differed: bool,
    /// The frames of the last two strikes that left it out, the older first.
    struck: [Frame; 2],
    returned: Frame,
    returns_in_vain: u8,
    left: Option<Frame>,
}

pub struct Roll {
    version: Version,
    /// Between checkpoints, and the longest that a seat may be unheard, in frames.
    interval: i32,
    window: i32,
    frame: Frame,
    /// The seats that were active in that frame.
    pub played: Seats,
    places: PerSeat<Place>,
    pub budgets: Budgets,
    /// A running hash of every cell that has counted, as version 4 took it.
    pub digest: Bytes<16>,
    /// Every change to who is racing, so far.
    pub decisions: Vec<Decision>,
}

impl Roll {
    pub(super) fn new(log: &Log, conditions: &Conditions) -> Roll {
        let (seats, present) = (log.members_at(0), log.starters);
        let place = |seat| Place {
            state: match (seats.contains(seat), present.contains(seat)) {
                (false, _) => State::Removed,
                (true, true) => State::Active { term: 0, since: FIRST_FRAME },
                (true, false) => State::Suspended { since: FIRST_FRAME },
            },
            last: Cell::default(),
            counted: FIRST_FRAME - if present.contains(seat) { 1 } else { 2 },
            arrears: 0,
            unheard: 0,
            differed: false,
            struck: [FIRST_FRAME - 1; 2],
            returned: FIRST_FRAME - VOUCHING,
            returns_in_vain: 0,
            left: None,
        };
        Roll {
            version: log.version(),
            interval: conditions.checkpoint_interval.into(),
            window: (conditions.rejoin_window_ms.saturating_mul(60) / 1000).min(1 << 30) as i32
                + 12,
            frame: FIRST_FRAME - 1,
            played: seats & present,
            places: PerSeat::from_fn(place),
            budgets: Budgets::default(),
            digest: Bytes::default(),
            decisions: Vec::new(),
        }
    }

    pub fn frame(&self) -> Frame {
        self.frame
    }

    /// The active seats, each with the term whose cells count for it.
    pub fn streams(&self) -> Vec<(Seat, Term)> {
        Seats::ALL.iter().filter_map(|seat| Some((seat, self.term(seat)?))).collect()
    }

    pub fn jurors(&self) -> Seats {
        self.active().filter(|seat| self.places[seat].counted == self.frame)
    }

    pub fn stands_still(&self) -> bool {
        self.active().len() < self.quorum()
    }

    /// What the game was given in this frame.
    pub fn inputs(&self) -> PerSeat<Option<u64>> {
        PerSeat::from_fn(|seat| self.played.contains(seat).then_some(self.places[seat].last.value))
    }

    /// The first frame that the seat has raced, or would have, with its player gone.
    pub fn left(&self, seat: Seat) -> Option<Frame> {
        self.places[seat].left
    }

    /// The last frame in which the seat's input counted.
    pub fn counted(&self, seat: Seat) -> Frame {
        self.places[seat].counted
    }

    pub fn suspended_since(&self, seat: Seat) -> Option<Frame> {
        if let State::Suspended { since } = self.places[seat].state { Some(since) } else { None }
    }

    pub fn is_droppable(&self, seat: Seat) -> bool {
        let jury = self.jurors().without(seat).len();
        jury >= 2 && jury + 1 >= self.quorum() && (!self.is_on_the_brink(seat) || self.has_spare())
    }

    pub fn amend(&mut self, amendment: Amendment) {
        match amendment {
            Amendment::Strike(seats) if !seats.is_empty() => {
                (seats & self.active()).iter().for_each(|seat| self.suspend(seat));
                for seat in self.suspended().iter() {
                    self.places[seat].struck = [self.places[seat].struck[1], self.frame];
                }
            }
            Amendment::Resume(terms) if self.stands_still() => {
                for (seat, term) in
                    self.suspended().iter().filter_map(|it| Some((it, terms.0[it]?)))
                {
                    self.budgets.pardon(seat);
                    self.readmit(seat, term);
                }
            }
            Amendment::Strike(_) | Amendment::Resume(_) => {}
        }
    }

    /// Moves on by one frame, in which `cells` count. The other active seats' inputs are dropped.
    pub fn step(&mut self, cells: &PerSeat<Option<Cell>>) {
        let lost = (self.active() - cells.present()).filter(|seat| self.is_on_the_brink(seat));
        let blame = PerSeat::from_fn(|by| {
            cells[by].map_or(Seats::NONE, |cell| cell.mark.blamed ^ self.mark(by).blamed)
        });
        self.count(cells);
        lost.iter().for_each(|seat| self.suspend(seat));
        self.release_leavers();
        self.budgets.step(self.version, self.frame, &blame, self.members());
        for seat in self.active().iter() {
            if self.budgets.sits_out(seat, self.frame) && self.has_spare() {
                self.suspend(seat);
            }
        }
        self.time_windows();
        self.compare_states();
        for seat in (self.suspended() - self.played).iter() {
            if let Some(term) = self.vouched_term(seat) {
                self.readmit(seat, term);
            }
        }
    }

    fn count(&mut self, cells: &PerSeat<Option<Cell>>) {
        (self.frame, self.played) = (self.frame + 1, self.active());
        let news = PerSeat::from_fn(|seat| {
            let mut cell = cells[seat].filter(|it| *it != self.places[seat].last)?;
            cell.mark.stance = cell.mark.stance.numbered(self.version);
            Some(cell)
        });
        self.digest = Bytes::of(&encode(&(self.digest, self.played, cells.present(), news)));
        for seat in self.played.iter() {
            let place = &mut self.places[seat];
            match cells[seat] {
                Some(cell) => {
                    (place.last, place.counted, place.returns_in_vain) = (cell, self.frame, 0);
                    place.arrears = (place.arrears - 1).max(0);
                }
                None => place.arrears += MADE_UP_BY,
            }
        }
    }

    fn release_leavers(&mut self) {
        for seat in self.members().iter() {
            let Place { last, left, .. } = &mut self.places[seat];
            *left = left.or((last.mark.stance == Stance::Leaving).then_some(self.frame + 1));
            let waited = left.map_or(0, |left| self.frame + 1 - left);
            let heard = self.members().filter(|it| self.places[it].unheard == 0);
            let there = if waited * 2 / 3 > self.window { heard } else { self.jurors() };
            if waited >= MOST_DROPS && there.without(seat).len() >= quorum(self.members().len() - 1)
            {
                self.remove(seat, Why::Left);
            }
        }
    }

    fn time_windows(&mut self) {
        let silent = (self.played & self.active()).filter(|seat| !self.has_raced(seat)).len();
        let quorum = self.quorum();
        for seat in self.members().iter() {
            let unheard = self.played.filter(|by| self.mark(by).unheard.contains(seat));
            let expired = self.played.filter(|by| self.mark(by).expired.contains(seat));
            // In version 4, to call a seat expired that is heard was to say that its checkpoint votes were wrong.
            let missed = if self.version == Version::V3 { expired } else { expired & unheard };
            let (saying, differs) = (unheard.len(), (expired - missed).len() >= quorum);
            let place = &mut self.places[seat];
            let grown = place.unheard + i32::from(saying >= quorum);
            place.unheard = if saying + silent >= quorum { grown } else { 0 };
            let is_late = missed.len() >= quorum || place.unheard > self.window;
            if (is_late || differs) && self.term(seat).is_none() {
                self.remove(seat, if is_late { Why::TimedOut } else { Why::Divergent });
            }
        }
    }

    fn compare_states(&mut self) {
        let (checkpoint, interval) = (self.frame + 1 - self.interval, self.interval);
        if checkpoint.0 <= 0 || checkpoint.0 % interval != 0 {
            return;
        }
        let judged = Seats::ALL.filter(|seat| self.has_raced(seat));
        let said = |seat: Seat| self.mark(seat).state;
        let mut sides = judged.iter().map(|seat| judged.filter(|other| said(other) == said(seat)));
        let agreeing = sides.find(|side| side.len() >= self.quorum());
        for seat in (self.members() - agreeing.map_or(Seats::NONE, |_| judged)).iter() {
            let Place { differed, struck: [_, newer], .. } = &mut self.places[seat];
            *differed &= checkpoint - *newer > 2 * interval;
        }
        let Some(agreeing) = agreeing else { return };
        for seat in judged.iter() {
            let differs = !agreeing.contains(seat);
            let [older, newer] = self.places[seat].struck.map(|after| checkpoint - after);
            let is_explained = older <= 2 * interval && newer <= interval;
            let differed = std::mem::replace(&mut self.places[seat].differed, differs);
            if differed && differs && !is_explained {
                self.remove(seat, Why::Divergent);
            }
        }
    }

    fn vouched_term(&self, seat: Seat) -> Option<Term> {
        let Place { returned, returns_in_vain, .. } = self.places[seat];
        let (played, liars) = (self.played.len(), self.members().len().saturating_sub(1) / 2);
        let named = |by: Seat| self.mark(by).ready.0[seat];
        let is_believed = |&term: &Term| {
            let vouching = self.played.filter(|by| named(by) == Some(term)).len();
            let doublings = if vouching > liars { 0 } else { returns_in_vain.min(4) };
            self.frame - returned >= VOUCHING << doublings
                && (2 * vouching >= played || vouching + liars >= played)
        };
        let term = self.played.iter().filter_map(named).filter(is_believed).max();
        term.filter(|_| !self.budgets.sits_out(seat, self.frame))
    }

    fn readmit(&mut self, seat: Seat, term: Term) {
        let mark = Mark { blamed: self.mark(seat).blamed, ..Mark::default() };
        let (place, since) = (&mut self.places[seat], self.frame + 1);
        *place = Place {
            state: State::Active { term, since },
            last: Cell { value: 0, mark },
            counted: place.counted.min(self.frame - 1),
            arrears: 0,
            unheard: 0,
            returned: since,
            returns_in_vain: place.returns_in_vain.saturating_add(1),
            ..*place
        };
        self.decisions.push(Decision::new(seat, Change::Readmit, since, Why::Returned));
    }

    fn suspend(&mut self, seat: Seat) {
        self.places[seat].state = State::Suspended { since: self.frame + 1 };
        self.decisions.push(Decision::new(seat, Change::Suspend, self.frame + 1, Why::Late));
    }

    fn remove(&mut self, seat: Seat, why: Why) {
        let gone = self.suspended_since(seat).unwrap_or(self.frame + 1);
        self.places[seat].state = State::Removed;
        self.decisions.push(Decision::new(seat, Change::Remove, gone, why));
    }

    fn mark(&self, seat: Seat) -> &Mark {
        &self.places[seat].last.mark
    }

    fn term(&self, seat: Seat) -> Option<Term> {
        if let State::Active { term, .. } = self.places[seat].state { Some(term) } else { None }
    }

    pub fn members(&self) -> Seats {
        Seats::ALL.filter(|seat| self.places[seat].state != State::Removed)
    }

    fn active(&self) -> Seats {
        Seats::ALL.filter(|seat| self.term(seat).is_some())
    }

    fn suspended(&self) -> Seats {
        self.members() - self.active()
    }

    fn quorum(&self) -> usize {
        quorum(self.members().len())
    }

    fn has_spare(&self) -> bool {
        self.active().len() > self.quorum()
    }

    fn has_raced(&self, seat: Seat) -> bool {
        let Place { state, counted, .. } = self.places[seat];
        matches!(state, State::Active { since, .. } if since <= counted)
    }

    fn is_on_the_brink(&self, seat: Seat) -> bool {
        self.mark(seat).stance == Stance::Firm
            || self.places[seat].arrears >= (MOST_DROPS - 1) * MADE_UP_BY
    }
}
