//! The glue around one driver: timers, resending, certificates and judging proposals.
use crate::context::{Ctx, HEIGHT, Id, Members, Proposal, Vote};
use driver::{Driver, Input, Output};
use types::{
    PolkaCertificate, Round, SignedMessage, ThresholdParam, ThresholdParams, Timeout, TimeoutKind,
    Validity,
};

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    Proposal(Proposal),
    Vote(Vote),
    Polka(PolkaCertificate<Ctx>),
}

/// The pieces of glue, each of which can be left out to see what it is for.
#[derive(Clone, Copy, Default)]
pub struct Glue {
    /// Every peer makes up round 0's proposal for itself.
    pub no_first_proposer: bool,
    pub relay_votes: bool,
    pub send_polkas: bool,
    /// Keep a proposal from the driver until it is acceptable, instead of calling it invalid.
    pub hold_back: bool,
    /// A polka overrides this peer's own observations.
    pub trust_polkas: bool,
    /// Ignore votes more than 8 rounds ahead.
    pub round_window: bool,
}

pub struct Peer {
    driver: Driver<Ctx>,
    glue: Glue,
    /// When its own observations first allow a fresh proposal.
    pub accepts_from: u64,
    /// What it would propose.
    pub ruling: Id,
    timers: Vec<(u64, Timeout)>,
    doubted: Vec<Proposal>,
    /// Resent in every datagram.
    pub outbox: Vec<Message>,
    /// The time, the round and the ruling.
    pub decided: Option<(u64, i64, Id)>,
}

fn proposer(round: Round) -> Id {
    Id(round.as_i64() as u64 % 8)
}

impl Peer {
    pub fn new(seat: u64, glue: Glue) -> Peer {
        // More than 1/2 is 5 of 8; more than 1/8 is 2, so one of them is honest.
        let thresholds = ThresholdParams {
            quorum: ThresholdParam::new(1, 2),
            honest: ThresholdParam::new(1, 8),
        };
        let driver =
            Driver::new(Ctx, HEIGHT, Members((0..8).map(Id).collect()), Id(seat), thresholds);
        Peer {
            driver,
            glue,
            accepts_from: 0,
            ruling: Id(100),
            timers: vec![],
            doubted: vec![],
            outbox: vec![],
            decided: None,
        }
    }

    pub fn start(&mut self) {
        let round = Round::new(0);
        self.feed(0, Input::NewRound(HEIGHT, round, proposer(round)));
        if self.glue.no_first_proposer {
            self.judge(
                0,
                Proposal {
                    round,
                    value: self.ruling,
                    polka_round: Round::Nil,
                    from: proposer(round),
                },
            );
        }
    }

    pub fn receive(&mut self, now: u64, message: Message) {
        match message {
            Message::Proposal(proposal) if proposal.from == proposer(proposal.round) => {
                self.judge(now, proposal)
            }
            Message::Proposal(_) => {}
            Message::Vote(vote) => {
                if self.glue.round_window && vote.round.as_i64() > self.driver.round().as_i64() + 8
                {
                    return;
                }
                if self.glue.relay_votes {
                    self.send(Message::Vote(vote.clone()));
                }
                self.feed(now, Input::Vote(SignedMessage::new(vote, ())));
            }
            Message::Polka(polka) => self.feed(now, Input::PolkaCertificate(polka)),
        }
    }

    pub fn tick(&mut self, now: u64) {
        for proposal in std::mem::take(&mut self.doubted) {
            self.judge(now, proposal);
        }
        for (_, timeout) in self.timers.extract_if(.., |(at, _)| *at <= now).collect::<Vec<_>>() {
            self.feed(now, Input::TimeoutElapsed(timeout));
        }
    }

    fn judge(&mut self, now: u64, proposal: Proposal) {
        let has_polka =
            self.driver.polka_certificates().iter().any(|polka| polka.value_id == proposal.value);
        let acceptable = now >= self.accepts_from || (self.glue.trust_polkas && has_polka);
        if !acceptable && !self.doubted.contains(&proposal) {
            self.doubted.push(proposal.clone());
        }
        if acceptable || !self.glue.hold_back {
            self.feed(
                now,
                Input::Proposal(SignedMessage::new(proposal, ()), Validity::from_bool(acceptable)),
            );
        }
    }

    fn send(&mut self, message: Message) {
        if !self.outbox.contains(&message) {
            self.outbox.push(message);
        }
    }

    fn feed(&mut self, now: u64, input: Input<Ctx>) {
        for output in self.driver.process(input).expect("a well-formed input") {
            match output {
                Output::NewRound(_, round) => {
                    self.feed(now, Input::NewRound(HEIGHT, round, proposer(round)))
                }
                Output::GetValue(_, round, _)
                    if self.glue.no_first_proposer && round == Round::new(0) => {}
                Output::GetValue(_, round, _) => {
                    self.feed(now, Input::ProposeValue(round, self.ruling))
                }
                Output::Propose(proposal) => {
                    let polka =
                        self.driver.polka_certificate(proposal.polka_round, &proposal.value);
                    if let Some(polka) = polka.filter(|_| self.glue.send_polkas).cloned() {
                        self.send(Message::Polka(polka));
                    }
                    self.send(Message::Proposal(proposal.clone()));
                    self.judge(now, proposal);
                }
                Output::Vote(vote) => {
                    self.send(Message::Vote(vote.clone()));
                    self.receive(now, Message::Vote(vote));
                }
                Output::ScheduleTimeout(timeout) => {
                    let wait = if timeout.kind == TimeoutKind::Propose { 300 } else { 150 };
                    self.timers.push((now + wait, timeout));
                }
                Output::Decide(_, proposal) => {
                    self.decided = Some((now, proposal.round.as_i64(), proposal.value));
                    // Votes only name a ruling: a peer that computed another has never seen this one.
                    self.send(Message::Proposal(proposal));
                }
            }
        }
    }
}
