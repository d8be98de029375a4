//! Rules 3 to 6: halts that say what their signers hold, and strikes that keep frames.

use std::cmp::Reverse;

use skidline_sync::wire::Term;
use skidline_sync::{Frame, PerSeat, Seat, Seats, Time};

use super::code::{Complaint, Halts, Progress, Roll, keeps};
use super::fate::{Fate, since};
use super::process::{Process, step};
use super::signed::{BASE, INTERVAL, Public};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Halt {
    /// Of one seat's halts the least counts, which is one of its latest term.
    pub term: Reverse<Term>,
    pub after: Frame,
    /// How many cells beyond that its signer holds, of each seat that is active then.
    pub holds: [u8; skidline_sync::MAX_SEATS],
}

impl Halt {
    /// The one that allows the most.
    pub const LEAST: Halt = Halt { term: Reverse(0), after: BASE, holds: [0; _] };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strike {
    /// Verdicts decide up to here.
    pub halted: Frame,
    /// From there to here every input counts.
    pub after: Frame,
    /// The seat whose next cell no halt holds.
    pub short: Seat,
    pub out: Seats,
}

impl Strike {
    pub fn keeps(&self, frame: Frame) -> bool {
        self.halted < frame && frame <= self.after
    }
}

/// A frame that a strike may keep, or come before.
pub struct Prospect {
    /// The roll that it goes by, if every input before it has counted.
    pub roll: Roll,
    lacked: Seats,
    /// Nobody has released it on holders: it has a drop, or stands still.
    needs_words: bool,
}

impl Prospect {
    /// The seats that a strike before it may name as short.
    pub fn ends(&self, seats: Seats) -> Seats {
        if self.needs_words { seats } else { self.roll.active() }
    }

    /// Whether the signer of `halt` may have acknowledged this frame's cell of `seat`.
    fn is_held(&self, halt: &Halt, seat: Seat) -> bool {
        since(&self.roll, seat).is_some_and(|it| it <= halt.after)
            && halt.after + i32::from(halt.holds[seat.index()]) > self.roll.frame()
    }
}

/// A process that has halted, with the halts of the others that it goes by.
pub struct Voter<'a> {
    pub public: &'a Public,
    pub process: &'a Process,
    pub own: Halt,
    pub others: &'a [(Seat, Halt)],
    pub sure: Frame,
}

impl Process {
    /// Rule 3.
    pub fn halt_here(&self, public: &Public) -> Halt {
        let (roll, after) = (self.present(public), self.frame());
        let most = public.design.reach - i32::from(!keeps("halt_holds_too_little"));
        let holds = PerSeat::from_fn(|seat| {
            let is_stated = roll.active().contains(seat) && public.design.releases_on_holders;
            let held = if is_stated { self.follows(public, &roll, seat).1 } else { after };
            (held - after).clamp(0, most) as u8
        });
        let term = if keeps("halt_names_no_life") { self.term } else { 0 };
        Halt { term: Reverse(term), after, holds: holds.0 }
    }
}

