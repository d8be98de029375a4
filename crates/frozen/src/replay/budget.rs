//! Budgets: how long each seat could make a quorum wait, before it sat out.

use crate::signing::quorum;
use crate::{Frame, PerSeat, Seat, Seats, Version};

#[derive(Default)]
pub struct Budgets(PerSeat<Account>);

#[derive(Clone, Copy, Default)]
struct Account {
    /// The refreshes that each other seat has waited for this one, and not yet forgiven.
    owed: PerSeat<u16>,
    charged: u32,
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

    /// The refreshes that each seat has cost a quorum of the others, in all.
    pub fn charged(&self) -> [u32; 8] {
        self.0.0.map(|account| account.charged)
    }

    /// Takes whom each seat blamed in `frame`.
    pub fn step(&mut self, version: Version, frame: Frame, blame: &PerSeat<Seats>, members: Seats) {
        for account in &mut self.0.0 {
            for by in Seats::ALL.iter() {
                let owed = account.owed[by].saturating_sub((frame.0 % 150 == 0).into());
                account.owed[by] = if members.contains(by) { owed } else { 0 };
            }
        }
        for seat in members.iter().filter(|&seat| blame.0.iter().any(|it| it.contains(seat))) {
            let suffered = |mut owed: PerSeat<u16>| {
                owed.0.sort_unstable();
                u32::from(owed.0[8 - quorum(members.len())])
            };
            let account = &mut self.0[seat];
            let before = suffered(account.owed);
            for by in members.without(seat).iter().filter(|&by| blame[by].contains(seat)) {
                account.owed[by] = account.owed[by].saturating_add(5);
            }
            account.charged += suffered(account.owed) - before;
            self.judge(version, seat, frame, members);
        }
    }

    fn judge(&mut self, version: Version, seat: Seat, frame: Frame, members: Seats) {
        let usual = PerSeat::from_fn(|by| self.usual_wait(by, members));
        let suffering = Seats::ALL.filter(|by| i32::from(self.0[seat].owed[by]) - usual[by] > 30);
        let serving = self.sits_out(seat, frame);
        if !serving && suffering.len() < quorum(members.len()) {
            return;
        }
        let account = &mut self.0[seat];
        for by in members.iter() {
            account.owed[by] = i32::from(account.owed[by]).min(usual[by] + 25) as u16;
        }
        if !serving {
            let penalties = if version == Version::V3 { [90, 960, 3840] } else { [90, 240, 240] };
            account.sits_out_until = Some(frame + penalties[account.offences.min(2)]);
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
