//! Taking part in rulings, and acting on them.

use super::Node;
use super::attend::{AtHand, Own};
use super::docket::Docket;
use crate::consensus::hearing::Hearing;
use crate::inputs::stream::Stream;
use crate::network::gossip::Topic;
use crate::protocol::agreement::Opinion;
use crate::protocol::knock::Knock;
use crate::protocol::log::{Entry, Vote};
use crate::protocol::mark::{Deadlines, Term};
use crate::protocol::message::Message;
use crate::protocol::proof::Proof;
use crate::protocol::roll::Roll;
use crate::protocol::roll::history::History;
use crate::protocol::ruling::{Cut, Decision, Ruling};
use crate::protocol::seals::{Complaint, Seal};
use crate::{Change, Event, Frame, Outcome, PerSeat, Seat, Seats};

/// The age beyond the budget at which a stream is overdue, and up to which it is in good time.
/// Verdicts decide an input within a crossing of the first, if they are going to.
const OVERDUE: i32 = 16;
const PUNCTUAL: i32 = 6;
/// A small budget doesn't make links any shorter.
const LEAST_BUDGET: i32 = 8;

impl Node {
    /// Says all that there is to say on the next ruling, and enacts it if it is decided.
    pub(super) fn deliberate(&mut self) {
        while self.log.outcome().is_none() {
            self.knock();
            if self.may_vote() && !self.has_failed_closed() {
                self.complain();
                self.seal();
                self.chase_seals();
            }
            if let Some(entry) = self.hearing.decision() {
                self.enact(entry);
            } else if let Some(vote) = self.next_vote() {
                self.publish(Message::Vote(self.notary.sign(&self.key, self.me, vote)));
            } else {
                if let Some(polka) = self.hearing.poll_polka() {
                    self.pass_on((Topic::Polka(self.log.height()), self.me), Message::Polka(polka));
                }
                return;
            }
        }
    }

    /// A process that has restarted catches up before it votes, unless there is no race left to see.
    fn may_vote(&self) -> bool {
        self.is_admitted()
            && self.log.lineup().members().contains(self.me)
            && (self.caught_up || !self.log.started() || self.has_failed_closed())
    }

    fn next_vote(&mut self) -> Option<Vote> {
        if !self.may_vote() {
            return None;
        }
        let (now, wishes) = (self.now.session, Docket(self).wish().is_some());
        self.hearing.handle_time(now, wishes);
        if !self.hearing.is_sitting() && self.hearing.agreement().leader().is_none() {
            return None;
        }
        let round_trip = self.links.longest_round_trip(now);
        self.hearing.next_vote(&Docket(self), now, round_trip, self.in_touch())
    }

    /// Asks for the seat's next term, if this process has none that it can sign in.
    fn knock(&mut self) {
        let lineup = self.log.lineup();
        let has_term =
            self.is_admitted() && self.own.is_some_and(|it| lineup.is_open(self.me, it.term));
        let asks = if self.log.started() { !has_term } else { self.is_admitted() };
        if let Some(term) = lineup.next_term(self.me).filter(|_| asks)
            && !self.door.has_knocked(self.me, self.life)
            && lineup.members().contains(self.me)
        {
            let knock = Knock { life: self.life, term, setup: self.setup };
            self.publish(Message::Knock(self.notary.sign(&self.key, self.me, knock)));
        }
    }

    fn complain(&mut self) {
        // Others may be stuck at an input that this peer has taken on trust, and need its complaint.
        let mut frame = self.history.confirmed();
        let mut lost = self.lost(frame, self.history.doubts(&self.at_hand()));
        if lost.is_empty() {
            frame = self.history.frame();
            lost = self.lost(frame, self.followed(self.history.waiting().streams & self.racing()));
        }
        if !lost.is_empty() {
            // Seats that have fallen silent too would be next, and one ruling can cut them all.
            let overdue = self.older_than(self.budget().max(LEAST_BUDGET) + OVERDUE);
            self.complain_of(lost, frame);
            self.complain_of(self.followed(overdue - self.in_touch()), frame);
        }
    }

