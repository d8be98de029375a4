//! The cells of any number of replay files, merged, and the inputs that the roll makes of them.

use std::collections::{BTreeMap, HashSet};

use super::{InvalidReplay, Replay};
use crate::protocol::FrameInputs;
use crate::protocol::lineup::Lineup;
use crate::protocol::mark::{Cell, Term};
use crate::protocol::roll::history::amendments_after;
use crate::protocol::roll::verdict::{Evidence, Fate, fate};
use crate::protocol::roll::{Amendment, Roll, Rules};
use crate::protocol::run::Claim;
use crate::protocol::signing::{SigningContext, encode};
use crate::{Frame, PerSeat, Seat, Seats};

#[derive(Debug)]
pub struct MergedCells<'a> {
    lineup: &'a Lineup,
    /// `None` where a seat signed two cells.
    cells: BTreeMap<(Seat, Term, Frame), Option<Cell>>,
}

impl Evidence for MergedCells<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        self.cells.get(&(seat, term, frame))?.as_ref()
    }

    fn amendments(&self) -> &[(Frame, Amendment)] {
        self.lineup.amendments()
    }

    fn own(&self) -> Option<(Seat, Term)> {
        None
    }
}

impl<'a> MergedCells<'a> {
    /// Checks every claim, needed or not, so that no change to a file goes unremarked.
    pub fn merge(
        files: &[Replay],
        lineup: &'a Lineup,
        context: &SigningContext,
    ) -> Result<Self, InvalidReplay> {
        let mut merged = MergedCells { lineup, cells: BTreeMap::new() };
        let (mut seen, mut forged) = (HashSet::new(), None);
        for (file, replay) in files.iter().enumerate() {
            for claim in replay.live.claims.iter().filter(|claim| seen.insert(encode(claim))) {
                if claim.verify(context) {
                    merged.add(claim);
                } else {
                    forged.get_or_insert((file, claim));
                }
            }
        }
        match forged {
            Some((file, claim)) => Err(merged.blame(file, claim)),
            None => Ok(merged),
        }
    }

    /// The inputs from frame 0 to `last` if the race has one, or else to where they end or fork, and the roll there.
    pub fn inputs(
        &self,
        seats: Seats,
        rules: Rules,
        last: Option<Frame>,
    ) -> Result<(Vec<FrameInputs>, Roll), InvalidReplay> {
        let (mut roll, mut inputs) = (Roll::new(seats, self.lineup.starters()), Vec::new());
        while last.is_none_or(|last| roll.frame() < last) {
            let frame = roll.frame() + 1;
            amendments_after(roll.frame(), self).for_each(|it| roll.amend(it, &mut Vec::new()));
            if roll.stands_still() {
                break;
            }
            let mut cells = PerSeat::default();
            for seat in roll.active() {
                cells[seat] = match fate(&roll, seat, self) {
                    Fate::Counts(cell) => Some(*cell),
                    // The last verdicts may be signed after the result, whose hash then shows what they were.
                    Fate::Unconfirmed(cell, _) if last.is_some() => Some(*cell),
                    Fate::Dropped => None,
                    Fate::Unconfirmed(..) => return Ok((inputs, roll)),
                    Fate::Awaited(_) => {
                        return self.hole(&roll, seat, frame, last).map_or(Ok((inputs, roll)), Err);
                    }
                };
            }
            roll.step(&cells, rules, &mut Vec::new());
            inputs.extend((frame.0 >= 0).then(|| roll.inputs()));
        }
        Ok((inputs, roll))
    }

    fn add(&mut self, claim: &Claim) {
        for (frame, cell) in claim.cells() {
            let kept = self.cells.entry((claim.seat(), claim.term(), frame)).or_insert(Some(cell));
            *kept = kept.filter(|kept| *kept == cell);
        }
    }

    /// What is wrong with a replay that lacks the input of `seat`, unless it is where a void race stops.
    fn hole(
        &self,
        roll: &Roll,
        seat: Seat,
        frame: Frame,
        last: Option<Frame>,
    ) -> Option<InvalidReplay> {
        let term = roll.term(seat)?;
        let next = self.cells.range((seat, term, frame)..=(seat, term, Frame::NEVER)).next();
        match next.map(|(&(.., at), _)| at) {
            Some(at) if at == frame => last.map(|_| InvalidReplay::Forked { seat, frame }),
            resumes => {
                let through = resumes.map(|at| at - 1).or(last)?;
                Some(InvalidReplay::Missing { seat, frame, through })
            }
        }
    }

    /// One signature covers many frames. The good claims say which of them was changed, if they can.
    fn blame(&self, file: usize, claim: &Claim) -> InvalidReplay {
        let seat = claim.seat();
        let mut said: Vec<_> = claim.cells().take_while(|_| claim.is_well_formed()).collect();
        said.reverse();
        let known = |frame| self.cells.get(&(seat, claim.term(), frame));
        let changed =
            said.iter().find(|&&(frame, cell)| known(frame).is_some_and(|it| *it != Some(cell)));
        let unproved = || said.iter().find(|&&(frame, _)| known(frame).is_none());
        let frame = changed.or_else(unproved).map_or(claim.first(), |&(frame, _)| frame);
        InvalidReplay::Forged { file, seat, frame, through: claim.last() }
    }
}
