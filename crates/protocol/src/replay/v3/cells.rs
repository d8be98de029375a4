//! The cells of any number of files of version 3, and which of them counted by its verdicts.

use std::collections::{BTreeMap, HashSet};

use super::Lines;
use super::roll::Roll;
use crate::protocol::v3::encode;
use crate::protocol::v3::log::Log;
use crate::protocol::v3::run::{Cell, Claim, Term};
use crate::{Frame, InvalidReplay, PerSeat, Seat};

/// The deadline that each four bits of a mark stand for. No verdict is further from its input than the last.
const DEADLINES: [i32; 16] = [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 17, 20, 0, 30];

/// `None` where a seat signed two cells.
pub struct Cells(BTreeMap<((Seat, Term), Frame), Option<Cell>>);

enum Fate {
    Counts(Cell),
    Dropped,
    /// It is here, but no juror is known to have had it.
    Unconfirmed(Cell),
    Missing,
}

impl Cells {
    /// Checks every claim, needed or not.
    pub fn merge(files: &[&Lines], log: &Log) -> Result<Cells, InvalidReplay> {
        let (mut cells, mut seen, mut forged) = (Cells(BTreeMap::new()), HashSet::new(), None);
        for (file, lines) in files.iter().enumerate() {
            for claim in lines.claims.iter().filter(|claim| seen.insert(encode(claim))) {
                if !claim.verify(log) {
                    forged.get_or_insert((file, claim));
                    continue;
                }
                for (frame, cell) in claim.cells() {
                    let kept = cells.0.entry((claim.stream(), frame)).or_insert(Some(cell));
                    *kept = kept.filter(|kept| *kept == cell);
                }
            }
        }
        match forged {
            Some((file, claim)) => Err(cells.blame(file, claim)),
            None => Ok(cells),
        }
    }

    /// Takes `roll` to `last` if the race has one, or else to where the inputs end or fork. Gives those from frame 0.
    pub fn play(
        &self,
        roll: &mut Roll,
        log: &Log,
        last: Option<Frame>,
    ) -> Result<Vec<PerSeat<Option<u64>>>, InvalidReplay> {
        let mut inputs = Vec::new();
        while last.is_none_or(|last| roll.frame() < last) {
            let frame = roll.frame() + 1;
            log.amendments.iter().filter(|it| it.0 == frame - 1).for_each(|it| roll.amend(it.1));
            if roll.stands_still() {
                break;
            }
            let mut cells = PerSeat::default();
            for stream in roll.streams() {
                cells[stream.0] = match self.fate(roll, stream) {
                    Fate::Counts(cell) => Some(cell),
                    // The last verdicts may be signed after the result, whose hash then shows what they were.
                    Fate::Unconfirmed(cell) if last.is_some() => Some(cell),
                    Fate::Dropped => None,
                    Fate::Unconfirmed(_) => return Ok(inputs),
                    Fate::Missing => return self.hole(stream, frame, last).map_or(Ok(inputs), Err),
                };
            }
            roll.step(&cells);
            inputs.extend((frame.0 >= 0).then(|| roll.inputs()));
        }
        Ok(inputs)
    }

    fn cell(&self, stream: (Seat, Term), frame: Frame) -> Option<Cell> {
        *self.0.get(&(stream, frame))?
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
    fn hole(
        &self,
        stream: (Seat, Term),
        frame: Frame,
        last: Option<Frame>,
    ) -> Option<InvalidReplay> {
        let next = self.0.range((stream, frame)..=(stream, Frame::NEVER)).next();
        match next.map(|(&(_, at), _)| at) {
            Some(at) if at == frame => {
                last.map(|_| InvalidReplay::Forked { seat: stream.0, frame })
            }
            resumes => {
                let through = resumes.map(|at| at - 1).or(last)?;
                Some(InvalidReplay::Missing { seat: stream.0, frame, through })
            }
        }
    }

    /// One signature covers many frames. The good claims say which of them was changed, if they can.
    fn blame(&self, file: usize, claim: &Claim) -> InvalidReplay {
        let (said, known) = (claim.cells(), |frame| self.0.get(&(claim.stream(), frame)));
        let changed = said.iter().rfind(|it| known(it.0).is_some_and(|cell| *cell != Some(it.1)));
        let unproved = || said.iter().rfind(|it| known(it.0).is_none());
        let frame = changed.or_else(unproved).map_or(claim.first(), |it| it.0);
        InvalidReplay::Forged { file, seat: claim.stream().0, frame, through: claim.last() }
    }
}
