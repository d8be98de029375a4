//! The cells of any number of replay files, merged, and the inputs that the roll makes of them.

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use super::{InvalidReplay, Replay};
use crate::protocol::lineup::Lineup;
use crate::protocol::mark::{Cell, Term};
use crate::protocol::roll::history::amendments_after;
use crate::protocol::roll::verdict::{Evidence, Fate, fate};
use crate::protocol::roll::{Amendment, Roll, Rules};
use crate::protocol::ruling::Decision;
use crate::protocol::run::Claim;
use crate::protocol::signing::{SigningContext, encode};
use crate::protocol::{FIRST_FRAME, FrameInputs};
use crate::{Frame, PerSeat, Seat, Seats};

/// What the roll has made of the cells.
pub struct Played {
    /// From frame 0.
    pub inputs: Vec<FrameInputs>,
    pub roll: Roll,
    pub decisions: Vec<Decision>,
}

type Place = (Seat, Term, Frame);

#[derive(Clone, Debug)]
pub struct MergedCells<'a> {
    lineup: &'a Lineup,
    /// `None` where a seat signed two cells.
    cells: Rc<BTreeMap<Place, Option<Cell>>>,
    /// Where one side of a fork differs from `cells`, which all sides share.
    side: BTreeMap<Place, Cell>,
}

impl Evidence for MergedCells<'_> {
    fn cell(&self, seat: Seat, term: Term, frame: Frame) -> Option<&Cell> {
        let place = (seat, term, frame);
        self.side.get(&place).or_else(|| self.cells.get(&place)?.as_ref())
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
        let mut merged = MergedCells { lineup, cells: Rc::default(), side: BTreeMap::new() };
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

    /// The earliest frame for which a seat signed two cells.
    pub fn fork(&self) -> Option<(Frame, Seat)> {
        // A stream's first run is padded with frames that nobody reads.
        let forked = self.cells.iter().filter(|(it, cell)| cell.is_none() && it.2 >= FIRST_FRAME);
        forked.map(|(&(seat, _, frame), _)| (frame, seat)).min()
    }

    /// The cells with every fork settled as one of the merged `files` has it. A file of two processes may have both sides.
    ///
    /// Rivals choose how many files there are. So each side comes once, and costs only what its own file holds.
    pub fn sides(&self, files: &[Replay]) -> impl Iterator<Item = Self> {
        let mut shared = self.clone();
        let first = self.first_in_forks(files.iter().flat_map(|it| &it.live.claims));
        Rc::make_mut(&mut shared.cells).extend(first.iter().map(|(&at, &cell)| (at, Some(cell))));
        let mut seen = HashSet::new();
        let sides = files.iter().map(|it| it.live.claims.iter());
        let sides = sides
            .flat_map(|own| [self.first_in_forks(own.clone()), self.first_in_forks(own.rev())]);
        sides.filter_map(move |mut side| {
            side.retain(|at, cell| first.get(at) != Some(cell));
            seen.insert(side.clone()).then(|| MergedCells { side, ..shared.clone() })
        })
    }

    /// Plays up to `last` if the race has such a frame, or else to where the inputs end or fork.
    pub fn play(
        &self,
        seats: Seats,
        rules: Rules,
        last: Option<Frame>,
    ) -> Result<Played, InvalidReplay> {
        let mut roll = Roll::new(seats, self.lineup.starters()).under(rules);
        let (mut inputs, mut decisions) = (Vec::new(), Vec::new());
        'frames: while last.is_none_or(|last| roll.frame() < last) {
            let frame = roll.frame() + 1;
            amendments_after(roll.frame(), self).for_each(|it| roll.amend(it, &mut decisions));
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
                    Fate::Unconfirmed(..) => break 'frames,
                    Fate::Awaited(_) => match self.hole(&roll, seat, frame, last) {
                        Some(hole) => return Err(hole),
                        None => break 'frames,
                    },
                };
            }
            roll.step(&cells, rules, &mut decisions);
            inputs.extend((frame.0 >= 0).then(|| roll.inputs()));
        }
        Ok(Played { inputs, roll, decisions })
    }

    /// Where a seat signed two cells, the first that `claims` give.
    fn first_in_forks<'c>(&self, claims: impl Iterator<Item = &'c Claim>) -> BTreeMap<Place, Cell> {
        let mut first = BTreeMap::new();
        for claim in claims {
            for (frame, cell) in claim.cells() {
                let place = (claim.seat(), claim.term(), frame);
                if self.cells.get(&place) == Some(&None) {
                    first.entry(place).or_insert(cell);
                }
            }
        }
        first
    }

    fn add(&mut self, claim: &Claim) {
        let cells = Rc::make_mut(&mut self.cells);
        for (frame, cell) in claim.cells() {
            let kept = cells.entry((claim.seat(), claim.term(), frame)).or_insert(Some(cell));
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

#[cfg(test)]
mod tests;
