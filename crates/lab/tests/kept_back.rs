//! Cheaters who race on, and keep back their votes or their words.

use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Sim};
use skidline_lab::trace::Entry;
use skidline_sync::{Frame, RaceResult, Seat};

fn race(name: &str) -> (Plan, Finished) {
    let path = format!("../../scenarios/holes/{name}.toml");
    let plan = Plan::new(Scenario::load(path.as_ref()).unwrap(), Seed(1));
    let finished = Sim::new(&plan).finish();
    (plan, finished)
}

/// Each frame after which seat 0 settled none for a second, in a race that ends with a result.
fn stops(name: &str) -> Vec<Frame> {
    let (record, seat) = (race(name).1.record, Seat::new(0).unwrap());
    assert!(record.results[seat].is_some());
    let settled = Vec::from_iter(record.traces[seat].iter().filter_map(|line| match line.entry {
        Entry::Settle { frame, .. } => Some((line.t, frame)),
        _ => None,
    }));
    settled.windows(2).filter(|it| it[1].0 - it[0].0 > 1_000_000).map(|it| it[0].1).collect()
}

#[test]
#[should_panic(expected = "known issue L21")]
fn a_race_waits_fifteen_seconds_past_its_standings_until_the_votes_come() {
    let stops = stops("half-keep-back-their-votes");
    assert!(matches!(stops[..], [Frame(960..=1020)]), "known issue L21: {stops:?}");
}

#[test]
fn a_minority_of_five_starves_no_rivals_game() {
    assert_eq!(stops("two-of-five-keep-back-their-words"), []);
}

#[test]
fn three_of_five_who_will_not_hear_a_rival_do_not_remove_it() {
    let (plan, finished) = race("three-accusers-after-four-leaves");
    let files = finished.record.results.0.iter().flatten();
    let mut results =
        files.map(|it| RaceResult::from_json(it).unwrap().verify(&plan.roster).unwrap());
    assert!(results.all(|it| !it.removed.contains(&Seat::new(4).unwrap())), "it is removed");
}
