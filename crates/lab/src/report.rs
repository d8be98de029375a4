//! All that there is to say about one race, and about a run of them.

mod spread;
mod summary;

use std::path::Path;

use skidline_kart::Skidline;
use skidline_sync::Statement;

use crate::check::Verdict;
use crate::evidence::Evidence;
use crate::figures::Figures;
use crate::game::Maker;
use crate::record::{BadFile, Record, SCENARIO_FILE};
use crate::scenario::{Scenario, ScenarioError};
use crate::trace::Outcome;

pub use spread::Spread;
pub(crate) use summary::short;
pub use summary::{Mean, Summary, Tally};

/// The verdict on one race, and its figures. It is small, unlike the record that it comes from.
#[derive(Clone, Debug)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// What the result says, if an honest seat has a valid one.
    pub statement: Option<Statement>,
    pub verdict: Verdict,
    pub figures: Figures,
}

impl Report {
    /// Checks and measures a race of the karts. Fails only if its scenario does not parse.
    pub fn of(record: &Record) -> Result<Report, ScenarioError> {
        Report::of_game(record, Maker::of::<Skidline>())
    }

    /// The same for any game. Only the replays need it.
    pub fn of_game(record: &Record, game: Maker) -> Result<Report, ScenarioError> {
        let scenario = record.scenario.as_deref().map(Scenario::parse).transpose()?;
        let mut race = Evidence::new(record, scenario.as_ref());
        let figures = Figures::of(&race);
        // It still knows the liars and the faulty, but no longer all that was done to the race.
        race.scenario.take_if(|_| record.played);
        let name = scenario.as_ref().map(|s| s.name.as_str()).filter(|name| !name.is_empty());
        let note = if record.played { " (played: the bots' safety only)" } else { "" };
        Ok(Report {
            scenario: format!("{}{note}", name.unwrap_or("unnamed")),
            statement: race.statement().cloned(),
            verdict: Verdict::of_record(&mut race, record, game),
            figures,
        })
    }

    /// Checks and measures the race in one folder. With no traces nothing can be said to have held,
    /// unless the scenario has every seat stay away.
    pub fn read(folder: &Path, game: Maker) -> Result<Report, BadFile> {
        let record = Record::read(folder)?;
        let is_deserted = |text| Scenario::parse(text).is_ok_and(|it| it.absent() == it.everyone());
        if record.traces.0.iter().all(Vec::is_empty)
            && !record.scenario.as_deref().is_some_and(is_deserted)
        {
            return Err(BadFile::new(folder, "no seat left a trace, so there is nothing to check"));
        }
        Report::of_game(&record, game).map_err(|e| BadFile::new(&folder.join(SCENARIO_FILE), e))
    }

    /// `finished`, `void`, or `no_quorum` for a race with no result.
    pub fn outcome(&self) -> Outcome {
        self.statement.as_ref().map_or(Outcome::NoQuorum, Outcome::of)
    }

    /// Why the stall figure does not stand, if it doesn't.
    pub fn stall_caveat(&self) -> Option<&'static str> {
        if self.verdict.all_held() {
            self.figures.stall_caveat()
        } else {
            Some("a promise is broken")
        }
    }
}