    /// A cut may undo what a seat without a seal has settled. So that seat is cut too.
    fn chase_seals(&mut self) {
        let now = self.now.session;
        if self.standstill.expects_seals(now, self.links.longest_round_trip(now)) {
            let missing = self.seals.unsealed(self.sealers()).without(self.me);
            self.complain_of(self.followed(missing), self.history.frame());
        }
    }

    fn followed(&self, seats: Seats) -> Vec<(Seat, Term)> {
        seats.iter().map(|seat| (seat, self.streams.followed_term(seat))).collect()
    }

    fn complain_of(&mut self, streams: Vec<(Seat, Term)>, frame: Frame) {
        let checkpoint = frame - frame.0.rem_euclid(self.history.rules().interval);
        for (seat, term) in streams {
            let complaint = Complaint { seat, term, checkpoint };
            if self.is_open(seat, term) && self.seals.is_news(self.me, &complaint) {
                self.publish(Message::Complaint(self.notary.sign(&self.key, self.me, complaint)));
            }
        }
    }

    /// Those of `streams` that have kept the frame after `frame` undecided for too long.
    fn lost(&self, frame: Frame, mut streams: Vec<(Seat, Term)>) -> Vec<(Seat, Term)> {
        let (due, budget) = (self.due(), self.budget().max(LEAST_BUDGET));
        let held = |seat, term| self.streams.get(seat, term).map(Stream::held);
        streams.retain(|&(seat, term)| held(seat, term) <= Some(due - (budget + OVERDUE)));
        if streams.is_empty() || !self.standstill.is_informed() {
            return Vec::new();
        }
        let crossing = self.witness.farthest(self.history.roll()).min(budget);
        let ripe = due - frame >= budget + OVERDUE + crossing;
        // With fewer than a quorum in good time, the fault may well be on this peer's own line.
        let sure =
            (self.in_touch() - self.older_than(budget + PUNCTUAL)).len() >= self.log.quorum();
        if ripe && (sure || self.standstill.is_hopeless()) { streams } else { Vec::new() }
    }

    fn seal(&mut self) {
        let unsealed =
            |&(seat, term): &(Seat, Term)| self.seals.seal(self.me, seat, term).is_none();
        for (seat, term) in self.seals.condemned().filter(unsealed).collect::<Vec<_>>() {
            let signed = self.streams.get(seat, term).map(|stream| stream.signed());
            // What a seat signs far ahead must not be more than the others can fetch in time.
            let used = self.due().max(self.history.frame() + Deadlines::LONGEST);
            // A new process may hold nothing of the frames that its snapshot stands for.
            let loaded = self.recovery.loaded().unwrap_or(Stream::NOTHING);
            let holds = signed.unwrap_or(Stream::NOTHING).min(used).max(loaded);
            self.standstill.handle_seal(self.now.session);
            let seal = Seal { seat, term, holds };
            self.publish(Message::Seal(self.notary.sign(&self.key, self.me, seal)));
        }
    }

    /// Appends a ruling that is known to be the next, and does what it says.
    pub(super) fn enact(&mut self, entry: Entry) {
        let Some(ruling) = entry.body.ballot.value().cloned() else { return };
        let (height, now) = (self.log.height(), self.now.session);
        if matches!(ruling, Ruling::End(Outcome::Void { .. }, _)) {
            self.report_unrecorded();
        }
        self.log.push(entry, &mut self.notary);
        match &ruling {
            Ruling::Start { .. } => self.begin(),
            Ruling::Admit(knock) => self.open_term(knock.seat),
            Ruling::Cut(cuts) => self.cut(cuts),
            Ruling::Resume { .. } | Ruling::Record { .. } => {}
            Ruling::End(..) => self.finale.state(&self.log, self.notary.roster(), now),
        }
        // Any one seat can bring about an admission, so that is no sign that the race is going anywhere.
        if !matches!(ruling, Ruling::Admit(_)) {
            self.finale.made_progress();
        }
        self.log.decisions(height).into_iter().for_each(|decision| self.announce(decision));
        // Others may still lack this peer's precommit, which is cheaper to send than the whole entry.
        let (me, own) = (self.me, Topic::Precommit(height));
        self.board
            .retain(|post| post.topic.height().is_none() || (post.topic, post.seat) == (own, me));
        for link in self
            .links
            .iter_mut()
            .filter(|link| link.report().is_some_and(|its| its.height >= height))
        {
            link.owed.ruling = (height + 1, now);
        }
        self.hearing = Hearing::new(self.me, &self.log);
        self.vote_on_checkpoint();
        self.attend();
    }

