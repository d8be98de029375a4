//! Budgets: how long each seat may make the others wait, before it sits out.
//!
//! Only what a quorum has suffered is charged, so liars and a few bad links can't bench a seat.

use serde::{Deserialize, Serialize};

use crate::protocol::ruling::quorum;
use crate::{Frame, PerSeat, Seat, Seats};

/// The refreshes that one change of a mark's blame stands for.
pub const BLAME: i32 = 5;
/// The refreshes that a seat may cost, and what it owes of those when it comes back from sitting out.
const BUDGET: i32 = 30;
const STILL_OWED: i32 = BUDGET - BLAME;
/// One refresh is forgiven in this many frames.
const FORGIVEN: i32 = 150;
/// The frames that a seat sits out the first time, and from then on. Blame takes a moment to come, and they must
/// still be over within two and five seconds of the trouble that earned them: a lag switch looks like an outage.
const PENALTIES: [i32; 2] = [90, 240];

const _: () =
    assert!(STILL_OWED + BLAME <= BUDGET, "one blame must not bench a seat that is just back");

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Budgets(PerSeat<Account>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Account {
    /// The refreshes that each other seat has waited for this one, and not yet forgiven.
    owed: PerSeat<u16>,
    charged: u32,
    offences: u8,
    sits_out_until: Option<Frame>,
}

impl Budgets {
    pub fn charged(&self) -> PerSeat<u32> {
        PerSeat(self.0.0.map(|account| account.charged))
    }

    pub fn owed(&self, seat: Seat, quorum: usize) -> i32 {
        suffered_by(quorum, self.0[seat].owed.0.map(i32::from))
    }

    pub fn sits_out(&self, seat: Seat, frame: Frame) -> bool {
        Some(frame) < self.0[seat].sits_out_until
    }

    pub fn pardon(&mut self, seat: Seat) {
        self.0[seat].sits_out_until = None;
    }

    /// Takes whom each seat blamed in `frame`.
    pub fn step(&mut self, frame: Frame, blame: &PerSeat<Seats>, members: Seats) {
        if frame.0 % FORGIVEN == 0 {
            let debts = self.0.0.iter_mut().flat_map(|account| &mut account.owed.0);
            debts.for_each(|owed| *owed = owed.saturating_sub(1));
        }
        for gone in Seats::ALL - members {
            self.0.0.iter_mut().for_each(|account| account.owed[gone] = 0);
        }
        let blamed = blame.0.into_iter().fold(Seats::NONE, |all, some| all | some);
        for seat in blamed & members {
            let accusers = members.without(seat).filter(|by| blame[by].contains(seat));
            self.charge(seat, accusers, quorum(members.len()));
            self.judge(seat, frame, members);
        }
    }

    fn charge(&mut self, seat: Seat, accusers: Seats, quorum: usize) {
        let account = &mut self.0[seat];
        let before = suffered_by(quorum, account.owed.0.map(i32::from));
        accusers
            .iter()
            .for_each(|by| account.owed[by] = account.owed[by].saturating_add(BLAME as u16));
        let after = suffered_by(quorum, account.owed.0.map(i32::from));
        account.charged += (after - before) as u32;
    }

    fn judge(&mut self, seat: Seat, frame: Frame, members: Seats) {
        let usual = PerSeat::from_fn(|by| self.usual_wait(by, members));
        let excess = PerSeat::from_fn(|by| i32::from(self.0[seat].owed[by]) - usual[by]);
        // Blame that is still on its way when a seat is benched belongs to the same offence.
        let serving = self.sits_out(seat, frame);
        if !serving && suffered_by(quorum(members.len()), excess.0) <= BUDGET {
            return;
        }
        let account = &mut self.0[seat];
        for by in members {
            account.owed[by] = i32::from(account.owed[by]).min(usual[by] + STILL_OWED) as u16;
        }
        if !serving {
            let frames = PENALTIES[usize::from(account.offences).min(PENALTIES.len() - 1)];
            account.sits_out_until = Some(frame + frames);
            account.offences = account.offences.saturating_add(1);
        }
    }

    /// Twice what `by` waits for the middle seat. That much is the fault of its own line, or of the
    /// whole network, and benching one seat would not help.
    fn usual_wait(&self, by: Seat, members: Seats) -> i32 {
        let mut owed: Vec<_> = members.without(by).iter().map(|it| self.0[it].owed[by]).collect();
        owed.sort_unstable();
        owed.get(owed.len().saturating_sub(1) / 2).map_or(0, |&middle| 2 * i32::from(middle))
    }
}

/// The most that `quorum` seats have each suffered.
fn suffered_by<const N: usize>(quorum: usize, mut waits: [i32; N]) -> i32 {
    waits.sort_unstable();
    waits[N - quorum]
}
