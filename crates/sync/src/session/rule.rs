//! Taking part in rulings, and acting on them.

use super::Session;
use super::docket::Docket;
use crate::link::gossip::{Message, Topic};
use crate::rulings::Ruling;
use crate::rulings::court::{Say, View};
use crate::rulings::hearing::Hearing;
use crate::rulings::lineup::Lineup;
use crate::rulings::log::{Entry, Vote};
use crate::rulings::seals::{Answer, Stance};
use crate::{Change, Event, Frame, Game, Outcome, PerSeat, Seat, Seats, Why};

impl<G: Game> Session<G> {
    /// Says all that there is to say on the next ruling, and enacts it if it is decided.
    pub(super) fn deliberate(&mut self) {
        while self.log.outcome().is_none() {
            if let Some(entry) = self.hearing.decision() {
                self.enact(entry);
            } else if let Some(say) = self.next_say() {
                self.say(say);
            } else {
                return self.pass_on_polka();
            }
        }
    }

    fn next_say(&mut self) -> Option<Say> {
        if !self.is_admitted() || !self.log.lineup().members().contains(self.me) {
            return None;
        }
        let now = self.now.session;
        self.hearing.watch(now, &self.petitions);
        self.pardon();
        let round_trip = self.links.longest_round_trip(now);
        let mut view = View {
            held: self.streams.held(),
            lost: self.lost(),
            doubted: self.lateness.doubted() | self.seconded(),
            obliging: self.hearing.obliging(now),
            patience: self.hearing.patience(now, round_trip),
            round_expired: false,
        };
        self.resume_if_foregone(&view);
        if !self.hearing.court.is_sitting(&view, &Docket(self)) {
            return self.hearing.court.answer(&view).map(Say::Answer);
        }
        view.round_expired = self.hearing.round_expired(now, round_trip, self.in_touch());
        self.hearing.court.next(&view, &Docket(self))
    }

    /// Races on two crossings early, if the seals leave only one ruling possible.
    fn resume_if_foregone(&mut self, view: &View) {
        let open = self.foregone.is_none() && !self.has_failed_closed();
        if let Some(cuts) = self.hearing.court.foregone(view).filter(|_| open) {
            let mut lineup = self.log.lineup().clone();
            lineup.suspend(&cuts);
            self.foregone = Some(lineup);
        }
    }

    /// The seats that a quorum complains of.
    pub(super) fn seconded(&self) -> Seats {
        let (now, lineup) = (self.now.session, self.log.lineup());
        let mut complaints = PerSeat::<usize>::default();
        let heard = self
            .links
            .iter()
            .filter(|link| link.in_touch(now) && lineup.members().contains(link.seat));
        let late = heard.filter_map(|link| Some(link.report()?.late));
        late.chain([self.lateness.complaints()]).flatten().for_each(|seat| complaints[seat] += 1);
        lineup.streaming().filter(|seat| complaints[seat] >= lineup.quorum())
    }

    /// How much of a stream a seal may name: never the frame that a divergent seat must be out by.
    fn sealable(&self, seat: Seat) -> Frame {
        self.held_so_far(seat).min(self.removal_due(seat) - 1)
    }

    /// The seats to seal on.
    fn lost(&self) -> Seats {
        // One that has gone silent in order to be suspended may be needed for the quorum that does it.
        let accused = self.hearing.court.seals.accused();
        let silent =
            self.recovery.is_rejoining() && self.log.lineup().streaming().contains(self.me);
        if silent && accused.contains(self.me) && !self.has_failed_closed() {
            return accused & self.lateness.doubted().with(self.me);
        }
        if self.lateness.complaints().is_empty() || self.has_failed_closed() {
            return Seats::NONE;
        }
        // A mere nuisance isn't worth standing still for until the others will answer, nor worth
        // leaving fewer than a quorum in the race.
        let free = self.petitions.is_free(self.me, self.now.session);
        let spare = self.log.lineup().active().len().saturating_sub(self.log.quorum());
        self.lateness.lost(self.seconded(), if free { spare } else { 0 })
    }

    fn say(&mut self, say: Say) {
        let (notary, key, height) = (&self.notary, &self.key, self.log.height());
        self.publish(match say {
            Say::Answer(mut answer) => {
                if let Answer::Seal(seal) | Answer::LateSeal(seal) = &mut answer {
                    seal.holds = PerSeat::from_fn(|seat| self.sealable(seat));
                }
                Message::Stance(notary.sign(key, self.me, Stance { height, answer }))
            }
            Say::Ballot(round, ballot) => {
                Message::Vote(notary.sign(key, self.me, Vote { height, round, ballot }))
            }
        });
    }