impl Voter<'_> {
    /// The frames after `halted` if every input counted, up to the first of which it lacks a cell.
    pub fn prospects(&self, halted: Frame) -> impl Iterator<Item = Prospect> {
        let Voter { public, process, .. } = *self;
        let (bench, keeps_any) = (process.bench(public, None), public.design.releases_on_holders);
        let next = move |roll: &Roll| {
            let signed = |seat| public.stream((seat, roll.term(seat)?)).cell(roll.frame() + 1, 0);
            let cells = PerSeat::from_fn(|seat| match keeps("vote_without_cells") {
                true => bench.cell(roll, seat, roll.frame() + 1).copied(),
                false => signed(seat).copied(),
            });
            let is_whole = cells.present() == roll.active() && !roll.stands_still();
            (is_whole && keeps_any && keeps("nothing_kept")).then(|| step(roll, &cells))
        };
        let first = (halted <= self.sure).then(|| process.after(public, halted).into_owned());
        std::iter::successors(first, next).map(move |roll| {
            let is_dropped = |seat| bench.fate(&roll, seat) == Fate::Dropped;
            Prospect {
                lacked: roll
                    .active()
                    .filter(|it| bench.cell(&roll, it, roll.frame() + 1).is_none()),
                needs_words: roll.stands_still()
                    || keeps("keeps_past_drops") && roll.active().iter().any(is_dropped),
                roll,
            }
        })
    }

    fn halts(&self) -> impl Iterator<Item = (Seat, &Halt)> {
        let me = self.process.seat;
        let others = self.others.iter().filter(move |it| it.0 != me).map(|it| (it.0, &it.1));
        others.chain([(me, &self.own)])
    }

    /// The halts that don't hold the short cell, each with the frame that it is taken to be at.
    fn usable(&self, it: &Strike, next: &Prospect) -> impl Iterator<Item = (Seat, Frame)> {
        let is_usable = move |&(by, halt): &(Seat, &Halt)| {
            let is_heeded = match by == self.process.seat {
                true => keeps("acks_ignored"),
                false => keeps("acks_ignored") && keeps("others_acks_ignored"),
            };
            next.needs_words || !is_heeded || !next.is_held(halt, it.short)
        };
        let slack = if keeps("kept_before_halts") { 0 } else { it.after - it.halted };
        self.halts().filter(is_usable).map(move |(by, halt)| (by, halt.after - slack))
    }

    /// Those of the active seats and itself whose halts are missing, or in the way.
    pub fn unbound(&self, it: &Strike, next: &Prospect) -> Seats {
        let bound = self.usable(it, next).filter(|halt| halt.1 <= it.halted).map(|halt| halt.0);
        next.roll.active().with(self.process.seat) - bound.collect()
    }

    /// Rule 5, which is the library's rule at the halted frame, over the halts that don't hold the short cell.
    pub fn allows(&self, it: &Strike, next: &Prospect, named: Seats) -> bool {
        let mut halts = Halts::<()>::new(self.process.seat, INTERVAL);
        for seat in named {
            halts.handle_naming(&Complaint { turn: 0, checkpoint: BASE, seat }, Time::default());
        }
        for (by, after) in self.usable(it, next) {
            if halts.is_new_halt(by, after) {
                halts.handle_halt(by, after);
            }
        }
        next.ends(Seats::ALL).contains(it.short)
            && halts.allow(&Reached(self, next), it.halted, it.out)
    }

    /// Rule 6.
    pub fn proposal(&self, named: Seats) -> Option<(Strike, Prospect)> {
        let latest = self.halts().map(|it| it.1.after).filter(|&it| it <= self.sure).max()?;
        let (halted, me) = (latest.max(self.public.log().floor()), self.process.seat);
        let mut prospects = self.prospects(halted).peekable();
        while let Some(next) = prospects.next() {
            let is_last = next.needs_words || prospects.peek().is_none() && next.lacked.is_empty();
            let is_held =
                |seat| self.halts().any(|it| it.1.after <= halted && next.is_held(it.1, seat));
            let ends = next.ends(Seats::first(self.public.design.seats));
            let ends = ends.filter(|it| is_last || next.lacked.contains(it) || !is_held(it));
            let (after, out) = (next.roll.frame(), named & next.roll.active());
            let strikes = ends.iter().map(|short| Strike { halted, after, short, out });
            let in_the_way = |it: &Strike| (self.unbound(it, &next) - named.without(me)).len();
            if let Some(it) = strikes.min_by_key(in_the_way) {
                return Some((it, next));
            }
        }
        None
    }

    /// Whom it complains of, once every halt is overdue.
    pub fn missing(&self, named: Seats) -> Seats {
        let Some((it, mut next)) = self.proposal(named) else { return Seats::NONE };
        next.needs_words |= !keeps("no_complaint_of_acks");
        self.unbound(&it, &next).without(self.process.seat)
    }
}

struct Reached<'a>(&'a Voter<'a>, &'a Prospect);

impl Progress for Reached<'_> {
    fn sure(&self) -> Frame {
        self.0.sure
    }

    fn floor(&self) -> Option<Frame> {
        self.0.public.log().lineup.floor()
    }

    fn active_after(&self, _: Frame) -> Option<Seats> {
        Some(self.1.roll.active())
    }
}
