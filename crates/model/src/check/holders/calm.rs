//! The calm: the liars fall silent, the living hear one another, and every timer runs out.

use itertools::Itertools;
use skidline_sync::wire::{Ruling, minority, quorum};
use skidline_sync::{Frame, Seat, Seats};

use super::code::{Progress, count};
use super::process::Process;
use super::signed::{FARTHEST_VERDICT, Group, Held, PerStream};
use super::strike::Voter;
use super::world::World;
use crate::check::Claim;
use crate::check::log::OVERDUE;

/// Rounds after which a calm that still has something to do is going round in circles.
const MOST_ROUNDS: usize = 80;

const ALL: Group = Group([Seats::ALL; 2]);

impl World {
    /// Runs on until every game has a frame beyond all that was signed before, or nothing more can happen.
    pub fn calm(&mut self) {
        self.run.tell(|| "the calm".into());
        let signed = self.public.streams.0.iter().flatten().map(|it| it.signed());
        let mut due = signed.max().expect("there are seats");
        (self.public.limit, self.public.obliging) = (due + 1, Seats::NONE);
        for _ in 0..MOST_ROUNDS {
            self.spread();
            if self.is_over() || self.voters().all(|it| it.released >= self.public.limit) {
                return;
            }
            due = (due + 1).min(self.public.limit + FARTHEST_VERDICT);
            if !self.sign_up_to(due) && !self.record() && !self.resume() && !self.deliberate() {
                break;
            }
        }
        let is_owed = self.has_good_quorum() && !self.may_lack_promised_verdicts();
        self.run.require(Claim::NoDeadlock, !is_owed);
    }

    /// Everyone gets the log, the namings, and all cells and reports that the living have.
    fn spread(&mut self) {
        self.learn(ALL);
        let (living, seats) = (self.among(ALL), Seats::first(self.public.design.seats));
        let mut held = PerStream::<Held>::default();
        for (&index, seat, term) in itertools::iproduct!(&living, seats, 0..2) {
            held[seat][usize::from(term)].0 |= self.processes[index].held((seat, term)).0;
        }
        // A new process finds out from these what it has to ask for.
        if living.iter().any(|&it| !self.processes[it].heir.is_past) {
            self.exchange(ALL, ALL, false);
        }
        for &index in &living {
            let can_be_had =
                |(seat, term): (Seat, u8), frame| held[seat][usize::from(term)].has(frame);
            self.processes[index].decide(&self.public);
            while self.processes[index].fetch(&self.public, (seats, i32::MAX / 2), can_be_had) {
                self.processes[index].decide(&self.public);
            }
        }
        self.name(Seats::NONE, ALL);
        // A new process takes one round to come past its last life, one to free another, and one more for that to be heard.
        for _ in 0..if living.iter().all(|&it| self.processes[it].heir.is_past) { 1 } else { 3 } {
            self.exchange(ALL, ALL, false);
            living.iter().for_each(|&index| self.attend(index));
        }
    }

    /// Says whether anyone signed.
    fn sign_up_to(&mut self, due: Frame) -> bool {
        let cells =
            |it: &World| it.public.streams.0.iter().flatten().map(|it| it.cells.len()).sum();
        let before: usize = cells(self);
        self.among(ALL).into_iter().for_each(|index| self.sign(index, due));
        cells(self) > before
    }

    fn voters(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(|it| it.is_alive && self.is_voter(it))
    }

    /// Whether the race is owed an end. A new process that can't hear a quorum doesn't count, unless all are there.
    ///
    /// Nor is it if every honest voter of some ruling has gone since. A quorum that had not restarted would have one.
    fn has_good_quorum(&self) -> bool {
        let members = self.public.log().lineup.members();
        let living: Seats = self.voters().map(|it| it.seat).collect();
        let free: Seats = self.voters().filter(|it| it.heir.is_past).map(|it| it.seat).collect();
        let good = if living == members { living } else { free };
        let rolls = self.voters().map(|it| it.present(&self.public).members());
        let is_alive = |id| self.processes.iter().any(|it| it.is_alive && it.id() == id);
        rolls.chain([members]).all(|it| (good & it).len() >= quorum(it.len()))
            && self.vouchers.iter().all(|voters| voters.iter().copied().any(is_alive))
    }

    /// Whether liars, with the lives that have ended, are over a minority. Their promises may then all stay unsigned.
    /// Those liars were needed for a quorum, and so could have denied the result in any case.
    fn may_lack_promised_verdicts(&self) -> bool {
        let (design, liars) = (self.public.design, self.opening.liars);
        let ended: Seats =
            self.processes.iter().filter(|it| !it.is_alive).map(|it| it.seat).collect();
        design.takes_promises && !liars.is_empty() && (liars | ended).len() > minority(design.seats)
    }

    /// Strikes, or else names the seats that a quorum complains of. Says whether it came to either.
    fn deliberate(&mut self) -> bool {
        for liar in self.opening.liars.filter(|it| self.halts.iter().all(|halt| halt.0 != it)) {
            let halt = self.false_halt().filter(|_| !self.named.is_empty());
            self.halts.extend(halt.map(|it| (liar, it)));
        }
        let (public, named, quorum) = (&self.public, self.named, self.public.log().lineup.quorum());
        let halts = self.halts.clone();
        let voter = |it| Some(Voter::new((public, it), named, (it.halt?, &halts)));
        let voters = self.voters().filter_map(voter).collect_vec();
        let carried = voters.iter().find_map(|by| {
            let Ruling::Strike(strike) = by.halts.strike(by)? else { return None };
            let votes = voters.iter().filter(|it| it.halts.allow(*it, &strike)).count();
            let next = by.prospects(strike.halted()).nth(strike.kept.into())?;
            (votes >= quorum).then_some((strike, next.active()))
        });
        if let Some((strike, active)) = carried {
            self.strike(strike, active);
            return true;
        }
        let complaints = match named.is_empty() {
            true => self.voters().map(|it| self.lost(it)).collect_vec(),
            false => {
                voters.iter().map(|it| it.halts.missing(it, Seats::NONE, OVERDUE)).collect_vec()
            }
        };
        self.run.tell(|| format!("halts {halts:?}, and complaints of {complaints:?}"));
        let is_named = |seat| complaints.iter().filter(|it| it.contains(seat)).count() >= quorum;
        self.named = named | Seats::ALL.filter(is_named);
        self.named != named
    }

    /// Every silent seat, if the next frame of `process` waits for one.
    fn lost(&self, process: &Process) -> Seats {
        let (roll, public) = (process.present(&self.public), &self.public);
        let is_signing = |seat| {
            self.voters().any(|it| Some(it.id()) == roll.term(seat).map(|term| (seat, term)))
        };
        let silent = roll.active().filter(|seat| !is_signing(seat));
        let waits = count(&roll, &process.bench(public, None))
            .is_err_and(|it| !(it.streams & silent).is_empty());
        let is_stuck = roll.frame() < public.limit && !roll.stands_still() && waits;
        if is_stuck { silent } else { Seats::NONE }
    }
}
