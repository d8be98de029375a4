//! What verified papers show beside their text, and how much of that their version lets the league go by.

use skidline_protocol::Particulars;
use skidline_sync::{RaceResult, Roster, Seat, Seats};

use super::order::Finishers;
use crate::rating::Fate;

/// The first version whose start has the teams, whose log has each finisher's own place, and whose certificates say if they are fair.
pub const EXACT: u32 = 5;

pub struct Evidence {
    pub protocol: u32,
    pub members: Seats,
    pub shown: Particulars,
}

impl Evidence {
    /// What the rulings say that the logs of all these results begin with. There are two or more.
    pub fn shared(results: &[RaceResult], roster: &Roster) -> Evidence {
        let (first, seats) = (&results[0], roster.seats());
        let protocol = results.iter().map(RaceResult::protocol).min().unwrap_or(0);
        // The log of version 3 fixed nobody's place.
        let mut members = if protocol == 3 { seats } else { Seats::NONE };
        let mut shown = first.particulars(roster);
        for other in &results[1..] {
            let its = other.particulars(roster);
            members = members | first.members_at_fork(other, roster);
            shown.beaten_by.iter_mut().zip(its.beaten_by).for_each(|(all, its)| *all = *all & its);
            if protocol < EXACT || shown.teams != its.teams {
                shown.teams.clear();
            }
        }
        let finishers = shown.finishers - members;
        for (_, ahead) in
            seats.iter().zip(&mut shown.beaten_by).filter(|it| !finishers.contains(it.0))
        {
            *ahead = *ahead & finishers;
        }
        Evidence { protocol, members, shown: Particulars { finishers, ..shown } }
    }

    pub fn of(protocol: u32, shown: Particulars, removed: &[Seat], roster: &Roster) -> Evidence {
        Evidence { protocol, members: roster.seats() - removed.iter().copied().collect(), shown }
    }

    pub fn finishers(&self) -> Finishers {
        let (seats, beaten_by) = (self.shown.finishers, self.shown.beaten_by.clone());
        match self.protocol {
            EXACT.. => Finishers { seats, beaten_by, ahead: Vec::new() },
            _ => Finishers {
                seats,
                beaten_by: Vec::new(),
                ahead: beaten_by.iter().map(|it| it.len()).collect(),
            },
        }
    }

    /// Gives each seat that has a place its team.
    ///
    /// Teams were once in the end, where the last few could write themselves into the winner's.
    pub fn team_up(&self, fates: &mut [Fate], showed_up: Seats) {
        let stayed = (self.members & showed_up).len();
        if self.protocol >= EXACT || stayed > 1 && 2 * stayed >= showed_up.len() {
            for (fate, &team) in fates.iter_mut().zip(&self.shown.teams) {
                fate.team = Some(team).filter(|_| fate.place.is_some());
            }
        }
    }
}
