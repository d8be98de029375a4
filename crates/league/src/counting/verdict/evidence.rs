//! What a paper holds beside its text, read by the rules of its own version. It has been verified.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;
use skidline_frozen as frozen;
use skidline_protocol::wire::{Entry, Lineup, Ruling};
use skidline_sync::{Bytes, Frame, Outcome, Roster, Seat, Seats};

use super::order::Finishers;
use crate::rating::Fate;

#[derive(Default)]
pub struct Evidence {
    pub members: Seats,
    /// The seats that were removed before they ever came. The last one left could still write that it has let them in.
    pub no_shows: Seats,
    pub finishers: Finishers,
    /// Each of these has drawn with the one before it in the finish.
    pub tied: Seats,
    /// For each seat, or empty.
    teams: Vec<u8>,
    has_teams_in_its_start: bool,
    /// For version 4 alone, whose certificates don't say whether they are fair: see [`Record`](super::Record).
    pub last_inputs: Vec<(Seat, Frame, u8)>,
    pub admissions: Vec<(Seat, u8)>,
    pub interval: i32,
}

#[derive(Deserialize)]
struct File<E, C> {
    statement: Option<String>,
    abandonment: Option<String>,
    #[serde(default = "Vec::new")]
    log: Vec<E>,
    #[serde(default = "Vec::new")]
    claims: Vec<C>,
}

impl Evidence {
    pub fn of(file: &str, roster: &Roster) -> Result<Evidence> {
        Evidence::up_to(usize::MAX, file, roster)
    }

    /// What the rulings say that the logs of all these results begin with.
    pub fn shared(results: &[&str], roster: &Roster) -> Result<Evidence> {
        let logs = results.iter().map(|it| serde_json::from_str::<File<Value, Value>>(it));
        let logs = logs.collect::<Result<Vec<_>, _>>()?;
        let ballot = |log: usize, at: usize| logs[log].log.get(at).map(|it| &it["body"]["ballot"]);
        let is_shared = |&at: &usize| {
            ballot(0, at).is_some() && (1..logs.len()).all(|it| ballot(it, at) == ballot(0, at))
        };
        let first = results.first().context("there are no results")?;
        Evidence::up_to((0..).take_while(is_shared).count(), first, roster)
    }

    /// Gives each seat that has a place its team, but for a cheater, who must not share in a win.
    ///
    /// Before version 5 teams were in the end, and the last few could write themselves into the winner's.
    pub fn team_up(&self, fates: &mut [Fate], showed_up: Seats) {
        let stayed = (self.members & showed_up).len();
        if self.has_teams_in_its_start || stayed > 1 && 2 * stayed >= showed_up.len() {
            for (fate, &team) in fates.iter_mut().zip(&self.teams) {
                fate.team = Some(team).filter(|_| fate.place.is_some() && fate.blame == 0.0);
            }
        }
    }

    fn up_to(height: usize, file: &str, roster: &Roster) -> Result<Evidence> {
        let File::<Value, Value> { statement, abandonment, mut log, claims } =
            serde_json::from_str(file)?;
        log.truncate(height);
        let text: Value = serde_json::from_str(&statement.or(abandonment).context("no text")?)?;
        let log = Value::Array(log);
        Ok(match text["protocol"].as_u64() {
            // Its log fixed nobody's place.
            None | Some(3) => Evidence {
                members: roster.seats() - listed(&text["removed"]).filter(|_| height == usize::MAX),
                teams: Vec::deserialize(&text["teams"]).unwrap_or_default(),
                ..Evidence::default()
            },
            Some(4) => {
                let claims: Vec<_> = serde_json::from_value(claims.into())?;
                Evidence::of_version_4(&serde_json::from_value::<Vec<_>>(log)?, &claims, roster)?
            }
            Some(_) => Evidence::of_log(&serde_json::from_value::<Vec<_>>(log)?, roster.seats()),
        })
    }

    pub fn of_log(log: &[Entry], seats: Seats) -> Evidence {
        let (mut lineup, mut no_shows, mut tied) = (Lineup::new(seats), Seats::NONE, Seats::NONE);
        for ruling in log.iter().filter_map(|it| it.body.ballot.value()) {
            no_shows =
                no_shows | (seats - lineup.members()).filter(|it| lineup.latest(it).is_none());
            lineup.apply(ruling);
            if let Ruling::End(Outcome::Finished { .. }, tally) = ruling {
                tied = tally.tied;
            }
        }
        let beaten_by = seats.iter().map(|it| lineup.beaten_by(it)).collect();
        let finishers = Finishers { seats: lineup.finishers(), beaten_by, ahead: Vec::new() };
        let (members, teams) = (lineup.members(), lineup.teams().to_vec());
        Evidence {
            members,
            no_shows,
            finishers,
            tied,
            teams,
            has_teams_in_its_start: true,
            ..Evidence::default()
        }
    }

    fn of_version_4(
        log: &[frozen::log::Entry],
        claims: &[frozen::run::Claim],
        roster: &Roster,
    ) -> Result<Evidence> {
        let seats = roster.seats();
        let old_roster = frozen::Roster {
            race: roster.race().into(),
            keys: seats.iter().filter_map(|it| roster.key(it)).map(old_bytes).collect(),
            first_lives: seats
                .iter()
                .filter_map(|it| roster.first_life(it))
                .map(old_bytes)
                .collect(),
        };
        let log = frozen::log::Log::follow(frozen::Version::V4, log, &old_roster);
        let log = log.ok().context("its log does not verify")?;
        let seat = |old: frozen::Seat| Seat::new(old.index());
        let set = |old: frozen::Seats| Seats::from_iter(old.iter().filter_map(seat));
        let finishers = Finishers {
            seats: set(frozen::Seats::ALL.filter(|it| log.finishers[it].is_some())),
            ahead: frozen::Seats::ALL.iter().map(|it| log.beaten_by(it).len()).collect(),
            beaten_by: Vec::new(),
        };
        let last_input = |claim: &frozen::run::Claim| {
            Some((seat(claim.stream().0)?, Frame(claim.last().0), claim.stream().1))
        };
        let (members, no_shows) = (set(log.members_at(u32::MAX)), set(log.no_shows));
        let details = log.finish().map(|it| it.1);
        Ok(Evidence {
            members,
            no_shows,
            finishers,
            tied: details.map_or(Seats::NONE, |it| set(it.tied)),
            teams: details.map(|it| it.teams.clone()).unwrap_or_default(),
            has_teams_in_its_start: false,
            last_inputs: claims.iter().filter_map(last_input).collect(),
            admissions: log.admissions.iter().filter_map(|it| Some((seat(it.0)?, it.1))).collect(),
            interval: log.interval().unwrap_or(0).into(),
        })
    }
}

fn listed(seats: &Value) -> Seats {
    Vec::<Seat>::deserialize(seats).unwrap_or_default().into_iter().collect()
}

fn old_bytes<const N: usize>(bytes: Bytes<N>) -> frozen::Bytes<N> {
    frozen::Bytes(bytes.0)
}
