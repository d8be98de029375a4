//! Twins do what their views say, every breach is noticed, and what the search once found stays mended.
//!
//! To keep another find, put the file that `skidline search --adversary --out` wrote into `found/`.

use std::collections::BTreeSet;
use std::path::Path;

use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{self, Breach, Finished, Passage, Sim, run_many, run_one};
use skidline_lab::trace::{Entry, Outcome};
use skidline_sync::Seats;

use crate::race::{NEAR, seat};

const TWINS: &str = "kind = 'lie', lie = 'adversary'";

fn plan(players: usize, faults: &[&str]) -> Plan {
    let faults = Vec::from_iter(faults.iter().map(|fault| format!("{{ {fault} }}"))).join(", ");
    let text = format!("seconds = 4\nplayers = {players}\nfault = [{faults}]\n{NEAR}");
    let mut scenario = Scenario::parse(&text).unwrap();
    scenario.network.loss = 0.0;
    Plan::new(scenario, Seed(1))
}

fn breaches(finished: &Finished, plan: &Plan) -> BTreeSet<Breach> {
    finished.breaches(plan).into_iter().map(|(breach, _)| breach).collect()
}

#[test]
fn twins_that_see_different_things_sign_the_same_inputs_and_all_reach_the_result() {
    let views = "views = [[0, 1, 3], [4, 6, 7]]";
    let plan = plan(8, &[&format!("{TWINS}, seats = [2, 5], at_s = 1, {views}")]);
    let report = run_one(0, &plan, None).unwrap();
    assert!(report.verdict.all_held(), "{}", report.verdict);
    assert_eq!((report.outcome(), report.figures.suspensions), (Outcome::Finished, 0));
    let second = &sim::run(&plan).twins[0];
    let settles = second.traces[seat(2)].iter();
    assert!(settles.filter(|line| matches!(line.entry, Entry::Settle { .. })).count() > 200);
}

#[test]
fn twins_that_fork_void_the_race() {
    let keys = "views = [[0, 1, 3], [4, 5, 6, 7]], forks = true, \
        rule = [{ action = 'alter', part = 'mark', to = [], twin = 1 }]";
    let plan = plan(8, &[&format!("{TWINS}, seats = [2], at_s = 1, {keys}")]);
    assert_eq!(run_one(0, &plan, None).unwrap().outcome(), Outcome::Void);
}

#[test]
fn a_seat_is_heard_only_in_its_views_and_by_everyone_once_they_are_over() {
    let plan =
        plan(5, &[&format!("{TWINS}, seats = [2], at_s = 1, for_s = 1, views = [[0], [3]]")]);
    let mut told = [Seats::NONE; 3];
    let mut sim = Sim::new(&plan);
    sim.tap(|packet| {
        let ms = packet.racing_for.unwrap_or_default().as_millis() as usize;
        if packet.from == seat(2) && (100..900).contains(&(ms % 1000)) && ms < 3000 {
            told[ms / 1000].insert(packet.to);
        }
        Passage::Pass
    });
    sim.finish();
    let all = Seats::first(5).without(seat(2));
    assert_eq!(told, [all, [0, 3].map(seat).into_iter().collect(), all]);
}

/// Each race here is beyond what must be survived, and is then judged as if it had not been.
#[test]
fn every_breach_is_noticed_but_only_where_its_assumption_holds() {
    use Breach::*;
    let as_if = plan(4, &[&format!("{TWINS}, seats = [3]")]);
    let half = format!("{TWINS}, seats = [2, 3], at_s = 1, views = [[0], [1]]");
    let cases = [
        (vec![&half, "kind = 'cut', seats = [0], others = [1], at_s = 1"], {
            vec![ForkedLog, TwoResults]
        }),
        // After a cut, whether the twins' shared marks remove anyone depends on which of them signs first.
        (vec![&half, "kind = 'kill', seats = [0], at_s = 1"], vec![RemovedRival]),
        (vec![&half, "kind = 'kill', seats = [0, 1], at_s = 1"], vec![DeniedResult]),
        (vec![&half, "kind = 'lie', lie = 'equivocate', seats = [2]"], vec![FalseVoid]),
    ];
    for (faults, expected) in cases {
        let real = plan(4, &faults);
        let finished = sim::run(&real);
        assert_eq!(breaches(&finished, &real), BTreeSet::new());
        let found = breaches(&finished, &as_if);
        assert!(expected.iter().all(|breach| found.contains(breach)), "{faults:?}: {found:?}");
    }
}

/// Two liars of five are a minority, though with the seat that has left they are half of six.
#[test]
fn the_faulty_are_counted_among_the_members_of_the_moment() {
    let gang = format!("{TWINS}, seats = [3, 4]");
    let faults = [&gang, "kind = 'quit', seats = [5], at_s = 0.5"];
    let real = plan(6, &[faults[0], faults[1], "kind = 'kill', seats = [0], at_s = 2"]);
    let finished = sim::run(&real);
    assert_eq!(breaches(&finished, &real), BTreeSet::new());
    assert!(breaches(&finished, &plan(6, &faults)).contains(&Breach::RemovedRival));
}

#[test]
fn delays_that_add_up_to_too_much_leave_their_seats_untimely() {
    let delay = |times| format!("kind = 'delay', seats = [0], others = [1], ms = 200, {times}");
    let timely =
        |second| plan(5, &[&delay("at_s = 1, for_s = 1"), &delay(second)]).scenario.timely();
    assert_eq!(timely("at_s = 2"), Seats::first(5));
    assert_eq!(timely("at_finish = true"), Seats::first(5));
    assert_eq!(timely("at_s = 1.9"), Seats::first(5) - Seats::first(2));
}

#[test]
fn every_race_in_which_twins_once_did_harm_keeps_every_promise() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/liars/found");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    let found = |race: usize| {
        let text = std::fs::read_to_string(&files[race]).unwrap();
        let seed = text.lines().next().and_then(|line| line.strip_prefix("# seed ")).unwrap();
        let name = files[race].file_name().unwrap().to_string_lossy().into_owned();
        Plan::new(Scenario { name, ..Scenario::parse(&text).unwrap() }, Seed(seed.parse().unwrap()))
    };
    let summary = run_many(files.len(), found, None, |_, _| {}).unwrap();
    assert!(!files.is_empty() && summary.all_held(), "{summary}");
}
