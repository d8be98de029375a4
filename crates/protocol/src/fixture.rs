//! What the tests of every module share: eight seats with their keys, and a game.

pub use std::time::Duration;

use crate::Game;
pub use crate::wire::*;
pub use crate::{
    Bytes, Change, Frame, Hash, Life, Outcome, PerSeat, Roster, Seat, Seats, SecretKey, Time,
    USUAL_SEATS, Why,
};

pub const MICROSECOND: Duration = Duration::from_micros(1);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn at(milliseconds: u64) -> Time {
    Time(0) + ms(milliseconds)
}

pub fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

/// A set of seats, one digit each.
pub fn seats(digits: &str) -> Seats {
    digits.chars().map(|digit| seat(digit.to_digit(10).unwrap() as usize)).collect()
}

pub fn key(seat: Seat) -> SecretKey {
    SecretKey::from_seed([seat.into(); 32])
}

pub fn life(seat: Seat) -> Life {
    Bytes([seat.into(); _])
}

pub fn roster(name: &str) -> Roster {
    roster_of(name, Seats::USUAL.len())
}

pub fn roster_of(name: &str, size: usize) -> Roster {
    let (keys, lives) = (PerSeat::from_fn(|seat| key(seat).public()), PerSeat::from_fn(life));
    Roster::new(name, &keys.0[..size], &lives.0[..size]).unwrap()
}

/// Every stream at `frame`, but those of `behind` at `theirs`.
pub fn held_but(frame: i32, behind: &str, theirs: i32) -> PerSeat<Frame> {
    PerSeat::from_fn(|seat| Frame(if seats(behind).contains(seat) { theirs } else { frame }))
}

pub fn start(present: &str, setup: Hash) -> Ruling {
    let lives = PerSeat::from_fn(|seat| seats(present).contains(seat).then(|| life(seat)));
    Ruling::Start { lives, setup, teams: Vec::new() }
}

/// Suspends `lost` after this frame.
pub fn strike(lost: &str, after: i32) -> Ruling {
    Ruling::Strike(Strike::bare(Frame(after), seats(lost)))
}

/// A ruling that changes nothing but the turn.
pub fn idle() -> Ruling {
    strike("", 0)
}

/// The record of a change that was decided in `frame`.
pub fn record(of: &str, change: Change, frame: i32, why: Why) -> Ruling {
    let decision = |seat| Decision::new(seat, change, Frame(frame + 1), why);
    Ruling::Record {
        frame: Frame(frame),
        decisions: seats(of).iter().map(decision).collect(),
        finishers: Vec::new(),
    }
}

pub fn suspend(lost: &str, frame: i32) -> Ruling {
    record(lost, Change::Suspend, frame, Why::Late)
}

/// The record of a strike.
pub fn struck(lost: &str, after: i32) -> Ruling {
    let decision = |seat| Decision::new(seat, Change::Suspend, Frame(after + 1), Why::Late);
    Ruling::Record {
        frame: Frame(after + 1),
        decisions: seats(lost).iter().map(decision).collect(),
        finishers: Vec::new(),
    }
}

pub fn void(cheater: usize) -> Ruling {
    Ruling::End(Outcome::Void { cheater: seat(cheater) }, Tally::default())
}

pub fn remove(index: usize, frame: i32) -> Ruling {
    record(&index.to_string(), Change::Remove, frame - 1, Why::Left)
}

/// The mark of a [`Field::claim`]. It judges seat 0's input of its own frame, so that seat waits for no later one.
pub fn prompt() -> Mark {
    let mut mark = Mark::default();
    mark.deadlines.set(seat(0), 0);
    mark
}

/// Eight seats with all their keys, and the log that they have agreed on.
pub struct Field {
    pub context: SigningContext,
    pub log: Log,
}

impl Field {
    pub fn lobby() -> Field {
        Field::of(roster("field"))
    }

    pub fn of(roster: Roster) -> Field {
        Field { log: Log::new(&roster), context: SigningContext::new(roster) }
    }

    /// Everyone started, and then there were these rulings.
    pub fn after(rulings: &[Ruling]) -> Field {
        let mut field = Field::lobby();
        field.rule(start("01234567", Hash::default()));
        rulings.iter().for_each(|ruling| _ = field.rule(ruling.clone()));
        field
    }

    pub fn sign<T: Signable>(&self, by: usize, body: T) -> Signed<T> {
        self.context.sign(&key(seat(by)), seat(by), body)
    }

    pub fn certify<T: Signable + Clone>(&self, signers: Seats, body: T) -> Certificate<T> {
        let sign = |seat: Seat| (seat, self.sign(seat.index(), body.clone()).signature);
        Certificate { signatures: signers.iter().map(sign).collect(), body }
    }

    pub fn vote(&self, ballot: Ballot<Ruling>) -> Vote {
        Vote { height: self.log.height(), round: 0, ballot }
    }

