//! The cases that are checked. In each, seat 0 lies and the last seat is the one in question.

use skidline_sync::wire::{Round, Ruling, quorum, start_quorum};
use skidline_sync::{Bytes, Frame, Outcome, PerSeat, Seat, Seats, Why};

use super::code::Patience;
use super::{Case, Claim};

fn seat(index: usize) -> Seat {
    Seat::new(index).expect("a case has at most eight seats")
}

impl Case {
    /// Peers see grounds for either of two rulings. The liar leads round 1.
    pub fn rivals(seats: usize) -> Case {
        let void = |index| Ruling::End(Outcome::Void { cheater: seat(index) });
        Case {
            height: seats as u32,
            members: Seats::first(seats),
            active: Seats::first(seats),
            quorum: quorum(seats),
            liars: seat(0).into(),
            double_signs: false,
            silent: Seats::NONE,
            restarts: Seats::NONE,
            rounds: 2,
            last_frame: Frame(0),
            suspects: Vec::new(),
            motions: vec![void(0), void(1)],
            patience: Patience::Waiting,
            shortcuts: false,
            claims: vec![Claim::OneRuling, Claim::NoDeadlock, Claim::Decides, Claim::ChangesLock],
        }
    }

    /// The last seat restarts in the lobby, so there are two lives to admit and it may vote twice.
    pub fn start(seats: usize) -> Case {
        let start = |nonce: u8| {
            let life = |at: Seat| Bytes::of(&[if at == seat(seats - 1) { nonce } else { 0 }]);
            let lives = PerSeat::from_fn(|at| (at.index() < seats).then(|| life(at)));
            Ruling::Start { lives, setup: Bytes::of(&[]) }
        };
        Case {
            height: 0,
            active: Seats::NONE,
            quorum: start_quorum(seats),
            restarts: seat(seats - 1).into(),
            motions: vec![start(0), start(1)],
            patience: Patience::WaitedOut,
            claims: vec![
                Claim::OneRuling,
                Claim::StartsFirst,
                Claim::NoDeadlock,
                Claim::Decides,
                Claim::VotesTwice,
            ],
            ..Case::rivals(seats)
        }
    }

    /// The last seat is late, though it may still speak. The liar signs any stance for any peer.
    pub fn seals(seats: usize) -> Case {
        Case {
            double_signs: true,
            rounds: 1,
            last_frame: Frame(1),
            suspects: vec![seat(seats - 1).into()],
            motions: Vec::new(),
            patience: Patience::Exhausted,
            claims: vec![
                Claim::OneRuling,
                Claim::SealsAreCovered,
                Claim::NoCheckpointPastCut,
                Claim::NoDeadlock,
                Claim::Suspends,
                Claim::Releases,
            ],
            ..Case::rivals(seats)
        }
    }

    /// As [`Case::seals`], but without the two things that are allowed to undo the shortcut.
    pub fn shortcut(seats: usize) -> Case {
        let mut case = Case::seals(seats);
        case.claims.extend([Claim::ForegoneHolds, Claim::ForegoneComesTrue]);
        Case { shortcuts: true, double_signs: false, patience: Patience::WaitedOut, ..case }
    }

    /// As [`Case::shortcut`], but messages may be held up until voters' patience is exhausted.
    pub fn blackout(seats: usize) -> Case {
        let mut case = Case::shortcut(seats);
        case.claims.retain(|&claim| claim != Claim::ForegoneHolds);
        case.claims.push(Claim::NoQuorumUndone);
        Case { patience: Patience::Exhausted, ..case }
    }

    /// The last seat is suspended and asks to come back, while another may be removed.
    pub fn readmission(seats: usize) -> Case {
        let (back, frame) = (seat(seats - 1), Frame(1));
        Case {
            active: Seats::first(seats - 1),
            last_frame: frame,
            motions: vec![
                Ruling::Readmit { seat: back, life: Bytes::of(&[]), frame },
                Ruling::Remove { seat: seat(1), frame, why: Why::Divergent },
            ],
            patience: Patience::WaitedOut,
            claims: vec![
                Claim::OneRuling,
                Claim::NoQuorumUnaware,
                Claim::NoDeadlock,
                Claim::Readmits,
                Claim::Releases,
            ],
            ..Case::rivals(seats)
        }
    }

    /// Seals on either or both of two seats, a readmission and a void, all at once.
    pub fn everything(seats: usize) -> Case {
        let (mut case, back) = (Case::shortcut(seats), Case::readmission(seats));
        let [one, other] = [2, 3].map(|from_end| Seats::from(seat(seats - from_end)));
        case.claims.extend([Claim::NoQuorumUnaware, Claim::Readmits]);
        case.motions = [back.motions, Case::rivals(seats).motions].concat();
        Case { active: back.active, suspects: vec![one, other, one | other], ..case }
    }

    pub fn with_rounds(self, rounds: Round) -> Case {
        Case { rounds, ..self }
    }

    /// The last seat says nothing at all.
    pub fn with_last_silent(self) -> Case {
        Case { silent: seat(self.members.len() - 1).into(), ..self }
    }

    pub fn with_quorum_lowered(self) -> Case {
        Case { quorum: self.quorum - 1, ..self }
    }

    /// Checks this claim alone.
    pub fn only(self, claim: Claim) -> Case {
        Case { claims: vec![claim], ..self }
    }
}