    /// Puts the newest polka on the board, from where it goes to anyone still undecided a while later.
    fn pass_on_polka(&mut self) {
        let round = self.hearing.court.agreement.polka().map(|(round, _)| round);
        if round > self.hearing.polka_posted
            && let Some(polka) = self.hearing.polka()
        {
            self.hearing.polka_posted = round;
            let slot = (Topic::Polka(self.log.height()), self.me);
            self.board.post(
                slot,
                Message::Polka(polka),
                false,
                self.links.iter(),
                self.now.session,
            );
        }
    }

    /// Appends a ruling that is known to be the next, and does what it says.
    pub(super) fn enact(&mut self, entry: Entry) {
        let Some(ruling) = entry.body.ballot.value().cloned() else { return };
        let (height, before) = (self.log.height(), self.log.lineup().clone());
        self.log.push(entry, &mut self.notary);
        if matches!(ruling, Ruling::End(Outcome::Void { .. })) {
            self.report_foregone();
        }
        let lineup = self.log.lineup();
        let raced = self.foregone.take().unwrap_or_else(|| before.clone());
        let undone = raced
            .first_difference(lineup)
            .filter(|&frame| frame.max(Frame(0)) <= self.timeline.settled());
        if undone.is_some() || (height == 0 && !self.is_admitted()) {
            self.recovery.rejoin();
        }
        // No quorum can have voted on what is undone, and one may need this peer's vote on what replaces it.
        self.voted = undone.map_or(self.voted, |frame| self.voted.min(frame.max(Frame(0)) - 1));
        for seat in Seats::ALL {
            let stream = &mut self.streams.0[seat];
            if let Some(term) = lineup.latest(seat).filter(|term| before.latest(seat) != Some(term))
            {
                stream.cut(term.until);
                stream.skip_absence(seat, lineup);
            }
        }
        match ruling {
            Ruling::Release => {
                self.petitions.were_in_vain(self.hearing.instigators, self.now.session);
                self.lateness.released();
                let rounds = self.hearing.court.agreement.round().saturating_add(1);
                self.timing_out().iter().for_each(|seat| self.windows.tried_in_vain(seat, rounds));
            }
            _ => self.finale.made_progress(),
        }
        for seat in before.streaming() - self.log.lineup().streaming() {
            self.windows.suspend(seat, self.lateness.suspended(seat));
        }
        self.announce(&ruling, before.streaming());
        // Others may still lack this peer's precommit, which is cheaper to send than the whole entry.
        let (me, own) = (self.me, Topic::Precommit(height));
        self.board
            .retain(|post| post.topic.height().is_none() || (post.topic, post.seat) == (own, me));
        for link in self
            .links
            .iter_mut()
            .filter(|link| link.report().is_some_and(|its| its.height >= height))
        {
            link.owed.ruling = (height + 1, self.now.session);
        }
        self.hearing = Hearing::new(self.me, &self.log);
        self.measure_lateness();
        self.vote_on_checkpoint();
    }

    fn announce(&mut self, ruling: &Ruling, were_streaming: Seats) {
        let lineup = self.log.lineup();
        match *ruling {
            Ruling::Start { .. } => {
                lineup
                    .suspended()
                    .iter()
                    .for_each(|seat| self.tell(seat, Change::Suspend, Frame(0), Why::NoShow));
                self.board.retain(|post| post.topic != Topic::Knock);
            }
            Ruling::Suspend { .. } => self.tell_suspended(were_streaming, &lineup.clone()),
            Ruling::Readmit { seat, frame, .. } => {
                self.windows.heard_input(seat);
                self.board.retain(|post| (post.topic, post.seat) != (Topic::Knock, seat));
                self.tell(seat, Change::Readmit, frame.max(Frame(0)), Why::Returned);
            }
            Ruling::Remove { seat, why, .. } => {
                self.tell(seat, Change::Remove, lineup.absent_from(seat), why);
                if seat == self.me {
                    self.finale.removed(why);
                }
            }
            Ruling::End(_) => self.finale.state(&self.log, self.notary.roster(), self.now.session),
            Ruling::Release => {}
        }
    }

    /// Tells the game of a suspension that it has raced by, in a race that ends before it is ruled.
    pub(super) fn report_foregone(&mut self) {
        if let Some(lineup) = self.foregone.clone() {
            self.tell_suspended(self.log.lineup().streaming(), &lineup);
        }
    }

    fn tell_suspended(&mut self, were_streaming: Seats, lineup: &Lineup) {
        for seat in were_streaming - lineup.streaming() {
            self.tell(seat, Change::Suspend, lineup.absent_from(seat), Why::Late);
        }
    }

    fn tell(&mut self, seat: Seat, change: Change, frame: Frame, why: Why) {
        if self.ending().is_none() {
            self.game.notice(Event::Ruled { seat, change, frame, why });
        }
    }
}
