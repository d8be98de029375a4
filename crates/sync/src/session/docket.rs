//! The docket: which rulings this peer's own observations call for, apart from suspensions.

use std::time::Duration;

use super::Session;
use crate::inputs::frontier;
use crate::result::final_ranking;
use crate::rulings::Ruling;
use crate::rulings::agreement::Opinion;
use crate::{FRAMES_PER_SECOND, Frame, Game, Outcome, Seats, Why};

/// A ruling may name a frame at most this far ahead, beyond one checkpoint interval.
const FURTHEST: i32 = 2 * FRAMES_PER_SECOND;
/// What is assumed of a link that hasn't been measured yet.
const FARTHEST_ROUND_TRIP: Duration = Duration::from_millis(270);
/// The first round in which a leader may propose something other than its most pressing motion.
const VARY_FROM: u32 = 5;
/// How long the finish waits for a seat that hasn't agreed on the last frame. That is time for a
/// repair, or for an equivocation to come to light.
const LAST_WORD: Duration = Duration::from_millis(1500);

pub(super) struct Docket<'a, G: Game>(pub &'a Session<G>);

impl<G: Game> Opinion<Ruling> for Docket<'_, G> {
    fn wish(&self) -> Option<Ruling> {
        let session = self.0;
        if let Some(cheater) = session.proofs.present().iter().next() {
            return Some(Ruling::End(Outcome::Void { cheater }));
        }
        if !session.log.started() {
            return session.start();
        }
        // Voters can differ for good on whose window has closed, or on a frame. So that the leaders
        // don't all keep proposing what some refuse, later rounds go through the other motions too.
        let mut motions = session.motions();
        let round = session.hearing.court.agreement.round();
        // If none of them can pass, a release at least frees those whom a promise holds.
        if round >= VARY_FROM && !motions.is_empty() {
            motions.push(Ruling::Release);
        }
        // Shifted with each lap, or a leader would make the same motion whenever it leads.
        let lap = round as usize / session.log.lineup().members().len().max(1);
        let turn = if round < VARY_FROM { 0 } else { round as usize + lap };
        Some(motions.swap_remove(turn.checked_rem(motions.len())?))
    }

    fn accepts(&self, ruling: &Ruling) -> bool {
        let session = self.0;
        match *ruling {
            Ruling::End(Outcome::Void { cheater }) => session.proofs[cheater].is_some(),
            _ if session.has_failed_closed() => false,
            Ruling::Start { ref lives, setup } => {
                !session.log.started() && setup == session.setup && session.accepts_lives(lives)
            }
            _ if !session.log.started() => false,
            Ruling::Release => true,
            Ruling::Readmit { seat, life, frame } => {
                session.may_readmit(seat, frame)
                    && (session.knock_of(seat).is_some_and(|knock| knock.life == life)
                        || session.is_fickle(seat))
            }
            Ruling::Remove { seat, frame, why } => {
                let lineup = session.log.lineup();
                let timely = match lineup.active().contains(seat) {
                    true => {
                        session.can_promise(frame)
                            && session.is_held_back(frame)
                            && frame <= session.removal_due(seat)
                    }
                    false => lineup.members().contains(seat) && frame == lineup.absent_from(seat),
                };
                timely && session.has_grounds(seat, why)
            }
            Ruling::End(Outcome::Finished { .. }) => session.finish().as_ref() == Some(ruling),
            Ruling::Suspend { .. } => false,
        }
    }
}

impl<G: Game> Session<G> {
    /// Every ruling that this peer would propose during the race, the most pressing first.
    fn motions(&self) -> Vec<Ruling> {
        let lineup = self.log.lineup();
        // A suspended peer has missed too much to know what can pass, so it leaves the first vote to others.
        let racing = lineup.active() & self.in_touch();
        let led = !(racing & self.hearing.court.agreement.participants()).is_empty();
        let in_turn = self.is_active() || racing.is_empty() || led;
        let removals = lineup.members().iter().filter_map(|seat| self.removal(seat));
        let readmissions = lineup.suspended().iter().filter_map(|seat| self.readmission(seat));
        // These bind their voters. One whose motions keep failing waits until the rest will answer,
        // but seconds another's: or each would take its turn alone, and fail, for ever.
        let free = |motion: &Ruling| {
            let movers = self.hearing.court.agreement.backers(motion) & lineup.active();
            movers.with(self.me).iter().any(|seat| self.petitions.is_free(seat, self.now.session))
        };
        // While the race or its result waits for a removal, asking for it costs nothing more.
        let awaited = |it: &Ruling| match it {
            Ruling::Remove { why: Why::Divergent, .. } => self.holds_out(),
            Ruling::Remove { why: Why::TimedOut, .. } => self.timeline.is_over(),
            _ => false,
        };
        let binding =
            removals.chain(readmissions).filter(|it| in_turn && (free(it) || awaited(it)));
        binding.chain(self.finish()).collect()
    }

