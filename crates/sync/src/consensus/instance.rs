//! One instance of consensus: the [`Agreement`] on one height, with the signatures and the timer that it leaves out.

use std::time::Duration;

use crate::protocol::agreement::{Agreement, Ballot, LEADERLESS, Opinion, Round};
use crate::protocol::log::{Entry, Log, Vote};
use crate::protocol::ruling::{Height, Ruling};
use crate::protocol::signing::{Certificate, Signed};
use crate::{Seat, Seats, Signature, Time};

/// What a round is given beyond its crossings. Each later round gets this much more.
const ROUND_SLACK: Duration = Duration::from_millis(120);
const LONGEST_ROUND: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Instance {
    height: Height,
    agreement: Agreement<Ruling, Signature>,
    /// The round of the last polka that was passed on.
    polka_posted: Option<Round>,
    round_began: Option<(Round, Time)>,
}

impl Instance {
    pub fn new(me: Seat, log: &Log) -> Instance {
        let (height, members) = (log.height(), log.lineup().members());
        let agreement = Agreement::new(me, members, log.quorum(), height);
        Instance { height, agreement, polka_posted: None, round_began: None }
    }

    pub fn agreement(&self) -> &Agreement<Ruling, Signature> {
        &self.agreement
    }

    /// Whether this peer has a ruling to see through.
    pub fn is_under_way(&self) -> bool {
        self.round_began.is_some()
    }

    pub fn handle_vote(&mut self, Signed { seat, body, signature }: Signed<Vote>) {
        self.agreement.record(seat, body.round, body.ballot, signature);
    }

    pub fn handle_polka(&mut self, Certificate { body: vote, signatures }: Certificate<Vote>) {
        if let Ballot::Prevote(body) = vote.ballot {
            self.agreement.record_polka(vote.round, Certificate { body, signatures });
            // It may have replaced a later polka in the gossip.
            self.polka_posted = Some(vote.round);
        }
    }

    /// Runs the round's timer, but only while this peer has a proposal or knows a polka.
    pub fn handle_time(&mut self, now: Time, has_proposal: bool) {
        let round = self.agreement.round();
        let began = self.round_began.filter(|began| began.0 == round).unwrap_or((round, now));
        self.round_began = (has_proposal || self.agreement.polka().is_some()).then_some(began);
    }

    /// The next vote for this peer to sign.
    pub fn next_vote(
        &self,
        opinion: &impl Opinion<Ruling>,
        now: Time,
        round_trip: Duration,
        in_touch: Seats,
    ) -> Option<Vote> {
        let round = self.agreement.round();
        let leaderless = self.agreement.leader().is_some_and(|seat| !in_touch.contains(seat));
        let slack = ROUND_SLACK.saturating_mul(round.saturating_add(1)).min(LONGEST_ROUND);
        // Liars can complete a polka for a few just as its round ends. So once one has come to
        // nothing, the leader listens for every lock before it speaks. The first two leaders don't,
        // or one liar could have every cut wait for it.
        let has_failed = self.agreement.polka().is_some_and(|(of, _)| of < round);
        let listens = has_failed && round >= LEADERLESS + 2;
        let silence = if listens { 3 * round_trip + slack } else { Duration::ZERO };
        let allowed = if leaderless { slack / 2 } else { silence + 2 * round_trip + slack };
        let elapsed = self.round_began.map(|(_, began)| now - began);
        if self.agreement.leads() && elapsed.unwrap_or_default() < silence {
            return None;
        }
        let expired = elapsed.is_some_and(|it| it >= allowed || self.agreement.is_split(in_touch));
        Some(Vote { height: self.height, round, ballot: self.agreement.next(opinion, expired)? })
    }

    /// The newest polka, if it has not been passed on.
    pub fn poll_polka(&mut self) -> Option<Certificate<Vote>> {
        let (round, polka) = self.agreement.polka().filter(|it| Some(it.0) > self.polka_posted)?;
        self.polka_posted = Some(round);
        let body = Vote { height: self.height, round, ballot: Ballot::Prevote(polka.body.clone()) };
        Some(Certificate { body, signatures: polka.signatures.clone() })
    }

    pub fn decision(&self) -> Option<Entry> {
        let (round, Certificate { body, signatures }) = self.agreement.decision()?;
        let body = Vote { height: self.height, round, ballot: Ballot::Precommit(body) };
        Some(Certificate { body, signatures })
    }
}

#[cfg(test)]
mod tests;
