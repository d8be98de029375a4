//! Gossip coming in and going out: is it news, is it signed, and whom does it concern?

use super::Node;
use crate::network::gossip::Topic;
use crate::protocol::agreement::Ballot;
use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::knock::Knock;
use crate::protocol::log::Vote;
use crate::protocol::mark::Term;
use crate::protocol::message::Message;
use crate::protocol::ruling::{Height, Ruling};
use crate::protocol::seals::{Complaint, Seal};
use crate::protocol::signing::{Certificate, Notary, Signed};
use crate::{Event, Frame, Seat};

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

impl Node {
    pub(super) fn take_gossip(&mut self, from: Seat, message: Message) {
        let id = message.id();
        if !self.board.has(&id) {
            match self.slot(&message) {
                // This process has all that it signed itself. An earlier life's word must not pass for its own.
                Ok((Topic::Knock | Topic::Seal(..), seat)) if seat == self.me => {}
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

    /// Puts up a certificate that this peer has put together, for any peer that still lacks it in a while.
    pub(super) fn pass_on(&mut self, slot: (Topic, Seat), message: Message) {
        self.board.post(slot, message, false, self.links.iter(), self.now.session);
    }

    fn slot(&self, message: &Message) -> Slot {
        let members = self.log.lineup().members();
        match message {
            Message::Knock(knock) => self.knock_slot(knock),
            Message::Vote(Signed { seat, body, .. }) => self.vote_slot(*seat, body),
            Message::Polka(Certificate { body, .. }) => {
                self.at_height(body.height)?;
                let is_news = !self.hearing.agreement().has_polka_in(body.round);
                news(is_news, Topic::Polka(body.height), self.me)
            }
            _ if !self.log.started() => Err(Declined::Early),
            Message::Complaint(Signed { seat: by, body, .. }) => {
                self.is_uncut(body.seat, body.term)?;
                if self.is_premature(body.checkpoint) {
                    return Err(Declined::Early);
                }
                let interval = self.history.rules().interval;
                let fits = members.contains(*by) && body.checkpoint.0 % interval == 0;
                let recent = body.checkpoint >= self.checkpoints.horizon() - interval;
                let is_news = fits && recent && self.seals.is_news(*by, body);
                news(is_news, Topic::Complaint(body.seat), *by)
            }
            Message::Condemnation(complaints) => {
                let Complaint { seat, term, .. } = complaints.body;
                self.is_uncut(seat, term)?;
                if !self.log.was_quorum(complaints.signers()) {
                    return Err(Declined::Early);
                }
                news(!self.seals.is_condemned(seat, term), Topic::Condemnation(seat, term), self.me)
            }
            &Message::Seal(Signed { seat: by, body: Seal { seat, term, .. }, .. }) => {
                self.is_uncut(seat, term)?;
                if !self.seals.is_condemned(seat, term) {
                    return Err(Declined::Early);
                }
                let is_news = members.contains(by) && self.seals.seal(by, seat, term).is_none();
                news(is_news, Topic::Seal(seat, term), by)
            }
            Message::Checkpoint(vote) if self.is_premature(vote.body.checkpoint.frame) => {
                Err(Declined::Early)
            }
            Message::Checkpoint(vote) => {
                let place = self.checkpoints.place(vote).ok_or(Declined::Stale)?;
                let regular = self.checkpoints.is_due(vote.body.checkpoint.frame);
                Ok((Topic::Checkpoint { place, regular }, vote.seat))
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

    /// Whether the race can't have come to `frame`. A liar could otherwise replace its messages without end.
    fn is_premature(&self, frame: Frame) -> bool {
        let reached = self.reported_frame().map_or(self.due(), |reported| reported.max(self.due()));
        frame > reached + self.history.rules().interval
    }

    fn is_uncut(&self, seat: Seat, term: Term) -> Result<(), Declined> {
        let tenure = self.log.lineup().term(seat, term).ok_or(Declined::Early)?;
        tenure.cut.map_or(Ok(()), |_| Err(Declined::Stale))
    }

    fn at_height(&self, height: Height) -> Result<(), Declined> {
        match height.cmp(&self.log.height()) {
            std::cmp::Ordering::Equal if self.log.outcome().is_none() => Ok(()),
            std::cmp::Ordering::Greater => Err(Declined::Early),
            _ => Err(Declined::Stale),
        }
    }

    /// Whether a member is asking for its next term, in a race with the same settings.
    pub(super) fn fits(&self, &Signed { seat, body, .. }: &Signed<Knock>) -> bool {
        let lineup = self.log.lineup();
        lineup.members().contains(seat)
            && Some(body.term) == lineup.next_term(seat)
            && body.setup == self.setup
    }

    /// A knock that doesn't fit is not kept: it could displace one that does before that is passed on.
    fn knock_slot(&self, knock: &Signed<Knock>) -> Slot {
        let Signed { seat, body: Knock { life, term, .. }, .. } = *knock;
        let unknown_term = usize::from(term) > self.log.lineup().terms(seat).len();
        if unknown_term || !self.log.started() && !self.may_start(seat, life) {
            return Err(Declined::Early);
        }
        news(self.fits(knock) && self.door.is_news(seat, &knock.body), Topic::Knock, seat)
    }

    fn vote_slot(&self, seat: Seat, &Vote { height, round, ref ballot }: &Vote) -> Slot {
        self.at_height(height)?;
        let topic = match ballot {
            Ballot::Prevote(_) => Topic::Prevote(height),
            Ballot::Precommit(_) => Topic::Precommit(height),
            Ballot::GiveUp => Topic::GiveUp(height),
        };
        let padded = ballot.value().is_some_and(Ruling::is_padded);
        news(!padded && self.hearing.agreement().is_news(seat, round, ballot), topic, seat)
    }

    fn is_signed(&self, message: &Message, notary: &Notary) -> bool {
        match message {
            Message::Knock(knock) => notary.check(knock),
            Message::Complaint(complaint) => notary.check(complaint),
            Message::Condemnation(it) => notary.check_quorum(it, it.signers(), 1),
            Message::Seal(seal) => notary.check(seal),
            Message::Vote(vote) => match vote.body.ballot.value() {
                Some(Ruling::Admit(knock)) if self.door.latest(knock.seat) != Some(knock) => {
                    notary.check(knock) && notary.check(vote)
                }
                _ => notary.check(vote),
            },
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
            Message::Knock(knock) => self.door.handle_knock(knock),
            Message::Complaint(Signed { seat: by, body, signature }) => {
                let (members, quorum) = (self.log.lineup().members(), self.log.quorum());
                if let Some(all) =
                    self.seals.handle_complaint((by, body, signature), members, quorum)
                {
                    let slot = (Topic::Condemnation(body.seat, body.term), self.me);
                    self.accept(slot, Message::Condemnation(all), false);
                }
            }
            Message::Condemnation(Certificate { body, .. }) => {
                self.seals.handle_condemnation(body.seat, body.term);
                self.board.retain(|post| {
                    post.topic != Topic::Complaint(body.seat) || post.seat == self.me
                });
            }
            Message::Seal(Signed { seat: by, body, .. }) => self.seals.handle_seal(by, body),
            Message::Vote(vote) => {
                // A knock that was whispered to a few reaches the rest in their votes.
                if let Some(Ruling::Admit(knock)) = vote.body.ballot.value()
                    && let Ok(slot) = self.knock_slot(knock)
                    && knock.seat != self.me
                {
                    self.accept(slot, Message::Knock(knock.clone()), false);
                }
                self.hearing.handle_vote(vote);
            }
            Message::Polka(polka) => self.hearing.handle_polka(polka),
            Message::Checkpoint(vote) => {
                if let Some(certified) = self.checkpoints.record(vote, &self.log) {
                    self.certified(certified);
                }
            }
            Message::Proof(proof) => self.proofs[slot.1] = Some(proof),
            Message::Endorsement(seat, signature) => self.finale.endorse(seat, signature),
        }
    }

    /// Takes in a checked certificate. Its votes go on the board like any others: this peer
    /// may be the only one that holds it.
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
            self.follower.notice(Event::Certified(certified));
        }
        self.finale.made_progress();
        let oldest = self.checkpoints.votes_from();
        self.board.retain(|post| post.frame.is_none_or(|frame| frame >= oldest));
    }
}
