//! The budgets of version 3: how long each seat could make a quorum wait, before it sat out.

use crate::protocol::v3::quorum;
use crate::{Frame, PerSeat, Seat, Seats};

#[derive(Default)]
pub struct Budgets(PerSeat<Account>);

#[derive(Clone, Copy, Default)]
struct Account {
    /// The refreshes that each other seat has waited for this one, and not yet forgiven.
    owed: PerSeat<u16>,
    offences: usize,
    sits_out_until: Option<Frame>,
}

impl Budgets {
    pub fn sits_out(&self, seat: Seat, frame: Frame) -> bool {
        Some(frame) < self.0[seat].sits_out_until
    }

    pub fn pardon(&mut self, seat: Seat) {
        self.0[seat].sits_out_until = None;
    }

    /// Takes whom each seat blamed in `frame`.
    pub fn step(&mut self, frame: Frame, blame: &PerSeat<Seats>, members: Seats) {
        for account in &mut self.0.0 {
            for by in Seats::ALL {
                let owed = account.owed[by].saturating_sub((frame.0 % 150 == 0).into());
                account.owed[by] = if members.contains(by) { owed } else { 0 };
            }
        }
        for seat in members.filter(|seat| blame.0.iter().any(|it| it.contains(seat))) {
            for by in members.without(seat).filter(|by| blame[by].contains(seat)) {
                self.0[seat].owed[by] = self.0[seat].owed[by].saturating_add(5);
            }
            self.judge(seat, frame, members);
        }
    }

    fn judge(&mut self, seat: Seat, frame: Frame, members: Seats) {
        let usual = PerSeat::from_fn(|by| self.usual_wait(by, members));
        let suffering = Seats::ALL.filter(|by| i32::from(self.0[seat].owed[by]) - usual[by] > 30);
        let serving = self.sits_out(seat, frame);
        if !serving && suffering.len() < quorum(members.len()) {
            return;
        }
        let account = &mut self.0[seat];
        for by in members {
            account.owed[by] = i32::from(account.owed[by]).min(usual[by] + 25) as u16;
        }
        if !serving {
            account.sits_out_until = Some(frame + [90, 960, 3840][account.offences.min(2)]);
            account.offences += 1;
        }
    }

    /// Twice what `by` waits for the middle seat.
    fn usual_wait(&self, by: Seat, members: Seats) -> i32 {
        let mut owed = Vec::from_iter(members.without(by).iter().map(|it| self.0[it].owed[by]));
        owed.sort_unstable();
        owed.get(owed.len().saturating_sub(1) / 2).map_or(0, |&middle| 2 * i32::from(middle))
    }
}