    /// A frame that a ruling proposed now will have been decided before.
    pub(super) fn frame_after_ruling(&self) -> Frame {
        // The request, the prevotes and the precommits each cross once, and any may need resending.
        let unmeasured =
            self.links.seats(|link| link.round_trip().is_none()) & self.log.lineup().active();
        let unknown = if unmeasured.is_empty() { Duration::ZERO } else { FARTHEST_ROUND_TRIP };
        let wait = self.links.longest_round_trip(self.now.session).max(unknown) * 3 / 2
            + Duration::from_millis(120);
        self.clock.frame()
            + (self.input_delay() + (wait.as_millis() as i32 * FRAMES_PER_SECOND / 1000))
    }

    /// Whether this peer has yet to sign or settle `frame`, and so can promise not to.
    pub(super) fn can_promise(&self, frame: Frame) -> bool {
        let due = self.clock.frame() + self.input_delay();
        // A suspended peer signs nothing. It goes by whether everyone else has signed the frame.
        let everyone = || frontier(&self.streams.held(), Seats::ALL, self.log.lineup()).min(due);
        let signed = if self.is_active() { self.streams.0[self.me].held() } else { everyone() };
        frame > signed.max(self.timeline.settled()) && frame <= self.furthest()
    }

    /// Only a racing seat's promise holds the race back. Where a quorum needn't include an honest
    /// one, the suspended vote for a future frame only after they have seen one.
    pub(super) fn is_held_back(&self, frame: Frame) -> bool {
        let lineup = self.log.lineup();
        let active = lineup.active();
        self.is_active()
            || active.is_empty()
            || active.len() + lineup.quorum() > lineup.members().len() + 1
            || active.iter().any(|voter| self.hearing.court.promise_of(voter) <= frame)
    }

    /// The last frame that a ruling may name.
    fn furthest(&self) -> Frame {
        let ahead = self.input_delay() + FURTHEST + i32::from(self.config.checkpoint_interval);
        self.clock.frame() + ahead
    }

    /// Whether any seat might be readmitted, or removed while it races.
    pub(super) fn calls_for_a_promise(&self) -> bool {
        let lineup = self.log.lineup();
        let leaving = |seat| self.farewells[seat].is_some_and(|it| it.frame <= self.furthest());
        let going = |seat| leaving(seat) || self.conviction(seat).is_some();
        !lineup.suspended().is_empty() || lineup.active().iter().any(going)
    }

    fn finish(&self) -> Option<Ruling> {
        let over_for = self.now.session - self.finale.over_since()?;
        let last = &self.shelf.at(self.timeline.settled())?.checkpoint;
        let (lineup, state) = (self.log.lineup(), self.timeline.settled_state());
        let finished_at = |seat| self.game.finished_at(state, seat);
        let window_open = |seat| {
            let had_finished = finished_at(seat).is_some_and(|at| at < lineup.absent_from(seat));
            !had_finished && !self.windows.saw_the_finish(seat)
        };
        let unanimous = (lineup.active() - self.checkpoints.voters_for(last)).is_empty();
        let ready = self.timeline.is_over()
            && !self.recovery.is_needed()
            && (unanimous || over_for >= LAST_WORD);
        if !ready || lineup.suspended().iter().any(window_open) {
            return None;
        }
        let ranking = final_ranking(self.game.ranking(state)?, lineup, finished_at);
        Some(Ruling::End(Outcome::Finished { frame: last.frame, hash: last.state, ranking }))
    }
}
