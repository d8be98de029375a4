use std::collections::BTreeSet;

use super::*;
use crate::report::Report;
use crate::scenario::{Fault, FaultKind, Lie, Onset};
use crate::sim::run_many;

fn drawn() -> impl Iterator<Item = Scenario> {
    (0..2000).map(|index| plan(Seed(1), index).scenario)
}

#[test]
fn every_drawn_scenario_is_valid_and_comes_back_from_its_file() {
    drawn().for_each(|scenario| assert_eq!(Scenario::parse(&scenario.to_toml()), Ok(scenario)));
}

#[test]
fn every_fault_and_lie_is_drawn_at_the_start_in_the_race_and_at_the_finish() {
    let faults: Vec<_> = drawn().flat_map(|scenario| scenario.faults).collect();
    let onset = |fault: &Fault| match fault.onset() {
        Onset::Racing(_) => None,
        other => Some(other),
    };
    let mut seen: Vec<_> =
        faults.iter().map(|f| format!("{:?}", (f.kind, f.lie, onset(f)))).collect();
    seen.sort();
    seen.dedup();
    // Ten faults and thirteen lies with three onsets each, and `absent`.
    assert_eq!(seen.len(), (10 + 13) * 3 + 1);
}

#[test]
fn every_size_of_race_and_both_ends_of_each_setting_are_drawn() {
    let all: Vec<_> = drawn().collect();
    let range = |of: fn(&Scenario) -> usize| {
        all.iter().map(of).min().unwrap()..=all.iter().map(of).max().unwrap()
    };
    assert_eq!(range(|it| it.players), 2..=8);
    assert_eq!(range(|it| it.config.input_delay.into()), 0..=12);
    assert_eq!(range(|it| it.config.max_rollback.into()), 0..=8);
    assert_eq!(range(|it| it.config.checkpoint_interval.into()), 120..=600);
    assert_eq!(range(|it| it.config.rejoin_window_s as usize), 2..=20);
}

#[test]
fn liars_stay_within_what_can_be_survived() {
    for scenario in drawn() {
        let liars = scenario.named_by(|fault| fault.kind == FaultKind::Lie).len();
        let two_faced = scenario.faults.iter().any(|fault| fault.lie == Some(Lie::DoubleVote));
        assert!(liars <= 3 && (liars == 1 || !two_faced));
        assert!(liars == 0 || scenario.players >= 4 && scenario.players > 2 * liars);
        assert!(liars < 2 || scenario.steady().len() > liars);
    }
}

#[test]
fn the_wide_search_draws_what_the_usual_one_does_not() {
    let all = Vec::from_iter((0..600).map(|index| wide_plan(None, Seed(1), index).scenario));
    all.iter().for_each(|it| assert_eq!(Scenario::parse(&it.to_toml()).as_ref(), Ok(it)));
    for players in 2..=12 {
        assert!(all.iter().any(|it| it.players == players && it.game.stick_bits > 0));
    }
    let has = |it: &Scenario, kind| it.faults.iter().any(|fault| fault.kind == kind);
    for met in [FaultKind::Cut, FaultKind::Hitch, FaultKind::Kill] {
        assert!(all.iter().any(|it| it.name == "leaves" && has(it, met)));
    }
    let faults = || all.iter().flat_map(|it| &it.faults);
    assert!(faults().any(|it| it.kind == FaultKind::Hitch && it.for_s > Some(12.0)));
    assert!(
        faults().flat_map(|it| &it.rules).flat_map(|it| &it.edits).any(|it| it.field == "fair")
    );
}

#[test]
fn a_drawn_ending_removes_the_seat_that_is_gone_and_keeps_the_one_that_is_back() {
    let plan_of = |index| ending_plan(None, Seed(1), index);
    let mut judged = BTreeSet::new();
    let judge = |index, report: &Report| {
        let scenario = plan_of(index).scenario;
        assert_eq!(Scenario::parse(&scenario.to_toml()).as_ref(), Ok(&scenario));
        let Some(statement) = &report.statement else { return };
        let gone = scenario.faults[0].seats.filter(|_| scenario.name != "returns");
        assert_eq!(statement.removed, Vec::from_iter(gone), "race {index}");
        judged.insert(scenario.name);
    };
    run_many(24, plan_of, None, judge).unwrap();
    assert_eq!(judged.len(), 3);
}
