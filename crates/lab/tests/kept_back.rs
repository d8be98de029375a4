//! Cheaters who race on, and keep back their votes or their words.

use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::Sim;
use skidline_lab::trace::Entry;
use skidline_sync::{Frame, Seat};

/// Each frame after which seat 0 settled none for a second, in a race that ends with a result.
fn stops(race: &str) -> Vec<Frame> {
    let path = format!("../../scenarios/holes/{race}.toml");
    let plan = Plan::new(Scenario::load(path.as_ref()).unwrap(), Seed(1));
    let (record, seat) = (Sim::new(&plan).finish().record, Seat::new(0).unwrap());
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
