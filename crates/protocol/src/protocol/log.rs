//! The log of rulings. Each entry carries its signatures, so anyone can follow it from the roster.

use serde::{Deserialize, Serialize};

use crate::protocol::agreement::{Ballot, Round};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::lineup::Lineup;
use crate::protocol::mark::Term;
use crate::protocol::ruling::{Decision, Height, Ruling, Tally, quorum};
use crate::protocol::signing::{Binding, Certificate, Signable, SignedKind, SigningContext};
use crate::{
    Certified, Change, Details, Frame, Life, Outcome, PROTOCOL_VERSION, Roster, Seat, Seats, Why,
};

/// A ballot in the agreement on one ruling.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub height: Height,
    pub round: Round,
    pub ballot: Ballot<Ruling>,
}

impl Signable for Vote {
    fn kind() -> SignedKind {
        SignedKind::Vote
    }

    fn binding() -> Binding {
        Binding::Log
    }
}

/// A quorum's precommits for a ruling.
pub type Entry = Certificate<Vote>;

/// A ruling that has just been appended, and what it has changed.
#[derive(Clone, Debug)]
pub struct Enacted {
    pub height: Height,
    pub ruling: Ruling,
    pub admitted: Vec<Admission>,
    /// The changes to who is racing that it makes final.
    pub decisions: Vec<Decision>,
}

/// A term that a ruling has opened.
#[derive(Clone, Copy, Debug)]
pub struct Admission {
    pub seat: Seat,
    pub term: Term,
    pub life: Life,
}

#[derive(Clone, Debug)]
pub struct Log {
    protocol: u32,
    entries: Vec<Entry>,
    /// The members at each height, up to and including the present one.
    members: Vec<Seats>,
    lineup: Lineup,
}

impl Log {
    pub fn new(roster: &Roster) -> Log {
        let (seats, entries) = (roster.seats(), Vec::new());
        Log {
            protocol: PROTOCOL_VERSION,
            entries,
            members: vec![seats],
            lineup: Lineup::new(seats),
        }
    }

    /// Checks each entry against the members that the ones before it leave. Fails with the index of a bad one.
    pub(crate) fn follow(
        protocol: u32,
        entries: &[Entry],
        roster: &Roster,
    ) -> Result<(Log, SigningContext), usize> {
        let mut log = Log { protocol, ..Log::new(roster) };
        let mut context = SigningContext::of_version(protocol, roster.clone());
        for (height, entry) in entries.iter().enumerate() {
            if !log.is_next(entry, &context) {
                return Err(height);
            }
            log.push(entry.clone(), &mut context);
        }
        Ok((log, context))
    }

    /// The version of its race. Only one that was read from a file can have an earlier one.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    pub fn height(&self) -> Height {
        self.entries.len() as Height
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn lineup(&self) -> &Lineup {
        &self.lineup
    }

