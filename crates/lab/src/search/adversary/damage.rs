//! What one race cost the honest seats.

use std::fmt;
use std::ops::Index;

use skidline_sync::{Outcome, Seats};

use crate::check::Promise;
use crate::figures::Figure;
use crate::plan::Plan;
use crate::report::Report;
use crate::scenario::{FaultKind, Scenario};
use crate::sim::{Breach, Ledger, run_judged};

/// What no liar may be able to do, from bad to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// With the network left alone, a steady seat was suspended or had an input dropped.
    BenchedRival,
    BrokenPromise,
    Breach(Breach),
    Panic,
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Harm::BenchedRival => "a benched rival",
            Harm::BrokenPromise => "a broken promise",
            Harm::Breach(Breach::DeniedResult) => "a denied result",
            Harm::Breach(Breach::RemovedRival) => "a removed rival",
            Harm::Breach(Breach::FalseVoid) => "an honest key named",
            Harm::Breach(Breach::ForkedLog) => "a forked log",
            Harm::Breach(Breach::TwoResults) => "two results",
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

/// Roughly how a race went. The search keeps races of every course, so that it goes on to new ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Course {
    is_void: bool,
    has_removal: bool,
    held: [bool; Promise::ALL.len()],
    /// These three are counted in powers of two.
    suspensions: u32,
    rulings: u32,
    rounds: u32,
}

/// The damage of one race. A void that names a liar is none.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    pub harm: Option<Harm>,
    /// The harm in detail: a line or two for each promise that broke.
    pub details: String,
    pub is_void: bool,
    /// Nothing but lies befell the race, so its costs are the liars' doing.
    pub is_calm: bool,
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
        match run_judged(0, plan, None) {
            Ok((report, breach, ledger)) => {
                Damage::reported(&report, breach, &ledger, &plan.scenario)
            }
            Err(_) => Damage { harm: Some(Harm::Panic), ..Damage::default() },
        }
    }

    fn reported(
        report: &Report,
        breach: Option<Breach>,
        ledger: &Ledger,
        scenario: &Scenario,
    ) -> Damage {
        let steady = scenario.steady();
        let is_calm = scenario.faults.iter().all(|fault| fault.kind == FaultKind::Lie);
        let is_hindered =
            scenario.faults.iter().any(|it| matches!(it.kind, FaultKind::Delay | FaultKind::Cut));
        let Report { statement, verdict, figures, .. } = report;
        let is_void =
            statement.as_ref().is_some_and(|it| matches!(it.outcome, Outcome::Void { .. }));
        let removed: Seats = statement.iter().flat_map(|it| it.removed.iter().copied()).collect();
        let first =
            |promise| verdict.violations.iter().filter(move |it| it.promise == promise).take(2);
        let shown = Promise::ALL.into_iter().flat_map(first);
        let mut details: String = shown.map(|it| format!("{it}\n")).collect();
        let benched = !is_void
            && !is_hindered
            && (figures.dropped_percent > 0.0 || !(removed & steady).is_empty());
        if benched {
            details += &format!(
                "{:.3}% of the steady seats' inputs did not count, and {} of them were removed\n",
                figures.dropped_percent,
                (removed & steady).len()
            );
        }
        let harm = if let Some(breach) = breach {
            Some(Harm::Breach(breach))
        } else if !verdict.all_held() {
            Some(Harm::BrokenPromise)
        } else {
            benched.then_some(Harm::BenchedRival)
        };
        let measured = |cost: Cost| figures.worst.get(&cost.figure()).filter(|_| !is_void).copied();
        let costs = Cost::ALL.map(|cost| measured(cost).unwrap_or(0.0));
        let bits = |count: usize| (usize::BITS - count.leading_zeros()).min(4);
        let course = Course {
            is_void,
            held: Promise::ALL.map(|promise| verdict.held(promise)),
            has_removal: figures.removals > 0,
            suspensions: bits(figures.suspensions),
            rulings: bits(ledger.height()),
            rounds: bits(ledger.most_rounds as usize),
        };
        Damage { harm, details, is_void, is_calm, costs, course }
    }
}
