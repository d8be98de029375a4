//! Gossip coming in and going out: is it news, is it signed, and whom does it concern?

use super::Session;
use crate::checkpoints::CheckpointCertificate;
use crate::inputs::proof::Proof;
use crate::link::gossip::{Message, Topic};
use crate::rejoin::knock::Knock;
use crate::rulings::agreement::Ballot;
use crate::rulings::court::Say;
use crate::rulings::log::Vote;
use crate::rulings::seals::Stance;
use crate::rulings::{Height, Ruling};
use crate::signing::{Certificate, Notary, Signed};
use crate::{Event, Frame, Game, MAX_SEATS, Outcome, Seat};

/// Why a message is not taken in.
enum Declined {
    /// Known or outdated: the sender need not try again.
    Stale,
    /// It can't be judged yet.
    Early,
}

/// A message's place on the board.
type Slot = Result<(Topic, Seat), Declined>;

fn news(is_news: bool, topic: Topic, seat: Seat) -> Slot {
    if is_news { Ok((topic, seat)) } else { Err(Declined::Stale) }
}

impl<G: Game> Session<G> {
    pub(super) fn take_gossip(&mut self, from: Seat, message: Message) {
        let id = message.id();
        if !self.board.has(&id) {
            let message = self.contradiction(&message).map_or(message, Message::Proof);
            match self.slot(&message) {
                Ok((topic, seat)) => {
                    if !self.board.may_replace(topic, seat, self.now.session)
                        || !self.vet(from, |session, notary| session.is_signed(&message, notary))
                    {
                        return;
                    }
                    // A proof stops the race, so everyone who has it delivers it.
                    self.accept((topic, seat), message, topic == Topic::Proof);
                }
                Err(Declined::Stale) => {}
                Err(Declined::Early) => return,
            }
        }
        if let Some(link) = self.links.get(from) {
            self.board.acknowledge(link, &id);
        }
    }

    /// Takes in a message of this peer's own, and sends it to everyone.
    pub(super) fn publish(&mut self, message: Message) {
        if let Ok(slot) = self.slot(&message) {
            self.accept(slot, message, true);
        }
    }

    fn contradiction(&self, message: &Message) -> Option<Proof> {
        let Message::Stance(new) = message else { return None };
        let contradicted = self.hearing.stances.iter().find(|old| {
            (old.seat, old.body.height) == (new.seat, new.body.height)
                && old.body.answer.contradicts(&new.body.answer)
        });
        contradicted.map(|old| Proof::Stances(old.clone(), new.clone()))
    }

    fn slot(&self, message: &Message) -> Slot {
        let members = self.log.lineup().members();
        match message {
            Message::Knock(Signed { seat, body, .. }) => self.knock_slot(*seat, body),
            Message::Vote(Signed { seat, body, .. }) => self.vote_slot(*seat, body),
            Message::Polka(Certificate { body, .. }) => {
                self.at_height(body.height)?;
                let is_news = !self.hearing.court.agreement.has_polka_in(body.round);
                news(is_news, Topic::Polka(body.height), self.me)
            }
            _ if !self.log.started() => Err(Declined::Early),
            Message::Stance(Signed { seat, body: Stance { height, answer }, .. }) => {
                self.at_height(*height)?;
                let late = answer.is_late();
                let known =
                    |old: &Signed<Stance>| old.seat == *seat && old.body.answer.is_late() == late;
                let is_news = members.contains(*seat) && !self.hearing.stances.iter().any(known);
                news(is_news, Topic::Stance { height: *height, late }, *seat)
            }
            Message::Farewell(Signed { seat, .. }) => news(
                members.contains(*seat) && self.farewells[*seat].is_none(),
                Topic::Farewell,
                *seat,
            ),
            Message::Checkpoint(vote) if self.is_premature(vote.body.checkpoint.frame) => {
                Err(Declined::Early)
            }
            Message::Checkpoint(vote) => {
                let place = self.checkpoints.place(vote).ok_or(Declined::Stale)?;
                Ok((Topic::Checkpoint { place }, vote.seat))
            }
            Message::Proof(proof) => {
                news(self.proofs[proof.cheater()].is_none(), Topic::Proof, proof.cheater())
            }
            Message::Endorsement(..) if self.log.outcome().is_none() => Err(Declined::Early),
            Message::Endorsement(seat, _) => news(
                members.contains(*seat) && !self.finale.is_endorsed_by(*seat),
                Topic::Endorsement,
                *seat,
            ),
        }
    }

    /// Whether the race can't have come to `frame`. A vote on it would take the place of a true one
    /// at some peers only, and they would disagree on whether its seat had voted.
    fn is_premature(&self, frame: Frame) -> bool {
        if self.is_active() {
            return frame > self.signed && self.log.lineup().counts(self.me, frame);
        }
        let interval = i32::from(self.config.checkpoint_interval);
        self.reported_frame().is_some_and(|reported| frame > reported + interval)
    }

