//! The inputs that count, merged from the claims of any number of replay files.

use std::collections::{BTreeMap, HashSet};

use super::{InvalidReplay, Replay};
use crate::inputs::FrameInputs;
use crate::inputs::run::Claim;
use crate::rulings::lineup::Lineup;
use crate::signing::{Notary, encode};
use crate::{Frame, PerSeat, Seat, Seats};

#[derive(Debug)]
pub struct Footage {
    pub lineup: Lineup,
    values: PerSeat<BTreeMap<Frame, u64>>,
    /// The first frame for which a seat signed two values.
    fork: Option<(Frame, Seat)>,
}

impl Footage {
    /// Checks every claim, needed or not, so that no change to a file goes unremarked.
    pub fn merge(files: &[Replay], lineup: Lineup, notary: &Notary) -> Result<Self, InvalidReplay> {
        let mut footage = Footage { lineup, values: PerSeat::default(), fork: None };
        let (mut seen, mut forged) = (HashSet::new(), None);
        for (file, replay) in files.iter().enumerate() {
            for claim in replay.claims.iter().filter(|claim| seen.insert(encode(claim))) {
                if claim.holds(notary) {
                    footage.add(claim);
                } else {
                    forged.get_or_insert((file, claim));
                }
            }
        }
        match forged {
            Some((file, claim)) => Err(footage.blame(file, claim)),
            None => Ok(footage),
        }
    }

    /// The inputs of a frame that is not after [`reach`](Self::reach).
    pub fn inputs(&self, frame: Frame) -> FrameInputs {
        PerSeat::from_fn(|seat| self.values[seat].get(&frame).copied())
    }

    /// The last frame that can be run: `last` if the race has one, or else where its inputs end or fork.
    pub fn reach(&self, last: Option<Frame>) -> Result<Frame, InvalidReplay> {
        let holes = Seats::ALL.iter().filter_map(|seat| Some((self.first_hole(seat)?, seat)));
        let Some((frame, seat)) = holes.chain(self.fork).min() else {
            return Ok(last.unwrap_or(Frame::START));
        };
        let forked = self.fork == Some((frame, seat));
        let resumes = self.values[seat].range(frame..).next().map(|(&resumes, _)| resumes - 1);
        match (last, resumes.or(last)) {
            (Some(last), _) if frame > last => Ok(last),
            (Some(_), _) if forked => Err(InvalidReplay::Forked { seat, frame }),
            (_, Some(through)) if !forked => Err(InvalidReplay::Missing { seat, frame, through }),
            _ => Ok(frame - 1),
        }
    }

    fn add(&mut self, claim: &Claim) {
        for (frame, value) in self.counted(claim) {
            if *self.values[claim.seat()].entry(frame).or_insert(value) != value {
                self.fork = self.fork.into_iter().chain([(frame, claim.seat())]).min();
            }
        }
    }

    /// What `claim` says of the race's frames within its own term.
    fn counted(&self, claim: &Claim) -> Vec<(Frame, u64)> {
        let term = self.lineup.terms(claim.seat()).get(claim.term());
        let Some(term) = term.filter(|_| claim.is_well_formed()) else { return Vec::new() };
        let frames = claim.first().max(term.from).0.max(0)..=claim.last().min(term.until - 1).0;
        frames.map(Frame).filter_map(|frame| Some((frame, claim.value(frame)?))).collect()
    }

    /// The first frame in which the seat's input counts, and is not here.
    fn first_hole(&self, seat: Seat) -> Option<Frame> {
        let next = |from| self.lineup.next_counted(seat, from);
        let mut counted = std::iter::successors(next(Frame(0)), |&frame| next(frame + 1));
        counted.find(|frame| !self.values[seat].contains_key(frame))
    }

    /// One signature covers many frames. The good claims say which of them was changed, if they can.
    fn blame(&self, file: usize, claim: &Claim) -> InvalidReplay {
        let (seat, said) = (claim.seat(), self.counted(claim));
        let known = |frame| self.values[seat].get(frame);
        let changed = said.iter().find(|(frame, value)| known(frame).is_some_and(|it| it != value));
        let unproved = || said.iter().find(|(frame, _)| known(frame).is_none());
        let frame = changed.or_else(unproved).map_or(claim.first(), |&(frame, _)| frame);
        InvalidReplay::Forged { file, seat, frame, through: claim.last() }
    }
}
