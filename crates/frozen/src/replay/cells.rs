//! The cells of any number of files, and which of them counted by their verdicts.

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use super::roll::{FIRST_FRAME, Roll};
use super::{Conditions, File, Inputs, Invalid};
use crate::log::Log;
use crate::run::{Cell, Claim, Term};
use crate::signing::encode;
use crate::{Frame, PerSeat, Seat};

/// The deadline that each four bits of a mark stand for. No verdict is further from its input than the last.
pub const DEADLINES: [i32; 16] = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 20, 0, 30];

type Place = ((Seat, Term), Frame);

pub struct Cells {
    /// `None` where a seat signed two cells.
    all: Rc<BTreeMap<Place, Option<Cell>>>,
    /// Where one side of a fork differs from those, which all sides share.
    side: BTreeMap<Place, Cell>,
}

enum Fate {
    Counts(Cell),
    Dropped,
    /// It is here, but no juror is known to have had it.
    Unconfirmed(Cell),
    Missing,
}

impl Cells {
    /// Checks every claim, needed or not.
    pub fn merge(files: &[File], log: &Log) -> Result<Cells, Invalid> {
        let (mut cells, mut seen, mut forged) = (BTreeMap::new(), HashSet::new(), None);
        for (file, lines) in files.iter().enumerate() {
            for claim in lines.claims.iter().filter(|claim| seen.insert(encode(claim))) {
                if !claim.verify(log) {
                    forged.get_or_insert((file, claim));
                    continue;
                }
                for (frame, cell) in claim.cells() {
                    let kept = cells.entry((claim.stream(), frame)).or_insert(Some(cell));
                    *kept = kept.filter(|kept| *kept == cell);
                }
            }
        }
        let cells = Cells { all: cells.into(), side: BTreeMap::new() };
        match forged {
            Some((file, claim)) => Err(cells.blame(file, claim)),
            None => Ok(cells),
        }
    }

    /// The earliest frame for which a seat signed two cells.
    pub fn fork(&self) -> Option<(Frame, Seat)> {
        // A stream's first run is padded with frames that nobody reads.
        let forked = self.all.iter().filter(|(it, cell)| cell.is_none() && it.1 >= FIRST_FRAME);
        forked.map(|(&((seat, _), frame), _)| (frame, seat)).min()
    }

    /// The cells with every fork settled as one of the `files` has it. A file of two processes may have both sides.
    pub fn sides(&self, files: &[File]) -> impl Iterator<Item = Cells> {
        let first = self.first_in_forks(files.iter().flat_map(|it| it.claims));
        let (mut all, mut seen) = (self.all.clone(), HashSet::new());
        Rc::make_mut(&mut all).extend(first.iter().map(|(&at, &cell)| (at, Some(cell))));
        let sides = files.iter().map(|it| it.claims.iter());
        let sides = sides
            .flat_map(|own| [self.first_in_forks(own.clone()), self.first_in_forks(own.rev())]);
        sides.filter_map(move |mut side| {
            side.retain(|at, cell| first.get(at) != Some(cell));
            seen.insert(side.clone()).then(|| Cells { all: all.clone(), side })
        })
    }

    /// Plays up to `last` if the race has such a frame, or else to where the inputs end or fork.
    pub(super) fn play(
        &self,
        log: &Log,
        conditions: &Conditions,
        last: Option<Frame>,
    ) -> Result<(Inputs, Roll), Invalid> {
        let (mut inputs, mut roll) = (Vec::new(), Roll::new(log, conditions));
        while last.is_none_or(|last| roll.frame() < last) {
            let frame = roll.frame() + 1;
            log.amendments.iter().filter(|it| it.0 == frame - 1).for_each(|it| roll.amend(it.1));
            if roll.stands_still() {
                break;
            }
            let mut cells = PerSeat::default();
            for stream in roll.streams() {
                cells[stream.0] = match self.fate(&roll, stream) {
                    Fate::Counts(cell) => Some(cell),
                    // The last verdicts may be signed after the result, whose hash then shows what they were.
                    Fate::Unconfirmed(cell) if last.is_some() => Some(cell),
                    Fate::Dropped => None,
                    Fate::Unconfirmed(_) => return Ok((inputs, roll)),
                    Fate::Missing => {
                        return self.hole(stream, frame, last).map_or(Ok((inputs, roll)), Err);
                    }
                };
            }
            roll.step(&cells);
            inputs.extend((frame.0 >= 0).then(|| roll.inputs()));
        }
        Ok((inputs, roll))
    }

