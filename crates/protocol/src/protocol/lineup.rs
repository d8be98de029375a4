//! The lineup: what the log adds up to. It says who votes, and which life signs each stream.

use crate::protocol::halts::Turn;
use crate::protocol::mark::Term;
use crate::protocol::roll::Amendment;
use crate::protocol::ruling::{Finisher, Ruling, Strike, minority, quorum};
use crate::{Change, Frame, Life, PerSeat, Seat, Seats};

/// One term of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TermRecord {
    pub life: Life,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lineup {
    terms: PerSeat<Vec<TermRecord>>,
    members: Seats,
    /// The seats that began the race, and those that are active as far as the log has recorded.
    starters: Seats,
    active: Seats,
    /// The frame whose decisions were recorded last.
    recorded: Option<Frame>,
    /// In the order of the log, each with the frame it is gone from.
    removals: Vec<(Frame, Seat)>,
    /// What the records say of those that were removed after the line, and whom that puts ahead of each seat.
    finishers: PerSeat<Option<Finisher>>,
    beaten_by: PerSeat<Seats>,
    teams: Vec<u8>,
    /// In the order of the log and of their frames alike, each with the frame that it follows.
    amendments: Vec<(Frame, Amendment)>,
    turn: Turn,
}

impl Lineup {
    pub fn new(members: Seats) -> Lineup {
        let (terms, starters, active, recorded, removals, amendments, turn) = Default::default();
        let (finishers, beaten_by, teams) = Default::default();
        Lineup {
            terms,
            members,
            starters,
            active,
            recorded,
            removals,
            finishers,
            beaten_by,
            teams,
            amendments,
            turn,
        }
    }

    /// Every seat whose removal has not been recorded.
    pub fn members(&self) -> Seats {
        self.members
    }

    pub fn quorum(&self) -> usize {
        quorum(self.members.len())
    }

    /// The most members that are taken to be liars.
    pub fn liars(&self) -> usize {
        minority(self.members.len())
    }

    /// The fewest timely honest seats that any quorum has.
    pub fn honest_in_quorum(&self) -> usize {
        self.quorum() - self.liars()
    }

    pub fn starters(&self) -> Seats {
        self.starters
    }

    /// Who was active at the last record. The roll may be further on.
    pub fn recorded_active(&self) -> Seats {
        self.active
    }

    pub fn recorded(&self) -> Option<Frame> {
        self.recorded
    }

    pub fn turn(&self) -> Turn {
        self.turn
    }

    pub fn amendments(&self) -> &[(Frame, Amendment)] {
        &self.amendments
    }

    /// The last frame that the log has named. No strike comes before it, so no ruling is ever undone.
    pub fn floor(&self) -> Option<Frame> {
        self.recorded.max(self.amendments.last().map(|&(after, _)| after))
    }

    pub fn terms(&self, seat: Seat) -> &[TermRecord] {
        &self.terms[seat]
    }

    pub fn term(&self, seat: Seat, term: Term) -> Option<&TermRecord> {
        self.terms[seat].get(usize::from(term))
    }

    pub fn latest(&self, seat: Seat) -> Option<Term> {
        Term::try_from(self.terms[seat].len().checked_sub(1)?).ok()
    }

    /// The term that the seat would be given next, unless it has had them all.
    pub fn next_term(&self, seat: Seat) -> Option<Term> {
        Term::try_from(self.terms[seat].len()).ok()
    }

    /// Whether `life` is the one process that may vote for `seat`.
    pub fn admits(&self, seat: Seat, life: Life) -> bool {
        self.terms[seat].last().is_some_and(|record| record.life == life)
    }

    /// Each removed seat and the frame it is gone from, earliest first.
    pub fn removals(&self) -> Vec<(Frame, Seat)> {
        let mut removals = self.removals.clone();
        removals.sort_by_key(|&(frame, _)| frame);
        removals
    }

    /// The removed seats that have lost their place, in the order in which they end any ranking.
    pub fn last_places(&self) -> Vec<Seat> {
        let removed = self.removals().into_iter().rev().map(|(_, seat)| seat);
        removed.filter(|&seat| self.finishers[seat].is_none()).collect()
    }

    /// The team of each seat, or none at all.
    pub fn teams(&self) -> &[u8] {
        &self.teams
    }

    /// The seats that were removed after the line.
    pub fn finishers(&self) -> Seats {
        self.finishers.present()
    }

    /// The place that `seat` was given, if it is one of those.
    pub fn finisher(&self, seat: Seat) -> Option<Finisher> {
        self.finishers[seat]
    }

    /// The seats that those places put ahead of `seat`. Liars can make that go round in a circle.
    pub fn beaten_by(&self, seat: Seat) -> Seats {
        self.beaten_by[seat]
    }

    pub fn apply(&mut self, ruling: &Ruling) {
        let open = |life| TermRecord { life };
        match ruling {
            Ruling::Start { lives, teams, .. } => {
                self.teams.clone_from(teams);
                self.starters = lives.present() & self.members;
                self.active = self.starters;
                self.starters
                    .iter()
                    .for_each(|seat| self.terms[seat].extend(lives[seat].map(open)));
            }
            Ruling::Admit(request) if self.next_term(request.seat).is_some() => {
                self.terms[request.seat].push(open(request.body.life));
            }
            &Ruling::BareStrike { after, out } => self.strike(Strike::bare(after, out)),
            &Ruling::Strike(strike) => self.strike(strike),
            &Ruling::Resume { frame, terms } => {
                self.amendments.push((frame, Amendment::Resume(terms)));
            }
            Ruling::Record { frame, decisions, finishers } => {
                let before = self.members;
                self.recorded = Some(*frame);
                for decision in decisions {
                    self.record(decision.seat, decision.change, decision.frame);
                }
                // Only the quorum that removes a seat has a say in its place.
                let removed = before - self.members;
                let finishers = finishers.iter().filter(|it| removed.contains(it.seat));
                finishers.clone().for_each(|&it| self.finishers[it.seat] = Some(it));
                finishers.for_each(|it| self.place(it));
            }
            Ruling::Admit(_) | Ruling::End(..) => {}
        }
    }

    /// The first record to order two seats does so for good.
    fn place(&mut self, &Finisher { seat, ahead, open }: &Finisher) {
        let ahead = ahead & (self.members | self.finishers());
        for other in Seats::ALL.without(seat) - (open - ahead) {
            let (winner, loser) = if ahead.contains(other) { (other, seat) } else { (seat, other) };
            if !self.beaten_by[winner].contains(loser) {
                self.beaten_by[loser].insert(winner);
            }
        }
    }

    fn record(&mut self, seat: Seat, change: Change, frame: Frame) {
        match change {
            Change::Readmit => self.active.insert(seat),
            Change::Suspend | Change::Remove => self.active.remove(seat),
        }
        if change == Change::Remove && self.members.contains(seat) {
            self.members.remove(seat);
            self.removals.push((frame, seat));
        }
    }

    fn strike(&mut self, Strike { after, out, kept, .. }: Strike) {
        self.amendments.extend((kept > 0).then_some((after, Amendment::Keep(kept))));
        self.amendments.push((after, Amendment::Strike(out)));
        self.turn += 1;
    }
}
