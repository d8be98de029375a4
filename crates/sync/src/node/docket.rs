//! The docket: which rulings this peer would vote for. It only reads.
//!
//! Every ruling but the start follows from things that all honest peers come to hold alike: signed
//! messages and the roll. So the same wish turns up everywhere: a private timer can only put one off.

use std::time::Duration;

use super::Node;
use super::beat::LEAD;
use crate::inputs::stream::Stream;
use crate::protocol::agreement::Opinion;
use crate::protocol::mark::{Term, Terms};
use crate::protocol::result::final_ranking;
use crate::protocol::roll::Standing;
use crate::protocol::roll::history::Made;
use crate::protocol::ruling::{Ruling, Tally};
use crate::protocol::seals::View;
use crate::{Change, Frame, Outcome, PerSeat, Seat, Seats};

/// How long the finish waits for a seat that hasn't agreed on the last frame. That is time for a
/// repair, or for an equivocation to come to light.
const LAST_WORD: Duration = Duration::from_millis(1500);

/// Liars can knock without end, and must not keep a cut waiting with it.
fn is_first_return(admission: &Ruling) -> bool {
    matches!(admission, Ruling::Admit(knock) if knock.body.term <= 1)
}

pub(super) struct Docket<'a>(pub &'a Node);

impl Opinion<Ruling> for Docket<'_> {
    fn wish(&self) -> Option<Ruling> {
        let session = self.0;
        if let Some(cheater) = session.proofs.present().iter().next() {
            let tally = session.checkpoints.newest().map(|newest| newest.body.tally());
            return Some(Ruling::End(Outcome::Void { cheater }, tally.unwrap_or_default()));
        }
        if !session.log.started() {
            return session.start();
        }
        // What holds up the race goes first, and then what holds up one seat. But once too many
        // voters have restarted, nothing can be ruled ever again.
        let short = session.in_touch().len() <= session.log.quorum() + 1;
        let cutting = session.seals.condemned().next().is_some();
        (session.finish())
            .or_else(|| session.admission().filter(|it| short && is_first_return(it)))
            .or_else(|| session.record().filter(|_| session.are_records_overdue()))
            .or_else(|| session.seals.cuts(&session.seal_view()).map(Ruling::Cut))
            .or_else(|| session.resumption())
            .or_else(|| session.admission())
            .or_else(|| session.record().filter(|_| !cutting))
    }

    fn accepts(&self, ruling: &Ruling) -> bool {
        let session = self.0;
        match ruling {
            Ruling::End(Outcome::Void { cheater }, tally) => {
                session.proofs[*cheater].is_some() && session.checkpoints.backs(tally)
            }
            _ if session.has_failed_closed() => false,
            Ruling::Start { lives, setup } => {
                !session.log.started() && *setup == session.setup && session.accepts_lives(lives)
            }
            _ if !session.log.started() => false,
            // A vote is taken in only if the knock in it is signed.
            Ruling::Admit(knock) => session.fits(knock) && session.may_admit(knock.seat),
            Ruling::Cut(cuts) => {
                let view = session.seal_view();
                !cuts.is_empty() && cuts.iter().all(|cut| session.seals.accepts(cut, &view))
            }
            Ruling::Resume { frame, terms } => session.accepts_resumption(*frame, terms),
            Ruling::Record { .. } => session.record().as_ref() == Some(ruling),
            Ruling::End(Outcome::Finished { .. }, _) => session.finish().as_ref() == Some(ruling),
        }
    }
}

impl Node {
    /// The seats whose seals a cut waits for.
    pub(super) fn sealers(&self) -> Seats {
        self.racing() & self.in_touch()
    }

    fn seal_view(&self) -> View<impl Fn(Seat, Term) -> Frame> {
        let (now, sealers) = (self.now.session, self.sealers());
        let round_trip = self.links.longest_round_trip(now);
        let awaited = match () {
            () if self.standstill.has_waited_out(now, round_trip) => Seats::NONE,
            () if self.standstill.expects_seals(now, round_trip) => self.seals.unsealed(sealers),
            () => sealers,
        };
        let held =
            |seat, term| self.streams.get(seat, term).map_or(Stream::NOTHING, Stream::signed);
        View { awaited, held, passed: self.history.frame() }
    }

    fn may_admit(&self, seat: Seat) -> bool {
        self.door.is_open(seat, self.now.session) && self.history.roll().members().contains(seat)
    }

