//! The checker on a real race's folder, result files and their signatures included.

use std::fs;

use skidline_kart::Skidline;
use skidline_lab::check::Promise;
use skidline_lab::game::Maker;
use skidline_lab::plan::Plan;
use skidline_lab::report::Report;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim;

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
