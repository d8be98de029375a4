//! Verdicts: whether a late input counts, decided the same way everywhere with nobody stopping.
//!
//! Each juror says in its marks whether it had an input by its deadline. The input is dropped if
//! every juror lacked it, and otherwise counts. So a juror that has it can settle it at once.

use super::Roll;
use crate::protocol::mark::{Cell, Deadlines, Term, Terms};
use crate::{Frame, PerSeat, Seat, Seats};

/// What is known of one frame of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known<'a> {
    Held(&'a Cell),
    /// It has not come, or lies beyond this peer's seal.
    Missing,
    /// The log has cut the stream before it.
    Cut,
}

impl<'a> Known<'a> {
    pub fn held(self) -> Option<&'a Cell> {
        if let Known::Held(cell) = self { Some(cell) } else { None }
    }
}

/// The streams and the log, as far as someone has them.
pub trait Evidence {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Known<'_>;

    /// A frame after `frame`, which is held, before which the stream surely has no other cell and no gap.
    fn same_before(&self, _seat: Seat, _term: Term, frame: Frame) -> Frame {
        frame + 1
    }

    /// Who goes on after `frame`, if frames stood still there.
    fn resumed(&self, frame: Frame) -> Option<&Terms>;

    /// The stream that this peer signs. It will say that it had any input that it settles.
    fn own(&self) -> Option<(Seat, Term)>;

    /// Whether enough of `jurors` have let this peer know, unsigned, that its own input for `frame` came in time.
    fn is_acknowledged(&self, _jurors: Seats, _frame: Frame) -> bool {
        false
    }
}

/// What becomes of one input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate<'a> {
    Counts(&'a Cell),
    Dropped,
    /// It is here, but no juror is known to have had it. These have yet to say.
    Unconfirmed(&'a Cell, Seats),
    /// It is not here. These jurors have yet to say, and could still drop it.
    Awaited(Seats),
}

/// What becomes of the input of `seat`, which is active, in the frame after `roll`.
pub fn fate<'a>(roll: &Roll, seat: Seat, evidence: &'a impl Evidence) -> Fate<'a> {
    let frame = roll.frame() + 1;
    let cell = match roll.term(seat).map(|term| evidence.cell(seat, term, frame)) {
        Some(Known::Held(cell)) => Some(cell),
        Some(Known::Missing) => None,
        Some(Known::Cut) | None => return Fate::Dropped,
    };
    let counts = cell.map_or(Fate::Awaited(Seats::NONE), Fate::Counts);
    let jury = roll.jurors().without(seat);
    let own = evidence.own().filter(|&(me, term)| jury.contains(me) && roll.term(me) == Some(term));
    if let Some((me, _)) = own.filter(|_| cell.is_some())
        && had(roll, me, seat, evidence) != Some(false)
    {
        return counts;
    }
    if !roll.is_droppable(seat) {
        return counts;
    }
    let mut undecided = Seats::NONE;
    for juror in jury {
        match had(roll, juror, seat, evidence) {
            Some(true) => return counts,
            Some(false) => {}
            None => undecided.insert(juror),
        }
    }
    match cell {
        _ if undecided.is_empty() => Fate::Dropped,
        Some(cell) => Fate::Unconfirmed(cell, undecided),
        None => Fate::Awaited(undecided),
    }
}

/// The verdict of `juror` on the input of `seat`: that of its first mark that judges so far.
///
/// One beyond a cut reads as "had", because the juror may have settled the input on the strength of it.
fn had(roll: &Roll, juror: Seat, seat: Seat, evidence: &impl Evidence) -> Option<bool> {
    let (frame, term) = (roll.frame() + 1, roll.term(juror)?);
    let mut at = frame;
    while at <= frame + Deadlines::LONGEST {
        match evidence.cell(juror, term, at) {
            Known::Held(cell) if cell.mark.judges(at, seat) < frame => {
                let due = frame + cell.mark.deadlines.of(seat);
                at = due.min(evidence.same_before(juror, term, at));
            }
            Known::Held(cell) => return Some(!cell.mark.lacked.contains(seat)),
            Known::Missing => return None,
            Known::Cut => return Some(true),
        }
    }
    unreachable!("no deadline is longer than the longest")
}

/// What a frame is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Waiting {
    /// The seats whose inputs are undecided.
    pub inputs: Seats,
    /// The seats of which more cells could decide them.
    pub streams: Seats,
}

/// The cells that count in a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub cells: PerSeat<Option<Cell>>,
    /// This peer's own is among them on trust: it is firm, or goes by a juror's unsigned word.
    pub on_trust: bool,
}

/// Decides every input of the frame after `roll`.
pub fn count(roll: &Roll, evidence: &impl Evidence) -> Result<Count, Waiting> {
    let (mut count, mut waiting) = (Count::default(), Waiting::default());
    for seat in roll.active() {
        let trusts = |jurors: Seats| {
            evidence.own() == roll.term(seat).map(|term| (seat, term))
                && (roll.is_firm(seat) || evidence.is_acknowledged(jurors, roll.frame() + 1))
        };
        let streams = match fate(roll, seat, evidence) {
            Fate::Counts(cell) => {
                count.cells[seat] = Some(*cell);
                continue;
            }
            Fate::Unconfirmed(cell, jurors) if trusts(jurors) => {
                (count.cells[seat], count.on_trust) = (Some(*cell), true);
                continue;
            }
            Fate::Dropped => continue,
            Fate::Unconfirmed(_, jurors) => jurors,
            Fate::Awaited(jurors) => jurors.with(seat),
        };
        waiting = Waiting { inputs: waiting.inputs.with(seat), streams: waiting.streams | streams };
    }
    if waiting.inputs.is_empty() { Ok(count) } else { Err(waiting) }
}
