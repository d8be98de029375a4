//! One scenario's contest: trials pick GGRS's best set-up, and then both sides run the same races.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;
use skidline_lab::figures::{Felt, Figure};
use skidline_lab::frontier::{Model, Study};
use skidline_lab::plan::Plan;
use skidline_lab::report::{Report, Spread, Summary, Tally};
use skidline_lab::scenario::{Onset, Scenario};
use skidline_lab::seed::Seed;
use skidline_lab::sim;
use skidline_sync::Finality;

use crate::rival::{self, SETUPS, Setup};

/// The median lag, in frames, up to which a stall figure stands.
const LAG_LIMIT: f64 = 8.1;
/// Trials are cut short, because GGRS takes seconds of CPU time for a whole race.
pub const TRIAL_SECONDS: f64 = 20.0;

pub struct Contest {
    pub scenario: String,
    pub ours: Side,
    /// The same races, with frames shown as they are decided.
    pub eager: Side,
    /// What each of [`Model::ALL`] would have given in those races.
    pub models: Vec<Side>,
    pub theirs: Side,
    pub chosen: Setup,
    /// One for each of [`SETUPS`].
    pub trials: Vec<Side>,
}

/// What one library made of some races.
pub struct Side {
    pub tally: Tally,
    /// How many races had each thing go wrong.
    pub mishaps: BTreeMap<String, usize>,
    /// Of GGRS only: ours is held to its limit by the checker.
    pub deepest_rollback: u32,
}

impl Contest {
    /// The trials are on other seeds than the races, so that choosing doesn't flatter the choice.
    pub fn hold(scenario: &Scenario, seed: Seed, races: usize, trials: usize) -> Result<Contest> {
        let plans = |scenario: &Scenario, indices: Range<usize>| -> Vec<Plan> {
            indices.map(|index| Plan::new(scenario.clone(), seed.of_race(index))).collect()
        };
        let short = Scenario { seconds: trial_seconds(scenario), ..scenario.clone() };
        let race_plans = plans(scenario, 0..races);
        let trial_plans = plans(&short, races..races + trials);
        let studies = race_plans.par_iter().enumerate().map(|(race, plan)| Study::of(race, plan));
        let studies: Vec<Study> = studies.collect::<Result<_, _>>()?;
        let ours = Side::checked(studies.iter().map(|it| &it.report));
        let models = Model::ALL.map(|model| Side::modelled(scenario, &studies, model)).into();
        let mut eager = scenario.clone();
        eager.config.finality = Finality::Eager;
        let eager = Side::ours(&plans(&eager, 0..races))?;
        let deepened = |setup: Setup| setup.with_rollback(scenario.config.max_rollback);
        let trials = SETUPS.par_iter().map(|&setup| Side::theirs(&trial_plans, deepened(setup)));
        let trials: Vec<Side> = trials.collect::<Result<_>>()?;
        let chosen = deepened(choose(scenario, &trials, &ours));
        let theirs = Side::theirs(&race_plans, chosen)?;
        Ok(Contest { scenario: scenario.name.clone(), ours, eager, models, theirs, chosen, trials })
    }
}

/// A trial that ended before the first fault would pick a set-up that can't cope with it.
fn trial_seconds(scenario: &Scenario) -> f64 {
    let onsets = scenario.faults.iter().filter_map(|fault| match fault.onset() {
        Onset::Racing(after) if !after.is_zero() => Some(after),
        _ => None,
    });
    let past_a_fault = onsets.min().map_or(0.0, |first| first.as_secs_f64() + 5.0);
    scenario.seconds.min(TRIAL_SECONDS.max(past_a_fault))
}

/// The least median stall, and of equals the one with least lag, then the fastest.
fn choose(scenario: &Scenario, trials: &[Side], ours: &Side) -> Setup {
    let saved = f64::from(SETUPS[0].input_delay) - f64::from(scenario.config.input_delay);
    let we_lag = ours.median(Figure::LagMedianFrames) + saved > LAG_LIMIT;
    let fair = |&(setup, side): &(&Setup, &Side)| {
        // Throwing a steady player out of a race without faults is no way to be smooth.
        let sound = side.mishaps.is_empty() || !scenario.faults.is_empty();
        sound && (we_lag || f64::from(setup.input_delay) <= LAG_LIMIT)
    };
    let rank = |(_, side): &(&Setup, &Side)| {
        [Figure::StallPercent, Figure::LagMedianFrames, Figure::Pace]
            .map(|figure| (figure.badness(side.median(figure)) * 100.0).round() as i64)
    };
    SETUPS.iter().zip(trials).filter(fair).min_by_key(rank).map_or(SETUPS[0], |(&setup, _)| setup)
}

impl Side {
    fn ours(plans: &[Plan]) -> Result<Side> {
        let reports = plans.par_iter().enumerate().map(|(n, plan)| sim::run_one(n, plan, None));
        let reports: Vec<Report> = reports.collect::<Result<_, _>>()?;
        Ok(Side::checked(reports.iter()))
    }

    fn checked<'a>(reports: impl Iterator<Item = &'a Report>) -> Side {
        let broken =
            |report: &Report| (!report.verdict.all_held()).then(|| "a broken promise".into());
        Side::of(reports.map(|report| (report, broken(report))), 0)
    }

    /// Only its lags, stall and freeze are the model's.
    fn modelled(scenario: &Scenario, studies: &[Study], model: Model) -> Side {
        let reports = Vec::from_iter(studies.iter().map(|study| {
            let mut report = study.report.clone();
            let felt = scenario.steady().iter().filter_map(|seat| study.felt(model)[seat]);
            let worst = |of: fn(Felt) -> f64| felt.clone().map(of).fold(0.0, f64::max);
            report.figures.worst.insert(Figure::StallPercent, worst(|it| it.stall_percent));
            report.figures.worst.insert(Figure::FreezeMs, worst(|it| it.freeze_ms));
            report
                .figures
                .lags
                .iter_mut()
                .zip(felt)
                .for_each(|(lag, it)| lag.frames = it.lag_frames);
            report
        }));
        Side::of(reports.iter().map(|report| (report, None)), 0)
    }

    fn theirs(plans: &[Plan], setup: Setup) -> Result<Side> {
        let races: Vec<_> =
            plans.par_iter().map(|plan| rival::run(plan, setup)).collect::<Result<_>>()?;
        let deepest = races.iter().map(|race| race.deepest_rollback).max().unwrap_or(0);
        Ok(Side::of(races.iter().map(|race| (&race.report, race.mishap.clone())), deepest))
    }

    fn of<'a>(
        races: impl Iterator<Item = (&'a Report, Option<String>)>,
        deepest_rollback: u32,
    ) -> Side {
        let (mut summary, mut mishaps) = (Summary::default(), BTreeMap::new());
        for (index, (report, mishap)) in races.enumerate() {
            summary.add(index, report);
            if let Some(mishap) = mishap {
                *mishaps.entry(mishap).or_default() += 1;
            }
        }
        let tally = summary.scenarios.into_values().next().expect("there is at least one race");
        Side { tally, mishaps, deepest_rollback }
    }

    /// Not a number if no race had that figure.
    pub fn median(&self, figure: Figure) -> f64 {
        self.tally.figures.get(&figure).map_or(f64::NAN, Spread::median)
    }

    pub fn p99(&self, figure: Figure) -> f64 {
        self.tally.figures.get(&figure).map_or(f64::NAN, Spread::p99)
    }
}
