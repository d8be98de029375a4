//! Rules 3 to 6, which are the library's: halts that say what their signers hold, and strikes that keep frames.

use skidline_sync::wire::Strike;
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::bench::Bench;
use super::code::{Complaint, Halt, Halts, Progress, Prospect, holdings, keeps, prospects};
use super::process::{Process, RULES};
use super::signed::{BASE, INTERVAL, Public};
use crate::check::log::NAMED;

/// Whether `strike` has every input of `frame` count.
pub fn is_kept(strike: &Strike, frame: Frame) -> bool {
    strike.halted() < frame && frame <= strike.after
}

impl Process {
    pub fn halt_here(&self, public: &Public) -> Halt {
        let (roll, after) = (self.present(public), self.frame());
        let most = public.design.reach - i32::from(!keeps("halt_holds_too_little"));
        let most = if public.design.releases_on_holders { most as u8 } else { 0 };
        let holds = holdings(&roll, after, &self.bench(public, None)).0.map(|it| it.min(most));
        let term = if keeps("halt_names_no_life") { self.term } else { 0 };
        Halt { turn: 0, term, after, holds: PerSeat(holds) }
    }
}

/// A process that has halted, with the namings and halts that it goes by.
pub struct Voter<'a> {
    public: &'a Public,
    pub process: &'a Process,
    pub halts: Halts<()>,
    sure: Frame,
}

impl<'a> Voter<'a> {
    pub fn new(
        (public, process): (&'a Public, &'a Process),
        named: Seats,
        (own, all): (Halt, &[(Seat, Halt)]),
    ) -> Self {
        let mut halts = Halts::new(process.seat, INTERVAL);
        for seat in named {
            halts.handle_naming(&Complaint { turn: 0, checkpoint: BASE, seat }, NAMED);
        }
        for (by, halt) in all {
            if halts.is_new_halt(*by, halt) {
                halts.handle_halt(*by, *halt);
            }
        }
        halts.handle_halt(process.seat, own);
        Voter { public, process, halts, sure: process.sure(public) }
    }
}

impl Progress for Voter<'_> {
    fn sure(&self) -> Frame {
        self.sure
    }

    fn floor(&self) -> Option<Frame> {
        Some(self.public.log().floor())
    }

    fn prospects(&self, frame: Frame) -> impl Iterator<Item = Prospect> {
        let Voter { public, process, .. } = *self;
        let first = (frame <= self.sure).then(|| process.after(public, frame).into_owned());
        let sees_all = !keeps("vote_without_cells");
        prospects(first, RULES, Bench { sees_all, ..process.bench(public, None) })
    }
}