    pub fn entry(&self, signers: &str, ruling: Ruling) -> Entry {
        self.certify(seats(signers), self.vote(Ballot::Precommit(ruling)))
    }

    pub fn rule(&mut self, ruling: Ruling) -> Entry {
        let members = self.log.lineup().members();
        let entry = self.certify(members, self.vote(Ballot::Precommit(ruling)));
        self.log.push(entry.clone(), &mut self.context);
        entry
    }

    /// A run of the first term up to `last`, from values and their lengths, newest first.
    pub fn claim(&self, by: usize, last: i32, spans: &[(u64, u8)]) -> Claim {
        let marks = vec![Span { value: prompt(), frames: spans.iter().map(|span| span.1).sum() }];
        let spans = spans.iter().map(|&(value, frames)| Span { value, frames }).collect();
        let anchor = chain(by, last).anchor();
        let run = Run { term: 0, last: Frame(last), spans, marks, anchor };
        Claim { run: self.sign(by, run), same: None }
    }

    /// `claim`, with its run changed and signed again.
    pub fn reworded(&self, claim: &Claim, change: impl FnOnce(&mut Run)) -> Claim {
        let mut run = claim.run.body.clone();
        change(&mut run);
        Claim { run: self.sign(claim.seat().index(), run), same: claim.same }
    }

    /// The admission of `life` to the next term of its seat.
    pub fn admission(&self, by: usize, life: Life, setup: Hash) -> Ruling {
        let term = self.log.lineup().next_term(seat(by)).unwrap();
        Ruling::Admit(self.sign(by, JoinRequest { life, term, setup }))
    }

    pub fn equivocation(&self, by: usize) -> Proof {
        Proof::Inputs(self.claim(by, 5, &[(1, 1)]), self.claim(by, 5, &[(2, 1)]))
    }

    pub fn checkpoint_vote(&self, by: usize, checkpoint: Checkpoint) -> Signed<CheckpointVote> {
        self.sign(by, CheckpointVote { checkpoint, height: self.log.height(), fair: true })
    }

    pub fn certificate(&self, signers: &str, body: Checkpoint) -> CheckpointCertificate {
        let votes = seats(signers).iter().map(|seat| self.checkpoint_vote(seat.index(), body));
        CheckpointCertificate::of(body, votes)
    }
}

/// The chain of a [`Field::claim`].
pub fn chain(by: usize, anchored: i32) -> Chain {
    Chain::new(seat(by), Frame(anchored), Bytes([9; _]))
}

pub fn forged<T>(mut signed: Signed<T>) -> Signed<T> {
    signed.signature.0[40] ^= 1;
    signed
}

pub fn checkpoint(frame: i32, state: u8) -> Checkpoint {
    let (inputs, outline, standings, charged) = Default::default();
    Checkpoint {
        frame: Frame(frame),
        state: Bytes([state; _]),
        inputs,
        outline,
        standings,
        charged,
    }
}

/// Numbers that look random, and are the same in every run.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, count: i32) -> i32 {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as i32 % count
    }
}

/// A game whose state is the list of seat 0's inputs so far.
pub struct Diary {
    pub frames: usize,
    /// When every seat crossed the line, if that is to matter.
    pub crossed: Option<Frame>,
    /// A frame that goes wrong the next time that it is simulated.
    pub glitch: Option<Frame>,
    pub events: Vec<crate::Event<u8>>,
}

impl Diary {
    pub fn of(frames: usize) -> Diary {
        Diary { frames, crossed: None, glitch: None, events: Vec::new() }
    }
}

impl Game for Diary {
    type State = Vec<u8>;
    type Input = u8;

    fn start(&mut self) -> Vec<u8> {
        Vec::new()
    }
    fn step(&mut self, state: &mut Vec<u8>, frame: Frame, inputs: &[Option<u8>]) {
        assert_eq!(frame.0 as usize, state.len());
        let is_glitch = self.glitch.take_if(|at| *at == frame).is_some();
        state.push(inputs[0].unwrap_or(0) ^ u8::from(is_glitch));
    }
    fn save(&self, state: &Vec<u8>, out: &mut Vec<u8>) {
        out.extend(state);
    }
    fn load(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        Some(bytes.to_vec())
    }
    fn ranking(&self, state: &Vec<u8>) -> Option<Vec<Seat>> {
        (state.len() >= self.frames).then(|| Seats::USUAL.iter().collect())
    }
    fn standings(&self, _: &Vec<u8>) -> Vec<Seat> {
        [3, 0, 1, 2, 4, 5, 6, 7].map(seat).into()
    }
    fn finished_at(&self, _: &Vec<u8>, _: Seat) -> Option<Frame> {
        self.crossed
    }
    fn notice(&mut self, event: crate::Event<u8>) {
        self.events.push(event);
    }
}