    pub fn started(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn ruling(&self, height: Height) -> Option<&Ruling> {
        self.entries.get(height as usize)?.body.ballot.value()
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        self.end().map(|(outcome, _)| outcome)
    }

    pub fn end(&self) -> Option<(&Outcome, &Tally)> {
        match self.ruling(self.height().checked_sub(1)?)? {
            Ruling::End(outcome, tally) => Some((outcome, tally)),
            _ => None,
        }
    }

    /// The teams of the start, with the draws and the payload of the end if it has one.
    pub fn details(&self) -> Details {
        let (tied, payload) =
            self.end().map(|(_, it)| (it.tied, it.payload.clone())).unwrap_or_default();
        Details { tied, teams: self.lineup.teams().to_vec(), payload }
    }

    /// The last checkpoint of a finished race, for which those who ruled it have signed.
    pub fn last_checkpoint(&self) -> Option<(Checkpoint, Certified)> {
        let (&Outcome::Finished { frame, hash, .. }, tally) = self.end()? else { return None };
        let last = tally.last.as_deref().filter(|it| (it.frame, it.state) == (frame, hash))?;
        Some((*last, Certified { frame, hash, signers: self.entries.last()?.signers() }))
    }

    /// The changes to who is racing that the entry at `height` makes final.
    pub fn decisions(&self, height: Height) -> Vec<Decision> {
        let no_show = |seat| Decision::new(seat, Change::Suspend, Frame(0), Why::NoShow);
        match self.ruling(height) {
            Some(Ruling::Start { lives, .. }) => {
                (self.members[0] - lives.present()).iter().map(no_show).collect()
            }
            Some(Ruling::Record { decisions, .. }) => decisions.clone(),
            _ => Vec::new(),
        }
    }

    /// Those of every height, in order.
    pub fn recorded(&self) -> impl Iterator<Item = Decision> {
        (0..self.height()).flat_map(|height| self.decisions(height))
    }

    /// The members at `height`, or the present ones if this log doesn't reach that far.
    pub fn members_at(&self, height: Height) -> Seats {
        self.members.get(height as usize).copied().unwrap_or(self.lineup.members())
    }

    /// The least height at which a peer knows of every strike that bears on `frame`.
    pub fn height_for(&self, frame: Frame) -> Height {
        let bears = |entry: &Entry| entry.body.ballot.value().and_then(Ruling::undoes_after);
        let last = self.entries.iter().rposition(|it| bears(it).is_some_and(|after| after < frame));
        last.map_or(0, |last| last as Height + 1)
    }

    /// The least height at which a peer knows that the seat's present life has replaced another.
    pub fn height_for_life_of(&self, seat: Seat) -> Height {
        let admits = |it: &Entry| matches!(it.body.ballot.value(), Some(Ruling::Admit(it)) if it.seat == seat);
        self.entries.iter().rposition(admits).map_or(0, |last| last as Height + 1)
    }

    /// The least height at which a peer knows that the seat is out, unless the log has brought it back since.
    pub fn height_for_absence_of(&self, seat: Seat) -> Option<Height> {
        let (mut since, mut amended) = (None, None);
        for height in 0..self.height() {
            match self.ruling(height) {
                Some(ruling) if ruling.strike().is_some_and(|it| it.out.contains(seat)) => {
                    (since, amended) = (Some(height + 1), ruling.strike().map(|it| it.after + 1));
                }
                Some(&Ruling::Resume { frame, terms }) if terms.of(seat).is_some() => {
                    (since, amended) = (None, Some(frame + 1));
                }
                _ => {}
            }
            // A record can lag behind those two.
            let is_later = |it: &Decision| it.seat == seat && Some(it.frame) > amended;
            if let Some(last) = self.decisions(height).into_iter().rfind(is_later) {
                since = (last.change != Change::Readmit).then_some(height + 1);
            }
        }
        since
    }

    /// The votes that the next ruling needs.
    pub fn quorum(&self) -> usize {
        self.lineup.quorum()
    }

    /// Whether a quorum of the present members signed `votes`, at the present height.
    pub fn is_quorum(&self, votes: &Certificate<Vote>, context: &SigningContext) -> bool {
        votes.body.height == self.height()
            && context.check_quorum(votes, self.lineup.members(), self.quorum())
    }

    /// Whether `signers` have been a quorum of the members at any height.
    pub fn was_quorum(&self, signers: Seats) -> bool {
        self.members.iter().any(|&members| (signers & members).len() >= quorum(members.len()))
    }

    /// Whether `entry` is proved to be the next one.
    pub fn is_next(&self, entry: &Entry, context: &SigningContext) -> bool {
        let Ballot::Precommit(ruling) = &entry.body.ballot else { return false };
        matches!(ruling, Ruling::Start { .. }) != self.started()
            && self.outcome().is_none()
            && ruling.is_of_version(self.protocol)
            && self.is_quorum(entry, context)
    }

    /// Appends an entry that is known to be the next, and binds `context` to it.
    pub fn push(&mut self, entry: Entry, context: &mut SigningContext) {
        if let Some(enacted) = self.append(entry) {
            context.bind_to(&enacted.ruling);
        }
    }

    /// The same, for a caller that sees to its context. Says what has changed.
    pub fn append(&mut self, entry: Entry) -> Option<Enacted> {
        let (height, ruling) = (self.height(), entry.body.ballot.value()?.clone());
        self.lineup.apply(&ruling);
        self.members.push(self.lineup.members());
        self.entries.push(entry);
        let seats = match &ruling {
            Ruling::Start { .. } => self.lineup.starters(),
            Ruling::Admit(request) => request.seat.into(),
            _ => Seats::NONE,
        };
        let admission = |seat| {
            let life = self.lineup.terms(seat).last()?.life;
            Some(Admission { seat, term: self.lineup.latest(seat)?, life })
        };
        let admitted = seats.iter().filter_map(admission).collect();
        Some(Enacted { height, ruling, admitted, decisions: self.decisions(height) })
    }
}

#[cfg(test)]
mod tests;
