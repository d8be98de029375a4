//! A case: who takes part in one ruling, and everything that may happen to them.

use itertools::Itertools;
use skidline_sync::wire::{Cuts, Height, Round, Ruling};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::Claim;
use super::code::{Answer, Court, Patience, Seal};

#[derive(Clone, Debug)]
pub struct Case {
    /// Zero is the start. It also sets the order of leaders.
    pub height: Height,
    pub members: Seats,
    pub active: Seats,
    pub quorum: usize,
    /// Casts any ballot, and another to each peer.
    pub liars: Seats,
    /// Whether the liar also signs stances that prove it a cheat.
    pub double_signs: bool,
    /// Say nothing: they crashed, or are new lives not yet admitted. Others may fall silent too.
    pub silent: Seats,
    /// May forget all that they said, once, and vote again.
    pub restarts: Seats,
    pub rounds: Round,
    /// Peers hold the suspects' inputs up to some frame from 0 to this one.
    pub last_frame: Frame,
    /// The sets of seats that a peer may lose.
    pub suspects: Vec<Seats>,
    /// What a peer's own observations may call for.
    pub motions: Vec<Ruling>,
    /// The longest that anyone waits before the calm.
    pub patience: Patience,
    /// Whether peers resume as soon as a suspension is foregone.
    pub shortcuts: bool,
    pub claims: Vec<Claim>,
}

impl Case {
    /// The honest peers that speak.
    pub(super) fn speakers(&self) -> Seats {
        self.members - self.liars - self.silent
    }

    pub(super) fn court(&self, me: Seat) -> Court<()> {
        Court::new(me, self.height, self.members, self.active, self.quorum)
    }

    pub(super) fn suspected(&self) -> Seats {
        self.suspects.iter().fold(Seats::NONE, |all, &some| all | some)
    }

    /// Every way to hold the suspects' streams up to `last`. The other streams are held in full.
    pub(super) fn holdings(&self, last: Frame) -> Vec<PerSeat<Frame>> {
        let suspected = self.suspected();
        let each = suspected.iter().map(|_| 0..=last.0).multi_cartesian_product();
        each.map(|frames| {
            let mut held = PerSeat::from_fn(|_| self.last_frame);
            suspected.iter().zip(frames).for_each(|(seat, frame)| held[seat] = Frame(frame));
            held
        })
        .collect()
    }

    /// Every ruling that a liar might usefully propose.
    pub(super) fn rulings(&self) -> Vec<Ruling> {
        let suspensions = self.possible_seals(self.last_frame).map(|Seal { lost, holds }| {
            let cuts = Cuts::from_fn(|seat| lost.contains(seat).then_some(holds[seat]));
            Ruling::Suspend { cuts }
        });
        suspensions.unique().chain(self.motions.clone()).chain([Ruling::Release]).collect()
    }

    /// The sets of stances that the liar may sign. Unless it double-signs, the library's own test of
    /// contradiction limits them. Some claim a frame that nobody can have.
    pub(super) fn lies(&self) -> Vec<Vec<Answer>> {
        if self.liars.is_empty() || self.suspects.is_empty() {
            return vec![Vec::new()];
        }
        let seals = || self.possible_seals(self.last_frame + 1);
        let first = seals().map(Answer::Seal).chain([Answer::Refusal]);
        let late = seals().map(Answer::LateSeal).collect_vec();
        if self.double_signs {
            return vec![first.chain(late).collect()];
        }
        let pair = |(first, late): (Answer, Answer)| match first.contradicts(&late) {
            true => vec![first],
            false => vec![first, late],
        };
        first.cartesian_product(late).map(pair).unique().collect()
    }

    fn possible_seals(&self, last: Frame) -> impl Iterator<Item = Seal> {
        let each = self.suspects.iter().cartesian_product(self.holdings(last));
        each.map(|(&lost, holds)| Seal { lost, holds })
    }
}
