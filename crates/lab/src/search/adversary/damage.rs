//! What one race cost the honest seats.

use std::fmt;
use std::ops::Index;

use skidline_sync::wire::quorum;
use skidline_sync::{Outcome, Seats};

use crate::figures::Figure;
use crate::plan::Plan;
use crate::report::Report;
use crate::sim::run_one;

/// What no liar may be able to do, from bad to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// A steady seat was suspended or removed, or had an input dropped.
    BenchedRival,
    BrokenPromise,
    DeniedResult,
    Panic,
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Harm::BenchedRival => "a benched rival",
            Harm::BrokenPromise => "a broken promise",
            Harm::DeniedResult => "a denied result",
            Harm::Panic => "a panic",
        })
    }
}

/// What a liar may cost the others, within bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cost {
    Stall,
    Freeze,
    Lag,
}

impl Cost {
    pub const ALL: [Cost; 3] = [Cost::Stall, Cost::Freeze, Cost::Lag];

    pub fn figure(self) -> Figure {
        [Figure::StallPercent, Figure::FreezeMs, Figure::LagMedianFrames][self as usize]
    }
}

/// Roughly how a race went: its suspensions, up to three, and whether anyone was removed.
pub(super) type Course = (usize, bool);

/// The damage of one race. A void that names a liar is none.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    pub harm: Option<Harm>,
    /// The harm in detail, a line for each thing.
    pub details: String,
    pub is_void: bool,
    costs: [f64; 3],
    pub(super) course: Course,
}

impl Index<Cost> for Damage {
    type Output = f64;
    fn index(&self, cost: Cost) -> &f64 {
        &self.costs[cost as usize]
    }
}

impl Damage {
    /// Runs the race.
    pub fn of(plan: &Plan) -> Damage {
        match run_one(0, plan, None) {
            Ok(report) => Damage::reported(&report, plan.scenario.steady(), plan.roster.seats()),
            Err(_) => Damage { harm: Some(Harm::Panic), ..Damage::default() },
        }
    }

    fn reported(report: &Report, steady: Seats, all: Seats) -> Damage {
        let Report { statement, verdict, figures, .. } = report;
        let is_void =
            statement.as_ref().is_some_and(|it| matches!(it.outcome, Outcome::Void { .. }));
        let removed: Seats = statement.iter().flat_map(|it| it.removed.iter().copied()).collect();
        let mut details: String = verdict.violations.iter().map(|it| format!("{it}\n")).collect();
        let benched = !is_void && (figures.dropped_percent > 0.0 || !(removed & steady).is_empty());
        if benched {
            details += &format!(
                "{:.3}% of the steady seats' inputs did not count, and {} of them were removed\n",
                figures.dropped_percent,
                (removed & steady).len()
            );
        }
        let harm = if statement.is_none() && steady.len() >= quorum(all.len()) {
            Some(Harm::DeniedResult)
        } else if !verdict.all_held() {
            Some(Harm::BrokenPromise)
        } else {
            benched.then_some(Harm::BenchedRival)
        };
        let measured = |cost: Cost| figures.worst.get(&cost.figure()).filter(|_| !is_void).copied();
        let costs = Cost::ALL.map(|cost| measured(cost).unwrap_or(0.0));
        let course =
            if is_void { (0, false) } else { (figures.suspensions.min(3), figures.removals > 0) };
        Damage { harm, details, is_void, costs, course }
    }
}
