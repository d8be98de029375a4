//! The table's races again, with the faulty seat last of twelve. A row's own demands name seats and
//! count on its quorum, so only the checker's hold here.
//!
//! It runs the first row of each bug, or all that `ONLY` picks. `ONLY=` picks every row.

use std::collections::HashSet;
use std::env;

use skidline_lab::plan::Plan;
use skidline_lab::scenario::FaultKind;
use skidline_lab::sim::run_many;
use skidline_sync::MAX_SEATS;

use crate::race::Reproducer;

#[test]
#[ignore = "takes minutes"]
fn no_fixed_bug_is_back_with_the_faulty_seat_last_of_twelve() {
    let rows = crate::rows_asked_for().filter(|it| it.is_checked && it.slow.is_none());
    // All the rows take half an hour of one core.
    let (mut bugs, is_asked) = (HashSet::new(), env::var("ONLY").is_ok());
    let rows = rows.filter(|row| bugs.insert(row.bug) || is_asked);
    let plans = Vec::from_iter(rows.filter_map(|row| last_of_twelve(row.race)));
    let mut flaws = String::new();
    let note = |_, report: &skidline_lab::report::Report| {
        let first = report.verdict.violations.first();
        flaws.extend(first.map(|it| format!("\n{}: {it}", report.scenario)));
    };
    run_many(plans.len(), |race| plans[race].clone(), None, note).unwrap();
    assert!(!plans.is_empty() && flaws.is_empty(), "of {} races:{flaws}", plans.len());
}

/// The new seats are like a steady one, and lines grow with the number of rivals.
fn last_of_twelve(name: &str) -> Option<Plan> {
    let Reproducer { scenario, found_with, .. } = Reproducer::load(name);
    let liars = scenario.named_by(|it| it.kind == FaultKind::Lie);
    let faulty = liars.iter().chain(scenario.faults.first()?.seats).next()?;
    let mut cast = Vec::from_iter(scenario.everyone().without(faulty));
    cast.resize(MAX_SEATS - 1, scenario.bystanders().iter().next()?);
    cast.push(faulty);
    let mut scenario = scenario.recast(&cast);
    scenario.name = name.into();
    scenario.widen_lines();
    Some(Plan::new(scenario, found_with[0]))
}
