//! Signs what a race's players would, with all their keys, without running the race. It all verifies as the real thing does.

use std::collections::BTreeMap;

use serde_json::json;
use skidline_protocol::wire::{
    Ballot, Certificate, Checkpoint, CheckpointCertificate, CheckpointVote, Claim, JoinRequest,
    Log, Mark, Proof, Round, Ruling, Run, SigningContext, Span, Tally, Vote, statement_text,
};
use skidline_sync::{
    Abandonment, Account, Frame, Hash, LateProof, Life, Outcome, PerSeat, RaceResult, Roster, Seat,
    Seats, SecretKey,
};

pub struct Notary {
    /// In seat order.
    keys: Vec<SecretKey>,
    /// Who signs from now on. At first it is just a quorum.
    pub signers: Seats,
    pub context: SigningContext,
    /// The seats whose records own up to having dropped out.
    pub dropped_out: Seats,
    /// The seats of which its records show a signed input, and the frame of that.
    pub last_inputs: Vec<(Seat, Frame)>,
    /// The seats that call its checkpoints fair. At first all do.
    pub fair: Seats,
    /// The round in which its rulings are decided.
    pub round: Round,
    /// The term of each seat that it signs inputs in.
    terms: PerSeat<u8>,
    log: Log,
}

impl Notary {
    /// Each seat's own file of a race that all of them finish. As in a real one, it has that seat's signatures, and of the
    /// others' as many as make a quorum, drawn anew for the statement and for each ruling.
    pub fn finish_at_each_seat(
        roster: &Roster,
        keys: Vec<SecretKey>,
        ranking: Vec<Seat>,
    ) -> Vec<RaceResult> {
        let (seats, quorum) = (roster.seats(), Log::new(roster).quorum());
        let whole = Notary::start_by(seats, roster, keys, seats, Vec::new()).finish(ranking);
        let its_copy = |seat: Seat| {
            let mut copy = whole.clone();
            let rulings = copy.log.iter_mut().map(|it| &mut it.signatures);
            for signatures in rulings.chain([&mut copy.signatures]) {
                fastrand::shuffle(signatures);
                signatures.sort_by_key(|it| it.0 != seat);
                signatures.truncate(quorum);
                signatures.sort_by_key(|it| it.0);
            }
            copy
        };
        seats.iter().map(its_copy).collect()
    }

    /// Starts the race with the seats that are `present`.
    pub fn start(roster: &Roster, keys: Vec<SecretKey>, present: Seats) -> Notary {
        Notary::start_in_teams(roster, keys, present, Vec::new())
    }

    pub fn start_in_teams(
        roster: &Roster,
        keys: Vec<SecretKey>,
        present: Seats,
        teams: Vec<u8>,
    ) -> Notary {
        let signers = present.iter().take(Log::new(roster).quorum()).collect();
        Notary::start_by(signers, roster, keys, present, teams)
    }

    fn start_by(
        signers: Seats,
        roster: &Roster,
        keys: Vec<SecretKey>,
        present: Seats,
        teams: Vec<u8>,
    ) -> Notary {
        let log = Log::new(roster);
        let (context, dropped_out, last_inputs) =
            (SigningContext::new(roster.clone()), Seats::NONE, Vec::new());
        let (terms, fair) = (PerSeat::default(), Seats::ALL);
        let mut notary =
            Notary { keys, signers, dropped_out, last_inputs, context, fair, round: 0, terms, log };
        let lives =
            PerSeat::from_fn(|seat| roster.first_life(seat).filter(|_| present.contains(seat)));
        notary.rule(Ruling::Start { lives, setup: Hash::default(), teams });
        notary
    }

    pub fn rule(&mut self, ruling: Ruling) {
        let body = Vote {
            height: self.log.height(),
            round: self.round,
            ballot: Ballot::Precommit(ruling),
        };
        let sign = |seat: Seat| {
            (seat, self.context.sign(&self.keys[seat.index()], seat, body.clone()).signature)
        };
        let signatures = self.signers.iter().map(sign).collect();
        self.log.push(Certificate { body, signatures }, &mut self.context);
    }

    /// Lets a new life of `seat` in.
    pub fn admit(&mut self, seat: Seat, life: Life) {
        let term = self.log.lineup().next_term(seat).expect("it has terms left");
        let request = JoinRequest { life, term, setup: Hash::default() };
        self.rule(Ruling::Admit(self.context.sign(&self.keys[seat.index()], seat, request)));
    }

    /// The inputs of `seat` are from now on those of its latest life.
    pub fn drive_anew(&mut self, seat: Seat) {
        self.terms[seat] = self.log.lineup().latest(seat).expect("it has had a term");
    }

    /// Has `cheater` sign two inputs for one frame.
    pub fn fork(&self, cheater: Seat) -> Proof {
        Proof::Inputs(self.claim(cheater, Frame(5), 1), self.claim(cheater, Frame(5), 2))
    }

    /// What a seat saves that finds those forks after the finish.
    pub fn late_proof(&self, forks: Vec<Proof>) -> LateProof {
        LateProof::new(&self.log, forks)
    }

    pub fn claim(&self, seat: Seat, last: Frame, value: u64) -> Claim {
        let (spans, marks) =
            (vec![Span { value, frames: 1 }], vec![Span { value: Mark::default(), frames: 1 }]);
        let run = Run { term: self.terms[seat], last, spans, marks, anchor: Default::default() };
        Claim { run: self.context.sign(&self.keys[seat.index()], seat, run), same: None }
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
        self.record(seat, in_touch, Some(self.certify(frame, ranking)), None)
    }

    pub fn certify(&self, frame: Frame, ranking: &[Seat]) -> CheckpointCertificate {
        let (state, inputs, outline, charged) = Default::default();
        let standings = std::array::from_fn(|place| ranking.get(place).copied());
        let body = Checkpoint { frame, state, inputs, outline, standings, charged };
        let sign = |by: Seat| {
            let (height, fair) = (self.log.height(), self.fair.contains(by));
            let vote = CheckpointVote { checkpoint: body, height, fair };
            self.context.sign(&self.keys[by.index()], by, vote)
        };
        CheckpointCertificate::of(body, self.signers.iter().map(sign))
    }

    pub fn record(
        &self,
        seat: Seat,
        in_touch: Seats,
        certificate: Option<CheckpointCertificate>,
        proof: Option<Proof>,
    ) -> Abandonment {
        let frame = certificate.as_ref().map_or(Frame(0), |it| it.body.frame);
        let (race, silent_ms) =
            (self.context.roster().race().into(), vec![Some(0); self.keys.len()]);
        let dropped_out = self.dropped_out.contains(seat);
        let account = Account { race, seat, left: true, frame, in_touch, silent_ms, dropped_out };
        let claims = self.last_inputs.iter().map(|&(by, last)| self.claim(by, last, 1)).collect();
        Abandonment::sign(account, &self.keys[seat.index()], &self.log, certificate, proof, claims)
    }
}
