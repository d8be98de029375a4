//! Each rule on its own, at its boundaries. Whole races are in `tests/` and in the lab.

mod agreement;
mod checkpoints;
mod court;
mod hearing;
mod inputs;
mod lateness;
mod link;
mod log;
mod packet;
mod rejoin;
mod result;
mod signing;
pub mod timeline;

use std::time::Duration;

use crate::wire::*;
use crate::{Bytes, Frame, Hash, Life, PerSeat, Roster, Seat, Seats, SecretKey, Time, Why};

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
    Roster::new(name, &PerSeat::from_fn(|seat| key(seat).public()).0).unwrap()
}

/// Every stream at `frame`, but those of `behind` at `theirs`.
pub fn held_but(frame: i32, behind: &str, theirs: i32) -> PerSeat<Frame> {
    PerSeat::from_fn(|seat| Frame(if seats(behind).contains(seat) { theirs } else { frame }))
}

pub fn cuts(lost: &str, frame: i32) -> Cuts {
    PerSeat::from_fn(|seat| seats(lost).contains(seat).then_some(Frame(frame)))
}

pub fn start(present: &str, setup: Hash) -> Ruling {
    let lives = PerSeat::from_fn(|seat| seats(present).contains(seat).then(|| life(seat)));
    Ruling::Start { lives, setup }
}

pub fn suspend(lost: &str, frame: i32) -> Ruling {
    Ruling::Suspend { cuts: cuts(lost, frame) }
}

pub fn readmit(index: usize, frame: i32) -> Ruling {
    Ruling::Readmit { seat: seat(index), life: life(seat(index)), frame: Frame(frame) }
}

pub fn remove(index: usize, frame: i32) -> Ruling {
    Ruling::Remove { seat: seat(index), frame: Frame(frame), why: Why::Left }
}

/// A seal on `lost`, whose streams end at `frame` while the others reach 100.
pub fn seal(lost: &str, frame: i32) -> Seal {
    Seal { lost: seats(lost), holds: held_but(100, lost, frame) }
}

/// Eight seats with all their keys, and the log that they have agreed on.
pub struct Field {
    pub notary: Notary,
    pub log: Log,
}

impl Field {
    pub fn lobby() -> Field {
        Field { notary: Notary::new(roster("field"), None), log: Log::new(Seats::ALL) }
    }

    /// Everyone started, and then there were these rulings.
    pub fn after(rulings: &[Ruling]) -> Field {
        let mut field = Field::lobby();
        field.rule(start("01234567", Hash::default()));
        rulings.iter().for_each(|ruling| _ = field.rule(ruling.clone()));
        field
    }

    pub fn sign<T: Signable>(&self, by: usize, body: T) -> Signed<T> {
        self.notary.sign(&key(seat(by)), seat(by), body)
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
        self.log.push(entry.clone(), &mut self.notary);
        entry
    }

    /// A run of the first term up to `last`, from values and their lengths, newest first.
    pub fn claim(&self, by: usize, last: i32, spans: &[(u64, u8)]) -> Claim {
        let spans = spans.iter().map(|&(value, frames)| Span { value, frames }).collect();
        let anchor = chain(by, last).anchor();
        let run = Run { term: 0, news: 0, last: Frame(last), spans, anchor };
        Claim { run: self.sign(by, run), same: None }
    }

    /// `claim`, with its run changed and signed again.
    pub fn reworded(&self, claim: &Claim, change: impl FnOnce(&mut Run)) -> Claim {
        let mut run = claim.run.body.clone();
        change(&mut run);
        Claim { run: self.sign(claim.seat().index(), run), same: claim.same }
    }

    pub fn equivocation(&self, by: usize) -> Proof {
        Proof::Inputs(self.claim(by, 5, &[(1, 1)]), self.claim(by, 5, &[(2, 1)]))
    }

    pub fn checkpoint_vote(&self, by: usize, checkpoint: Checkpoint) -> Signed<CheckpointVote> {
        self.sign(by, CheckpointVote { checkpoint, height: self.log.height() })
    }

    pub fn certificate(&self, signers: &str, body: Checkpoint) -> CheckpointCertificate {
        let votes = seats(signers).iter().map(|seat| self.checkpoint_vote(seat.index(), body));
        let signatures = votes.map(|vote| (vote.seat, (vote.body.height, vote.signature)));
        Certificate { body, signatures: signatures.collect() }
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
    let (state, inputs) = (Bytes([state; _]), Bytes::default());
    Checkpoint { frame: Frame(frame), state, inputs, outline: None }
}
