//! The checker on a real race's folder, result files and their signatures included.

use std::fs;

use skidline_kart::Skidline;
use skidline_lab::check::Promise;
use skidline_lab::game::Maker;
use skidline_lab::plan::Plan;
use skidline_lab::record::{FaultLine, Record};
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim;
use skidline_lab::trace::Entry;
use skidline_sync::{Frame, Hash};

#[test]
fn a_real_race_passes_until_a_result_is_changed() {
    let scenario = Scenario::parse("seconds = 5").unwrap();
    let folder = tempfile::tempdir().unwrap();
    sim::run(&Plan::new(scenario, Seed(1))).record.write(folder.path()).unwrap();
    let verdict = || Report::read(folder.path(), Maker::of::<Skidline>()).unwrap().verdict;
    assert!(verdict().all_held(), "{}", verdict());

    let path = folder.path().join("seat-4.result.json");
    let mut result: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let signature = result["signatures"].as_object_mut().unwrap().values_mut().next().unwrap();
    *signature = "00".repeat(64).into();
    for spoiled in [result.to_string(), "not a result".into()] {
        fs::write(&path, spoiled).unwrap();
        assert!(!verdict().held(Promise::Result));
    }
}

#[test]
fn a_result_passes_only_if_the_replays_confirm_it() {
    let plan = Plan::new(Scenario::parse("seconds = 5\nplayers = 3").unwrap(), Seed(1));
    let mut record = sim::Sim::new(&plan).with_replays().finish().record;
    assert!(Report::of(&record).unwrap().verdict.all_held());

    for replay in &mut record.replays.as_mut().unwrap().0 {
        replay.truncate(replay.len() / 2);
    }
    let verdict = Report::of(&record).unwrap().verdict.to_string();
    assert!(verdict.contains("the replays do not confirm the result"), "{verdict}");
}

#[test]
fn a_result_that_is_lost_to_a_known_issue_is_not_said_to_have_held() {
    let races = [
        ("X2", "players = 5\nfault = [{ kind = 'kill', seats = [0, 1], at_s = 1 }]"),
        (
            "X3",
            "players = 2\nfault = [{ kind = 'kill', seats = [0], at_s = 1, for_s = 1, disk = 'empty' }]",
        ),
    ];
    for (bug, keys) in races {
        let plan = Plan::new(Scenario::parse(&format!("seconds = 5\n{keys}")).unwrap(), Seed(1));
        let summary = sim::run_many(1, |_| plan.clone(), None, |_, _| {}).unwrap();
        let said = summary.to_string();
        assert!(summary.all_held() && !said.contains("every promise held"), "{said}");
        assert!(said.contains(&format!("known issues: {bug} in 1")), "{said}");
    }
}

/// A liar and a seat that has had a glitch are a quorum of three, but that explains no missing input.
#[test]
fn a_result_is_held_to_its_replays_whoever_could_have_signed_it() {
    let text = "seconds = 5\nplayers = 3\nfault = [{ kind = 'glitch', seats = [0], at_s = 60 }, \
        { kind = 'lie', lie = 'frame_ahead', seats = [2] }]";
    let plan = Plan::new(Scenario::parse(text).unwrap(), Seed(1));
    let mut record = sim::Sim::new(&plan).with_replays().finish().record;
    assert!(Report::of(&record).unwrap().verdict.all_held());

    record.replays.as_mut().unwrap().0.iter_mut().for_each(|it| it.truncate(it.len() / 2));
    assert!(!Report::of(&record).unwrap().verdict.held(Promise::Result));
}

#[test]
fn a_second_glitch_spoils_only_its_own_seats_state() {
    let text = include_str!("../../../scenarios/holes/two-repeating-glitches.toml");
    let plan = |race| Plan::new(Scenario::parse(text).unwrap(), Seed(1).of_race(race));
    let holds = |_, it: &Report| assert!(it.verdict.held(Promise::State), "{}", it.verdict);
    sim::run_many(4, plan, None, holds).unwrap();
}

fn record_of(text: &str, seed: u64) -> Record {
    let plan = Plan::new(Scenario::parse(text).unwrap(), Seed(seed));
    let record = sim::Sim::new(&plan).with_replays().finish().record;
    assert!(Report::of(&record).unwrap().verdict.violations.is_empty());
    record
}

fn flags(record: &Record, words: &str) -> bool {
    let violations = Report::of(record).unwrap().verdict.violations;
    violations.iter().any(|it| it.to_string().contains(words))
}

#[test]
fn a_stick_excuses_no_wrong_state_from_before_the_fork() {
    let text = "seconds = 8\nplayers = 4\ngame.stick_bits = 8\nfault = [\
        { kind = 'lie', lie = 'adversary', seats = [3], at_s = 0.5 }, \
        { kind = 'lie', lie = 'equivocate', seats = [3], at_s = 4 }]";
    let mut record = record_of(text, 1);
    for line in &mut record.traces.0[0] {
        if let Entry::Settle { frame: Frame(100), hash, .. } = &mut line.entry {
            *hash = Hash::of(b"wrong");
        }
    }
    assert!(flags(&record, "frame 100"));
}

#[test]
fn a_liar_that_calls_standings_fair_excuses_no_old_ones() {
    let text = include_str!("../../../scenarios/holes/a-liar-calls-standings-unfair.toml");
    let mut record = record_of(text, 5175415357940665408);
    record.scenario = Some(text.replace("change = \"set\"", "change = \"set\"\nvalue = 1"));
    assert!(flags(&record, "lacks the last standings"));
}

#[test]
fn a_blip_excuses_no_leaver_that_was_kept_needlessly() {
    let text = include_str!("../../../scenarios/holes/a-leaver-outwaits-a-hung-game.toml");
    let mut record = record_of(text, 1);
    let blip = "at_s = 21, for_s = 0.1, kind = 'cut', direction = 'in'";
    record.scenario = Some(text.replace("at_s = 0.9, kind = \"hitch\"", blip));
    record.faults.retain(|it| it.fault != 0);
    let lines = [(22_900_000, true), (23_000_000, false)];
    record.faults.extend(lines.map(|(t, on)| FaultLine { t, fault: 0, on, clock: None }));
    assert!(flags(&record, "seat 2, frame"));
}
