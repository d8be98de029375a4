//! When leavers may go, in every company: any number of them, of seats with no vote, and of seats that have crashed.
//!
//! The library's roll is stepped through their leaves, and its `Company` says what each leaver does. A leaver knows
//! the roll, and so the other leaves, only as they were some frames ago. The log is taken to record each removal at once.

use itertools::iproduct;
use skidline_sync::wire::{Amendment, Cell, Company, MOST_DROPS, Mark, Stance, quorum};
use skidline_sync::{PROTOCOL_VERSION, PerSeat, Seat, Seats};

use super::code::{Roll, Rules, keeps};
use super::{Claim, Findings, Sight};

const RULES: Rules = Rules { interval: 600, window: 20, protocol: PROTOCOL_VERSION };
/// How many frames old a leaver's knowledge is.
const BEHIND: usize = 16;

#[derive(Debug)]
struct Exodus {
    seats: Seats,
    leavers: Seats,
    /// Their games have hung, and their inputs go on.
    hung: Seats,
    /// They have restarted, and are heard but not admitted.
    waiting: Seats,
    crashed: Seats,
    /// The frames between one leave and the next.
    gap: usize,
    /// Whether a leaver goes as a member as soon as it may.
    is_hasty: bool,
}

/// Covers every race of up to `most` seats that has a quorum with its leavers.
pub fn leave(most: usize) -> Findings {
    let (mut findings, mut runs) = (Findings::default(), 0);
    let gaps = [0, 1, BEHIND, MOST_DROPS as usize + 1];
    for count in 2..=most {
        let spare = count - quorum(count);
        let faults =
            iproduct!(0..=spare, 0..=spare, 0..=spare).filter(|it| it.0 + it.1 + it.2 <= spare);
        for ((hung, waiting, crashed), leavers, gap, is_hasty) in
            iproduct!(faults, 1..count, gaps, [false, true])
        {
            if leavers + hung + waiting + crashed >= count {
                continue;
            }
            let mut rest = Seats::first(count).iter();
            let [leavers, hung, waiting, crashed] =
                [leavers, hung, waiting, crashed].map(|it| rest.by_ref().take(it).collect());
            let seats = Seats::first(count);
            let exodus = Exodus { seats, leavers, hung, waiting, crashed, gap, is_hasty };
            runs += 1;
            if let Err(claim) = exodus.run(&mut findings) {
                findings.broken.get_or_insert((claim, format!("{exodus:?}")));
            }
        }
    }
    Findings { extent: format!("{runs} runs"), ..findings }
}

impl Exodus {
    fn run(&self, findings: &mut Findings) -> Result<(), Claim> {
        let mut voters = self.seats - self.hung - self.waiting - self.crashed;
        let mut roll = Roll::new(self.seats, voters | self.hung);
        let (mut past, decisions) = (Vec::new(), &mut Vec::new());
        for frame in 0..self.leavers.len() * self.gap + 120 {
            let leavers = self.leavers.filter(|it| it.index() * self.gap <= frame);
            past.push(Company { members: roll.members(), leavers, voters });
            let known_to = |seat: Seat| {
                let old = past[frame.saturating_sub(BEHIND)];
                let others = old.leavers.filter(|_| keeps("leavers_count_on_leavers"));
                Company { leavers: others.with(seat), ..old }
            };
            // It stays for long enough to learn who left before it.
            let has_stayed = |seat: Seat| seat.index() * self.gap + BEHIND <= frame;
            let going = (leavers & voters & roll.members())
                .filter(|it| self.is_hasty && has_stayed(it) && known_to(it).outlasts_crashes());
            if !going.is_empty() {
                findings.seen.insert(Sight::Strike);
                roll.amend(Amendment::Strike(going), decisions);
            }
            voters = (voters - going) & roll.members();
            if voters.len() < roll.quorum() {
                return Err(Claim::LeavesKeepAQuorum);
            }
            let unheard = roll.members() - voters - self.hung - self.waiting;
            let is_miscounted =
                !(self.hung | self.waiting).is_empty() && keeps("roll_alone_counts");
            let cell = |seat| {
                let stance = match leavers.contains(seat) {
                    true if is_miscounted && !known_to(seat).outlasts_removals() => Stance::Needed,
                    true => Stance::Leaving,
                    false => Stance::Racing,
                };
                Cell { value: 0, mark: Mark { stance, unheard, ..Mark::default() } }
            };
            let cells = PerSeat::from_fn(|seat| roll.active().contains(seat).then(|| cell(seat)));
            roll.step(&cells, RULES, decisions);
        }
        if !(self.leavers - roll.members()).is_empty() {
            findings.seen.insert(Sight::Removal);
        }
        let can_spare =
            (voters - self.leavers).len() >= quorum((roll.members() - self.leavers).len());
        match can_spare && !(self.leavers & voters).is_empty() {
            true => Err(Claim::SpareLeaversGo),
            false => Ok(()),
        }
    }
}