    /// The seat with the fewest terms goes first, so that one which keeps knocking holds up no other.
    fn admission(&self) -> Option<Ruling> {
        let members = self.log.lineup().members();
        let knocks = members.iter().filter_map(|seat| self.door.latest(seat));
        let first = knocks.filter(|it| self.may_admit(it.seat)).min_by_key(|it| it.body.term);
        first.cloned().map(Ruling::Admit)
    }

    /// If frames stand still, the suspended seats whose next input is here.
    fn ready_to_resume(&self) -> Option<Terms> {
        let roll = Some(self.history.roll()).filter(|roll| roll.is_halted())?;
        let ready = |seat| {
            let has_next = |&term: &Term| self.streams.cell(seat, term, roll.frame() + 1).is_some();
            self.returning_term(seat).filter(has_next)
        };
        Some(Terms(PerSeat::from_fn(ready)))
    }

    fn resumption(&self) -> Option<Ruling> {
        let (frame, terms) = (self.history.frame(), self.ready_to_resume()?);
        self.accepts_resumption(frame, &terms).then_some(Ruling::Resume { frame, terms })
    }

    fn accepts_resumption(&self, frame: Frame, terms: &Terms) -> bool {
        let roll = self.history.roll();
        frame == roll.frame()
            && (roll.active() | terms.0.present()).len() >= roll.quorum()
            && self
                .ready_to_resume()
                .is_some_and(|ready| terms.iter().all(|(seat, term)| ready.0[seat] == Some(term)))
    }

    /// The roll's decisions that bear on the race, and that the log has yet to record.
    ///
    /// After the last frame those are only the removals of seats whose windows were open at it.
    pub(super) fn unrecorded(&self) -> impl Iterator<Item = &Made> {
        let (decisions, recorded) = (self.history.decisions(), self.log.lineup().recorded());
        let (settled, over) = (self.follower.settled(), self.follower.is_over());
        let reached = settled.min(self.history.frame());
        let awaited = self.awaited_at_finish().unwrap_or_default();
        let closed = over.then(|| self.history.windows_closed(settled, awaited)).flatten();
        let bears = move |&&(at, decision): &&Made| {
            let timed_out = decision.change == Change::Remove
                && awaited.contains(decision.seat)
                && closed.is_none_or(|closed| at <= closed);
            (at <= reached || timed_out) && (!over || decision.frame <= settled)
        };
        decisions[decisions.partition_point(|&(at, _)| Some(at) <= recorded)..].iter().filter(bears)
    }

    /// Players are told of a decision once it is recorded, and must not race on for long without.
    fn are_records_overdue(&self) -> bool {
        self.unrecorded().next().is_some_and(|&(at, _)| self.history.frame() - at > 2 * LEAD)
    }

    fn record(&self) -> Option<Ruling> {
        let &(frame, _) = self.unrecorded().next()?;
        let made = self.unrecorded().take_while(|&&(at, _)| at == frame);
        Some(Ruling::Record { frame, decisions: made.map(|&(_, decision)| decision).collect() })
    }

    /// The seats that were away at the last frame, and had not crossed the line.
    fn awaited_at_finish(&self) -> Option<Seats> {
        let (finish, last) =
            self.follower.finish().zip(self.history.at(self.follower.settled()))?;
        let unfinished = |seat| match last.standing(seat) {
            Standing::Suspended { since } => finish.finished_at[seat].is_none_or(|at| at >= since),
            _ => false,
        };
        Some((Seats::ALL - last.played()).filter(unfinished))
    }

    fn finish(&self) -> Option<Ruling> {
        let over_for = self.now.session - self.finale.over_since()?;
        let last = &self.shelf.at(self.follower.settled())?.checkpoint;
        let finishers = self.history.at(last.frame)?.active();
        let unanimous = (finishers - self.checkpoints.voters_for(last)).is_empty();
        self.history.windows_closed(last.frame, self.awaited_at_finish()?)?;
        let ready = !self.recovery.is_needed() && (unanimous || over_for >= LAST_WORD);
        if !ready || self.unrecorded().next().is_some() {
            return None;
        }
        let finish = self.follower.finish()?;
        let finished_at = |seat| finish.finished_at[seat];
        let ranking = final_ranking(finish.ranking.clone(), self.log.lineup(), finished_at);
        let outcome = Outcome::Finished { frame: last.frame, hash: last.state, ranking };
        Some(Ruling::End(outcome, Tally { charged: last.charged, standings: None }))
    }
}
