//! Signs what a race's players would, with all their keys, without running the race. It all verifies as the real thing does.

use std::collections::BTreeMap;

use serde_json::json;
use skidline_sync::wire::{
    Ballot, Certificate, Checkpoint, CheckpointVote, Log, Proof, Ruling, SigningContext, Tally,
    Vote, statement_text,
};
use skidline_sync::{
    Abandonment, Account, Frame, Hash, Outcome, PerSeat, RaceResult, Roster, Seat, Seats, SecretKey,
};

pub struct Notary {
    /// In seat order.
    keys: Vec<SecretKey>,
    /// Who signs from now on. At first it is just a quorum.
    pub signers: Seats,
    pub context: SigningContext,
    log: Log,
}

impl Notary {
    /// Starts the race with the seats that are `present`.
    pub fn start(roster: &Roster, keys: Vec<SecretKey>, present: Seats) -> Notary {
        let log = Log::new(roster);
        let signers = present.iter().take(log.quorum()).collect();
        let mut notary =
            Notary { keys, signers, context: SigningContext::new(roster.clone()), log };
        let lives =
            PerSeat::from_fn(|seat| roster.first_life(seat).filter(|_| present.contains(seat)));
        notary.rule(Ruling::Start { lives, setup: Hash::default() });
        notary
    }

    pub fn rule(&mut self, ruling: Ruling) {
        let body = Vote { height: self.log.height(), round: 0, ballot: Ballot::Precommit(ruling) };
        let sign = |seat: Seat| {
            (seat, self.context.sign(&self.keys[seat.index()], seat, body.clone()).signature)
        };
        let signatures = self.signers.iter().map(sign).collect();
        self.log.push(Certificate { body, signatures }, &mut self.context);
    }

    pub fn finish(self, ranking: Vec<Seat>) -> RaceResult {
        let outcome = Outcome::Finished { frame: Frame(3600), hash: Hash::default(), ranking };
        self.end(outcome, Tally::default(), None)
    }

    pub fn end(mut self, outcome: Outcome, tally: Tally, proof: Option<Proof>) -> RaceResult {
        self.rule(Ruling::End(outcome, tally));
        let statement =
            statement_text(&self.log, self.context.roster()).expect("the log has ended");
        let sign =
            |seat: Seat| (seat.to_string(), self.keys[seat.index()].sign(statement.as_bytes()));
        let signatures = BTreeMap::from_iter(self.signers.iter().map(sign));
        let file = json!({ "statement": statement, "signatures": signatures, "log": self.log.entries(), "proof": proof });
        serde_json::from_value(file).expect("those are the fields of a result")
    }

    /// The record of `seat`, which still hears `in_touch`, and holds a certificate of `ranking` at `frame`.
    pub fn abandon(
        &self,
        seat: Seat,
        in_touch: Seats,
        frame: Frame,
        ranking: &[Seat],
    ) -> Abandonment {
        let (state, inputs, outline, charged) = Default::default();
        let standings = std::array::from_fn(|place| ranking.get(place).copied());
        let body = Checkpoint { frame, state, inputs, outline, standings, charged };
        let vote = CheckpointVote { checkpoint: body, height: self.log.height() };
        let sign = |by: Seat| {
            (by, (vote.height, self.context.sign(&self.keys[by.index()], by, vote).signature))
        };
        let certificate = Certificate { body, signatures: self.signers.iter().map(sign).collect() };
        let (race, silent_ms) =
            (self.context.roster().race().into(), vec![Some(0); self.keys.len()]);
        let account = Account { race, seat, left: true, frame, in_touch, silent_ms };
        Abandonment::sign(account, &self.keys[seat.index()], &self.log, Some(certificate), None)
    }
}
