//! One instance of consensus: the [`Agreement`] on one height, in signed messages.

// With `RT` for the round trip to the farthest of the nearest quorum, at most 400 ms, a round gets `2 RT + min(120
// ms × (r + 1), 3 s)` to make a polka, and D more after round 0. It gets less if it can't succeed without a seat
// that is out of touch. It is given up 3D after its polka, at once on a rival, and in round 0 on `h` contrary
// prevotes. From round 4 on, with an earlier round's polka known, the leader first listens for 2D, and the round
// gets as much more. A polka is sent Δ/3 after it is seen, since most rulings are made by then. A round with no
// leader and no polka is given up once two prevotes are contrary to the commonest and only one is still to come.

use crate::protocol::agreement::{Agreement, Ballot, Opinion, Round};
use crate::protocol::log::{Entry, Log, Vote};
use crate::protocol::ruling::{Height, Ruling};
use crate::protocol::signing::{Certificate, Signed};
use crate::{Seat, Signature, Time};

#[derive(Debug)]
pub struct Instance {
    height: Height,
    agreement: Agreement<Ruling, Signature>,
    /// The rounds of the last polka that was passed on, and of the last rival.
    passed_on: [Option<Round>; 2],
}

impl Instance {
    pub fn new(me: Seat, log: &Log) -> Instance {
        let (height, members) = (log.height(), log.lineup().members());
        let agreement = Agreement::new(me, members, log.quorum(), height);
        Instance { height, agreement, passed_on: [None; 2] }
    }

    pub fn agreement(&self) -> &Agreement<Ruling, Signature> {
        &self.agreement
    }

    pub fn handle_vote(&mut self, Signed { seat, body, signature }: Signed<Vote>, now: Time) {
        self.agreement.record(seat, body.round, body.ballot, signature, now);
    }

    pub fn handle_polka(&mut self, polka: Certificate<Vote>, now: Time) {
        let Certificate { body: Vote { round, ballot, .. }, signatures } = polka;
        if let Ballot::Prevote(body) = ballot {
            self.agreement.record_polka(round, Certificate { body, signatures }, now);
        }
    }

    pub fn handle_time(&mut self, now: Time, has_proposal: bool) {
        self.agreement.handle_time(now, has_proposal);
    }

    /// The next vote for this peer to sign.
    pub fn next_vote(&self, opinion: &impl Opinion<Ruling>, now: Time) -> Option<Vote> {
        let ballot = self.agreement.next(opinion, now)?;
        Some(Vote { height: self.height, round: self.agreement.round(), ballot })
    }

    /// A polka of the highest round that has not been passed on, and whether it is the rival.
    pub fn poll_polka(&mut self) -> Option<(Certificate<Vote>, bool)> {
        let mut polkas = self.agreement.highest_polkas().enumerate();
        let (nth, (round, polka)) = polkas.find(|&(nth, it)| self.passed_on[nth] < Some(it.0))?;
        self.passed_on[nth] = Some(round);
        let body = Vote { height: self.height, round, ballot: Ballot::Prevote(polka.body.clone()) };
        Some((Certificate { body, signatures: polka.signatures.clone() }, nth > 0))
    }

    pub fn decision(&self) -> Option<Entry> {
        let (round, Certificate { body, signatures }) = self.agreement.decision()?;
        let body = Vote { height: self.height, round, ballot: Ballot::Precommit(body) };
        Some(Certificate { body, signatures })
    }
}

#[cfg(test)]
mod tests;