    fn begin(&mut self) {
        self.history = self.history_at_start();
        self.uplink.handle_start();
        self.log.lineup().starters().iter().for_each(|seat| self.open_term(seat));
        self.caught_up = self.is_admitted();
        if !self.is_admitted() {
            self.recovery.rejoin();
        }
    }

    pub(super) fn history_at_start(&self) -> History {
        let roll = Roll::new(self.roster().seats(), self.log.lineup().starters());
        History::new(self.history.rules(), roll)
    }

    /// The log has given `seat` a new term.
    fn open_term(&mut self, seat: Seat) {
        let (lineup, now) = (self.log.lineup(), self.now.session);
        let Some(term) = lineup.latest(seat) else { return };
        self.streams.open(seat);
        self.door.handle_admission(seat, term, now);
        let same_life = matches!(lineup.terms(seat), [.., old, new] if old.life == new.life);
        if !same_life {
            self.seals.handle_new_life(seat);
        }
        let outdated =
            |topic| topic == Topic::Knock || !same_life && matches!(topic, Topic::Seal(..));
        self.board.retain(|post| post.seat != seat || !outdated(post.topic));
        if seat == self.me && self.is_admitted() {
            self.own = Some(Own { term, acknowledged: PerSeat::default() });
        }
    }

    fn cut(&mut self, cuts: &[Cut]) {
        cuts.iter().for_each(|cut| self.seals.handle_cut(cut));
        let is_cut = |seat, term| cuts.iter().any(|cut| (cut.seat, cut.term) == (seat, term));
        self.board.retain(|post| match post.topic {
            Topic::Condemnation(seat, term) | Topic::Seal(seat, term) => !is_cut(seat, term),
            Topic::Complaint(seat) => cuts.iter().all(|cut| cut.seat != seat),
            _ => true,
        });
        let at_hand =
            AtHand::new((self.me, &self.own), &self.streams, self.log.lineup(), &self.seals);
        let earliest = cuts.iter().map(|cut| cut.last).min();
        let undone = earliest.and_then(|last| self.history.handle_cut(last, &at_hand));
        self.undo(undone);
    }

    /// Tells the game of decisions that it has raced by, in a race that ends before they are recorded.
    pub(super) fn report_unrecorded(&mut self) {
        // After a fork, others may have raced by other decisions.
        let forks = self.proofs.0.iter().flatten().filter_map(Proof::frame);
        let sure = forks.fold(self.history.confirmed(), |sure, fork| sure.min(fork - 1));
        let confirmed = self.unrecorded().filter(|&&(at, _)| at <= sure);
        // Only the log removes a seat. In a void race it is merely out, and in one that broke off
        // others may yet record it.
        let out = |it: Decision| match it.change {
            Change::Remove => {
                self.has_failed_closed().then_some(Decision { change: Change::Suspend, ..it })
            }
            _ => Some(it),
        };
        let decisions: Vec<_> = confirmed.map_while(|&(_, decision)| out(decision)).collect();
        decisions.into_iter().for_each(|decision| self.announce(decision));
    }

    fn announce(&mut self, Decision { seat, change, frame, why }: Decision) {
        if self.ending().is_none() {
            self.follower.notice(Event::Ruled { seat, change, frame, why });
        }
        if (seat, change) == (self.me, Change::Remove) {
            self.finale.removed(why);
        }
    }
}