    /// Where a seat signed two cells, the first that `claims` give.
    fn first_in_forks<'c>(&self, claims: impl Iterator<Item = &'c Claim>) -> BTreeMap<Place, Cell> {
        let mut first = BTreeMap::new();
        for claim in claims {
            for (frame, cell) in claim.cells() {
                if self.all.get(&(claim.stream(), frame)) == Some(&None) {
                    first.entry((claim.stream(), frame)).or_insert(cell);
                }
            }
        }
        first
    }

    fn cell(&self, stream: (Seat, Term), frame: Frame) -> Option<Cell> {
        self.side.get(&(stream, frame)).copied().or_else(|| *self.all.get(&(stream, frame))?)
    }

    /// The input of the frame after `roll` is dropped if every juror lacked it.
    fn fate(&self, roll: &Roll, stream: (Seat, Term)) -> Fate {
        let (seat, frame) = (stream.0, roll.frame() + 1);
        let (cell, jury) = (self.cell(stream, frame), roll.jurors().without(seat));
        let jurors = roll.streams().into_iter().filter(|it| jury.contains(it.0));
        let mut verdicts = jurors.map(|juror| self.had(juror, seat, frame));
        if !roll.is_droppable(seat) || verdicts.clone().any(|had| had == Some(true)) {
            cell.map_or(Fate::Missing, Fate::Counts)
        } else if verdicts.all(|had| had.is_some()) {
            Fate::Dropped
        } else {
            cell.map_or(Fate::Missing, Fate::Unconfirmed)
        }
    }

    /// The verdict of the first mark of `juror` that judges so far.
    fn had(&self, juror: (Seat, Term), seat: Seat, frame: Frame) -> Option<bool> {
        for after in 0..=DEADLINES[15] {
            let mark = self.cell(juror, frame + after)?.mark;
            let step = mark.deadlines.0[seat.index() / 2] >> (seat.index() % 2 * 4) & 15;
            let reach = DEADLINES[usize::from(step)] + i32::from(mark.extra_delay);
            if after >= reach.min(DEADLINES[15]) {
                return Some(!mark.lacked.contains(seat));
            }
        }
        None
    }

    /// What is wrong with a replay that lacks this input, unless it is where a void race stops.
    fn hole(&self, stream: (Seat, Term), frame: Frame, last: Option<Frame>) -> Option<Invalid> {
        let next = self.all.range((stream, frame)..=(stream, Frame(i32::MAX))).next();
        match next.map(|(&(_, at), _)| at) {
            Some(at) if at == frame => last.map(|_| Invalid::Forked { seat: stream.0, frame }),
            resumes => {
                let through = resumes.map(|at| at - 1).or(last)?;
                Some(Invalid::Missing { seat: stream.0, frame, through })
            }
        }
    }

    /// One signature covers many frames. The good claims say which of them was changed, if they can.
    fn blame(&self, file: usize, claim: &Claim) -> Invalid {
        let (said, known) = (claim.cells(), |frame| self.all.get(&(claim.stream(), frame)));
        let changed = said.iter().rfind(|it| known(it.0).is_some_and(|cell| *cell != Some(it.1)));
        let unproved = || said.iter().rfind(|it| known(it.0).is_none());
        let frame = changed.or_else(unproved).map_or(claim.first(), |it| it.0);
        Invalid::Forged { file, seat: claim.stream().0, frame, through: claim.last() }
    }
}
