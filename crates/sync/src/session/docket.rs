//! The docket: which rulings this peer's own observations call for, apart from suspensions.

use std::time::Duration;

use super::Session;
use crate::inputs::frontier;
use crate::rejoin::knock::Knock;
use crate::result::final_ranking;
use crate::rulings::Ruling;
use crate::rulings::agreement::{Opinion, Round};
use crate::{FRAMES_PER_SECOND, Frame, Game, Outcome, PerSeat, Seat, Seats, Why};

/// A ruling may name a frame at most this far ahead, beyond one checkpoint interval.
const FURTHEST: i32 = 2 * FRAMES_PER_SECOND;
/// What is assumed of a link that hasn't been measured yet.
const FARTHEST_ROUND_TRIP: Duration = Duration::from_millis(270);
/// How long a peer stands still for the removal of a divergent seat that the others don't bring about.
const HOLD_OUT: Duration = Duration::from_secs(15);
/// The first round in which a leader may propose something other than its most pressing motion.
const VARY_FROM: u32 = 5;
/// How long the finish waits for a seat that hasn't agreed on the last frame. That is time for a
/// repair, or for an equivocation to come to light.
const LAST_WORD: Duration = Duration::from_millis(1500);

/// Voters can disagree on whether a seat came back in time, with neither side a quorum. From this
/// round on, those who say it didn't go along with a leader who says it did.
const LENIENT_FROM: Round = 4;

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
        let turn = if round < VARY_FROM { 0 } else { round as usize };
        Some(motions.swap_remove(turn.checked_rem(motions.len())?))
    }

    fn accepts(&self, ruling: &Ruling) -> bool {
        let session = self.0;
        let lenient = session.hearing.court.agreement.round() >= LENIENT_FROM;
        match *ruling {
            Ruling::End(Outcome::Void { cheater }) => session.proofs[cheater].is_some(),
            _ if session.has_failed_closed() => false,
            Ruling::Start { ref lives, setup } => {
                !session.log.started() && setup == session.setup && session.accepts_lives(lives)
            }
            _ if !session.log.started() => false,
            Ruling::Release => true,
            Ruling::Readmit { seat, life, frame } => {
                session.may_readmit(seat, frame, lenient)
                    && (session.knock_of(seat).is_some_and(|knock| knock.life == life)
                        || session.is_fickle(seat))
            }
            Ruling::Remove { seat, frame, why } => {
                let lineup = session.log.lineup();
                let timely = match lineup.active().contains(seat) {
                    true => session.can_promise(frame) && frame <= session.removal_due(seat),
                    false => lineup.members().contains(seat) && frame == lineup.absent_from(seat),
                };
                timely && session.has_grounds(seat, why)
            }
            Ruling::End(Outcome::Finished { .. }) => {
                session.finish(lenient).as_ref() == Some(ruling)
            }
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
        // Nor does one that has been away know of every penalty, as those who stayed do.
        let may_lead = |&seat: &Seat| {
            let witnesses = self.witnesses_of(seat) & racing;
            led || witnesses.is_empty() || witnesses.contains(self.me)
        };
        let removals = lineup.members().iter().filter_map(|seat| self.removal(seat));
        let readmissions =
            lineup.suspended().iter().filter(may_lead).filter_map(|seat| self.readmission(seat));
        // These bind their voters. One whose motions keep failing waits until the rest will answer,
        // but seconds another's: or each would take its turn alone, and fail, for ever.
        let free = |motion: &Ruling| {
            let movers = self.hearing.court.agreement.backers(motion) & lineup.active();
            movers.with(self.me).iter().any(|seat| self.petitions.is_free(seat, self.now.session))
        };
        // The race waits for a divergent seat's removal in any case.
        let awaited = |it: &Ruling| matches!(it, Ruling::Remove { why: Why::Divergent, .. });
        let binding =
            removals.chain(readmissions).filter(|it| in_turn && (free(it) || awaited(it)));
        binding.chain(self.finish(false)).collect()
    }

    /// The seat's latest knock, if it asks for its next term.
    pub(super) fn knock_of(&self, seat: Seat) -> Option<&Knock> {
        let next_term = self.log.lineup().terms(seat).len();
        self.door.latest(seat).filter(|knock| usize::from(knock.term) == next_term)
    }

    fn is_fickle(&self, seat: Seat) -> bool {
        self.door.is_fickle(seat, self.log.lineup().terms(seat).len())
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

    fn start(&self) -> Option<Ruling> {
        let life_of =
            |seat| if seat == self.me { Some(self.life) } else { Some(self.knock_of(seat)?.life) };
        let lives = PerSeat::from_fn(life_of);
        let waited = self.now.session - self.finale.created() >= self.config.lobby_wait;
        let everyone = lives.present() == self.log.lineup().members();
        let enough = waited && lives.present().len() >= self.log.quorum();
        (everyone || enough).then_some(Ruling::Start { lives, setup: self.setup })
    }

    fn accepts_lives(&self, lives: &PerSeat<Option<crate::Life>>) -> bool {
        let fair = |(seat, life): (Seat, &Option<crate::Life>)| match *life {
            Some(life) if seat == self.me => life == self.life,
            Some(life) => self.door.has_knocked(seat, life) || self.is_fickle(seat),
            None => seat != self.me && self.knock_of(seat).is_none(),
        };
        lives.present().len() >= self.log.quorum() && lives.iter().all(fair)
    }

    /// Whether this peer has yet to sign or settle `frame`, and so can promise not to.
    fn can_promise(&self, frame: Frame) -> bool {
        let due = self.clock.frame() + self.input_delay();
        // A suspended peer signs nothing. It goes by whether everyone else has signed the frame.
        let everyone = || frontier(&self.streams.held(), Seats::ALL, self.log.lineup()).min(due);
        let signed = if self.is_active() { self.streams.0[self.me].held() } else { everyone() };
        frame > signed.max(self.timeline.settled()) && frame <= self.furthest()
    }

    /// The last frame that a ruling may name.
    fn furthest(&self) -> Frame {
        let ahead = self.input_delay() + FURTHEST + i32::from(self.config.checkpoint_interval);
        self.clock.frame() + ahead
    }

    /// The first frame that this peer won't sign yet: one it has promised, or the third checkpoint
    /// of a divergent seat. Rulings come one at a time, so that seat's turn may be a while off.
    pub(super) fn signing_limit(&self) -> Frame {
        let racing = self.log.lineup().active().without(self.me);
        racing
            .iter()
            .map(|seat| self.removal_due(seat))
            .fold(self.hearing.court.promise(), Frame::min)
    }

    /// Whether any seat might be readmitted, or removed while it races.
    pub(super) fn calls_for_a_promise(&self) -> bool {
        let lineup = self.log.lineup();
        let leaving = |seat| self.farewells[seat].is_some_and(|it| it.frame <= self.furthest());
        let going = |seat| leaving(seat) || self.conviction(seat).is_some();
        !lineup.suspended().is_empty() || lineup.active().iter().any(going)
    }

    /// The frame by which `seat` must be removed, while this peer can still hold out for that.
    pub(super) fn removal_due(&self, seat: Seat) -> Frame {
        let holds_out =
            |&frame: &Frame| self.can_promise(frame) && self.finale.fruitless() < HOLD_OUT;
        self.conviction(seat).filter(holds_out).unwrap_or(Frame::NEVER)
    }

    fn conviction(&self, seat: Seat) -> Option<Frame> {
        let held = self.held_so_far(seat);
        self.checkpoints.convicts(seat, self.log.lineup(), held, self.timeline.settled())
    }

    fn has_grounds(&self, seat: Seat, why: Why) -> bool {
        match why {
            Why::Left => self.farewells[seat].is_some(),
            Why::TimedOut => {
                self.log.lineup().suspended().contains(seat) && self.windows.expired(seat)
            }
            Why::Divergent => self.conviction(seat).is_some(),
            Why::NoShow | Why::Late | Why::Returned => false,
        }
    }

    fn removal(&self, seat: Seat) -> Option<Ruling> {
        let why = [Why::Left, Why::Divergent, Why::TimedOut]
            .into_iter()
            .find(|&why| self.has_grounds(seat, why))?;
        let lineup = self.log.lineup();
        let frame = if lineup.suspended().contains(seat) {
            lineup.absent_from(seat)
        } else if why == Why::Left && self.timeline.is_over() && self.conviction(seat).is_none() {
            // It raced to the end, and there is no frame left to remove it from.
            return None;
        } else if let Some(farewell) = self.farewells[seat].filter(|it| self.can_promise(it.frame))
        {
            farewell.frame
        } else if self.farewells[seat].is_some_and(|it| self.streams.0[seat].held() < it.frame)
            && self.conviction(seat).is_none()
        {
            // It signs nothing past its farewell, so a later frame would only put off its suspension.
            // A convicted seat can't be waited for: the race stops at its third checkpoint.
            return None;
        } else {
            // Too late for the frame that everyone would name, a round one is the next best guess.
            // Nobody accepts one in the countdown, and those who had promised it would never get out.
            let soon = self.frame_after_ruling().max(Frame::START);
            let third_checkpoint = self.conviction(seat).filter(|&frame| self.can_promise(frame));
            third_checkpoint.unwrap_or(soon + (30 - soon.0.rem_euclid(30)))
        };
        Some(Ruling::Remove { seat, frame, why })
    }

    fn may_readmit(&self, seat: Seat, frame: Frame, lenient: bool) -> bool {
        let lineup = self.log.lineup();
        // Only a racing seat's promise holds the race back. Where a quorum needn't include an
        // honest one, the suspended vote only after they have seen one.
        let active = lineup.active();
        let held_back = self.is_active()
            || active.is_empty()
            || active.len() + lineup.quorum() > lineup.members().len() + 1
            || active.iter().any(|voter| self.hearing.court.promise_of(voter) <= frame);
        lineup.suspended().contains(seat)
            && held_back
            && self.windows.may_return(seat, lenient)
            && !self.timeline.is_over()
            && lineup.latest(seat).is_none_or(|term| frame > term.until)
            && self.can_promise(frame)
    }

    /// The seats that have raced without a break since before `seat` was first suspended.
    fn witnesses_of(&self, seat: Seat) -> Seats {
        let lineup = self.log.lineup();
        let since = lineup.terms(seat).first().map_or(Frame(0), |term| term.until);
        lineup.active().filter(|it| lineup.latest(it).is_some_and(|term| term.from <= since))
    }

    fn readmission(&self, seat: Seat) -> Option<Ruling> {
        let knock = self.knock_of(seat).filter(|_| self.windows.has_served_penalty(seat))?;
        let frame = knock.from.filter(|&frame| self.may_readmit(seat, frame, false))?;
        Some(Ruling::Readmit { seat, life: knock.life, frame })
    }

    fn finish(&self, lenient: bool) -> Option<Ruling> {
        let over_for = self.now.session - self.finale.over_since()?;
        let last = &self.shelf.at(self.timeline.settled())?.checkpoint;
        let (lineup, state) = (self.log.lineup(), self.timeline.settled_state());
        let finished_at = |seat| self.game.finished_at(state, seat);
        let window_open = |seat| {
            let had_finished = finished_at(seat).is_some_and(|at| at < lineup.absent_from(seat));
            !had_finished && !self.windows.is_back_in_touch(seat, lenient)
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