    fn at_height(&self, height: Height) -> Result<(), Declined> {
        match height.cmp(&self.log.height()) {
            std::cmp::Ordering::Equal if self.log.outcome().is_none() => Ok(()),
            std::cmp::Ordering::Greater => Err(Declined::Early),
            _ => Err(Declined::Stale),
        }
    }

    /// A knock that doesn't fit is not kept: it could displace one that does before that is passed on.
    fn knock_slot(&self, seat: Seat, knock: &Knock) -> Slot {
        let lineup = self.log.lineup();
        let (term, next_term) = (usize::from(knock.term), lineup.terms(seat).len());
        if term > next_term {
            return Err(Declined::Early);
        }
        let fits =
            lineup.members().contains(seat) && term == next_term && knock.setup == self.setup;
        news(fits && self.door.is_news(seat, knock), Topic::Knock, seat)
    }

    fn vote_slot(&self, seat: Seat, &Vote { height, round, ref ballot }: &Vote) -> Slot {
        self.at_height(height)?;
        let topic = match ballot {
            Ballot::Prevote(_) => Topic::Prevote(height),
            Ballot::Precommit(_) => Topic::Precommit(height),
            Ballot::GiveUp => Topic::GiveUp(height),
        };
        let padded = match ballot.value() {
            Some(Ruling::End(Outcome::Finished { ranking, .. })) => ranking.len() > MAX_SEATS,
            _ => false,
        };
        news(!padded && self.hearing.court.agreement.is_news(seat, round, ballot), topic, seat)
    }

    fn is_signed(&self, message: &Message, notary: &Notary) -> bool {
        match message {
            Message::Knock(knock) => notary.check(knock),
            Message::Farewell(farewell) => notary.check(farewell),
            Message::Stance(stance) => notary.check(stance),
            Message::Vote(vote) => notary.check(vote),
            Message::Polka(polka) => {
                matches!(polka.body.ballot, Ballot::Prevote(_)) && self.log.is_quorum(polka, notary)
            }
            Message::Checkpoint(vote) => notary.check(vote),
            Message::Proof(proof) => proof.holds(notary),
            Message::Endorsement(seat, signature) => self
                .finale
                .statement()
                .is_some_and(|text| notary.check_bytes(*seat, text.as_bytes(), signature)),
        }
    }

    fn accept(&mut self, slot: (Topic, Seat), message: Message, own: bool) {
        self.board.post(slot, message.clone(), own, self.links.iter(), self.now.session);
        match message {
            Message::Knock(Signed { seat, body, .. }) => {
                self.door.record(seat, body);
                self.windows.heard_knock(seat);
                if self.timeline.is_over() {
                    self.windows.heard_at_finish(seat);
                } else if body.from.is_some_and(|frame| self.can_promise(frame)) {
                    self.windows.heard_offer(seat);
                }
            }
            Message::Farewell(Signed { seat, body, .. }) => self.farewells[seat] = Some(body),
            Message::Stance(stance) => {
                self.hearing.record(stance.seat, Say::Answer(stance.body.answer), stance.signature);
                self.hearing.stances.push(stance);
            }
            Message::Vote(Signed { seat, body, signature }) => {
                self.hearing.record(seat, Say::Ballot(body.round, body.ballot), signature);
            }
            Message::Polka(Certificate { body: Vote { round, ballot, .. }, signatures }) => {
                if let Ballot::Prevote(body) = ballot {
                    self.hearing
                        .court
                        .agreement
                        .record_polka(round, Certificate { body, signatures });
                    // It may have replaced a later polka on the board.
                    self.hearing.polka_posted = Some(round);
                }
            }
            Message::Checkpoint(vote) => {
                if let Some(certified) = self.checkpoints.record(vote, &self.log) {
                    self.certified(certified);
                }
            }
            Message::Proof(proof) => self.proofs[slot.1] = Some(proof),
            Message::Endorsement(seat, signature) => self.finale.endorse(seat, signature),
        }
    }

    /// Takes in a checked certificate. Its votes go on the board like any others: if this peer
    /// alone held it, this peer alone would find that some seat had disagreed with it.
    pub(super) fn take_certificate(&mut self, certificate: CheckpointCertificate) {
        let votes: Vec<_> = certificate.votes().map(Message::Checkpoint).collect();
        if let Some(certified) = self.checkpoints.certify(certificate) {
            self.certified(certified);
        }
        for vote in votes {
            if let Ok(slot) = self.slot(&vote) {
                self.accept(slot, vote, false);
            }
        }
    }

    fn certified(&mut self, certified: crate::Certified) {
        if self.ending().is_none() {
            self.game.notice(Event::Certified(certified));
        }
        self.finale.made_progress();
        let horizon = self.checkpoints.horizon();
        self.board.retain(|post| post.frame.is_none_or(|frame| frame >= horizon));
    }
}
