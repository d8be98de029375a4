//! What a paper's evidence shows beyond its text, in the same words for every version. A league rates by it.

use skidline_frozen as frozen;

use super::extras;
use super::lineup::Lineup;
use super::log::Entry;
use super::ruling::Ruling;
use super::run::Claim;
use super::version::old;
use crate::{Frame, Outcome, RaceResult, Roster, Seat, Seats};

/// What a result or a record of abandonment shows beside its text. It means nothing unless that verifies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Particulars {
    /// The frames from one checkpoint to the next, or 0 if it does not show the start.
    pub interval: i32,
    /// The terms that its log has given to new processes.
    pub admissions: Vec<(Seat, u8)>,
    /// The seats that were removed before they ever came. The last one left could still write that it has let them in.
    pub no_shows: Seats,
    /// The seats that were removed after they had crossed the line. Version 3 recorded none.
    pub finishers: Seats,
    /// For each seat, those that the finishers' places put ahead of it. Before version 5 those were all finishers.
    pub beaten_by: Vec<Seats>,
    /// If the log ends in a finish, the seats that have drawn with the one before them in its ranking.
    pub tied: Seats,
    /// The team of each seat, if the game has teams. Before version 5 only a finish had them.
    pub teams: Vec<u8>,
    /// For each racer of a record, the last frame for which it is shown to have signed an input, and in which term.
    pub last_inputs: Vec<(Seat, Frame, u8)>,
}

impl Particulars {
    pub(crate) fn of(log: &[Entry], claims: &[Claim], seats: Seats) -> Particulars {
        let (mut lineup, mut it) = (Lineup::new(seats), Particulars::default());
        for ruling in log.iter().filter_map(|it| it.body.ballot.value()) {
            let never_came = (seats - lineup.members()).filter(|it| lineup.latest(it).is_none());
            it.no_shows = it.no_shows | never_came;
            match ruling {
                Ruling::Start { setup, teams, .. } => {
                    it.teams.clone_from(teams);
                    let setup = extras::allowing(*setup, 0);
                    it.interval =
                        u16::from_le_bytes([setup.0[2], setup.0[3]]).clamp(120, 600).into();
                }
                Ruling::Admit(request) => it.admissions.push((request.seat, request.body.term)),
                Ruling::End(Outcome::Finished { .. }, tally) => it.tied = tally.tied,
                _ => {}
            }
            lineup.apply(ruling);
        }
        Particulars {
            finishers: lineup.finishers(),
            beaten_by: seats.iter().map(|seat| lineup.beaten_by(seat)).collect(),
            last_inputs: claims.iter().map(|it| (it.seat(), it.last(), it.term())).collect(),
            ..it
        }
    }

    pub(crate) fn of_old(log: &frozen::log::Log, claims: &[frozen::run::Claim]) -> Particulars {
        let (seats, details) = (log.members_at(0), log.finish().map(|it| it.1));
        let last =
            |it: &frozen::run::Claim| (it.stream().0.into(), it.last().into(), it.stream().1);
        Particulars {
            interval: log.interval().map_or(0, i32::from),
            admissions: log.admissions.iter().map(|&(seat, term)| (seat.into(), term)).collect(),
            no_shows: log.no_shows.into(),
            finishers: seats.filter(|seat| log.finishers[seat].is_some()).into(),
            beaten_by: seats.iter().map(|seat| log.beaten_by(seat).into()).collect(),
            tied: details.map_or(Seats::NONE, |it| it.tied.into()),
            teams: details.map_or(Vec::new(), |it| it.teams.clone()),
            last_inputs: claims.iter().map(last).collect(),
        }
    }
}

impl RaceResult {
    /// What its log shows beside its statement.
    pub fn particulars(&self, roster: &Roster) -> Particulars {
        let Some(old) = &self.old else { return Particulars::of(&self.log, &[], roster.seats()) };
        old.follow(&old::roster(roster)).map(|it| Particulars::of_old(&it, &[])).unwrap_or_default()
    }

    /// The members where the logs of two valid results part, or at their end if they never do. None, if they are of two versions.
    pub fn members_at_fork(&self, other: &RaceResult, roster: &Roster) -> Seats {
        if self.protocol() != other.protocol() {
            return Seats::NONE;
        }
        if let (Some(ours), Some(theirs)) = (&self.old, &other.old) {
            let height = frozen::log::fork(&ours.log, &theirs.log).map_or(u32::MAX, |it| it.0);
            let members = ours.follow(&old::roster(roster)).map(|log| log.members_at(height));
            return members.map_or(Seats::NONE, Into::into);
        }
        let mut lineup = Lineup::new(roster.seats());
        let shared =
            self.log.iter().zip(&other.log).take_while(|(a, b)| a.body.ballot == b.body.ballot);
        shared.filter_map(|it| it.0.body.ballot.value()).for_each(|it| lineup.apply(it));
        lineup.members()
    }
}
