//! What becomes of one input, by each rule for drops.

use skidline_sync::wire::{Cell, FIRST_FRAME, Term};
use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats};

use super::code::{Roll, SeatState, keeps};
use super::process::Process;
use super::signed::Public;
use super::{Design, Drops};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is firm if it would still count had any one other juror signed the opposite.
    Counts {
        is_firm: bool,
    },
    Dropped,
    /// More cells of these seats could decide it.
    Open(Seats),
}

/// The frame from which an active seat has been so.
pub fn since(roll: &Roll, seat: Seat) -> Option<Frame> {
    match roll.state(seat) {
        SeatState::Active { since, .. } => Some(since),
        _ => None,
    }
}

fn is_on_a_poor_line(roll: &Roll, seat: Seat) -> bool {
    let is_recent = |it| it > FIRST_FRAME && roll.frame() - it < 16 * FRAMES_PER_SECOND;
    roll.is_in_arrears(seat)
        || roll.last_counted(seat).1.mark.extra_delay > 0
        || since(roll, seat).is_some_and(is_recent)
}

impl Design {
    /// Those who judge the next input of `seat`.
    pub(super) fn jury(&self, roll: &Roll, seat: Seat) -> Seats {
        let mut jury = roll.jurors().without(seat);
        let least = if keeps("jury_under_a_quorum") { roll.quorum() } else { 2 };
        for juror in jury.filter(|_| self.spares_poor_lines && jury.len() > least) {
            if jury.len() > least && is_on_a_poor_line(roll, juror) {
                jury.remove(juror);
            }
        }
        jury
    }

    /// How many of a jury of that size can have had an input that is dropped.
    fn outvoted(&self, roll: &Roll, jury: usize) -> usize {
        let beyond = jury.saturating_sub(roll.quorum());
        match self.drops {
            _ if !keeps("nobody_is_outvoted") => 0,
            Drops::EveryJuror => 0,
            Drops::AllButOne if !keeps("one_of_any_jury_is_outvoted") => 1,
            Drops::AllButOne => beyond.min(1),
            Drops::Quorum => beyond,
        }
    }
}

/// The cells that a process holds, and the juror whose unsigned verdicts are taken to be "had".
#[derive(Clone, Copy)]
pub struct Bench<'a> {
    pub public: &'a Public,
    pub holder: &'a Process,
    pub own: Option<(Seat, Term)>,
}

impl<'a> Bench<'a> {
    pub fn cell(self, roll: &Roll, seat: Seat, frame: Frame) -> Option<&'a Cell> {
        let id = (seat, roll.term(seat)?);
        self.public
            .stream(id)
            .cell(frame, self.holder.side)
            .filter(|_| self.holder.held(id).has(frame))
    }

    /// The signed verdict of `juror` on the next input of `seat`.
    pub fn had(self, roll: &Roll, juror: Seat, seat: Seat) -> Option<bool> {
        let frame = roll.frame() + 1;
        let mut at = frame;
        loop {
            let mark = &self.cell(roll, juror, at)?.mark;
            if mark.judges(at, seat) >= frame {
                return Some(!mark.lacked.contains(seat));
            }
            at = at + 1;
        }
    }

    pub fn fate(self, roll: &Roll, seat: Seat) -> Fate {
        let (design, frame) = (&self.public.design, roll.frame() + 1);
        let is_here = self.cell(roll, seat, frame).is_some();
        let strikes = &self.public.logs[self.holder.height].strikes;
        let is_kept = keeps("kept_by_verdicts") && strikes.iter().any(|it| it.keeps(frame));
        if is_kept || !roll.is_droppable(seat) {
            return if is_here { Fate::Counts { is_firm: true } } else { Fate::Open(seat.into()) };
        }
        let jury = design.jury(roll, seat);
        let outvoted = design.outvoted(roll, jury.len());
        let own = self.own.filter(|&(me, term)| is_here && roll.term(me) == Some(term));
        let own = own.map_or(Seats::NONE, |it| it.0.into());
        let judges = if keeps("judges_off_the_jury") { jury } else { jury | own.without(seat) };
        let (mut had, mut open) = (Seats::NONE, Seats::NONE);
        for juror in judges {
            match self.had(roll, juror, seat).or(own.contains(juror).then_some(true)) {
                Some(true) => had.insert(juror),
                Some(false) => {}
                None => open.insert(juror),
            }
        }
        let trusts = !keeps("own_verdict_decides") && !(had & own).is_empty();
        let sound = had.len() - usize::from(!(had - own).is_empty());
        match () {
            () if is_here && (had.len() > outvoted || trusts) => {
                let needed = if keeps("firm_as_if_nobody_were_outvoted") { outvoted } else { 0 };
                Fate::Counts { is_firm: sound > needed }
            }
            () if had.len() + open.len() <= outvoted => Fate::Dropped,
            () if is_here => Fate::Open(open),
            () => Fate::Open(open.with(seat)),
        }
    }

    /// The cells that count in the frame after `roll`, or else the streams that it waits for.
    pub fn count(self, roll: &Roll) -> Result<PerSeat<Option<Cell>>, Seats> {
        let mut cells = PerSeat::default();
        for seat in roll.active() {
            match self.fate(roll, seat) {
                Fate::Counts { .. } => {
                    cells[seat] = self.cell(roll, seat, roll.frame() + 1).copied()
                }
                Fate::Dropped => {}
                Fate::Open(streams) => return Err(streams),
            }
        }
        Ok(cells)
    }
}
