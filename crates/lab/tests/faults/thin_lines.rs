//! Uplinks that have less room than a race usually takes cost some lag, and nobody a place in the race.

use skidline_lab::figures::Felt;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;

use crate::race::{Race, plans};

/// What each seat felt in two races of 12 s, in which nobody was put out.
fn felt(name: &str, change: impl Fn(&mut Scenario)) -> Vec<Vec<Felt>> {
    let race = |Plan { mut scenario, seed, .. }| {
        scenario.seconds = 12.0;
        change(&mut scenario);
        let figures = Race::run(&Plan::new(scenario, seed)).report.figures;
        assert_eq!(figures.suspensions, 0);
        Vec::from_iter(figures.felt.0.into_iter().flatten())
    };
    plans(&format!("more/{name}"), 2).map(race).collect()
}

#[track_caller]
fn stall_under(percent: f64, races: &[Vec<Felt>]) {
    assert!(races.iter().flatten().all(|it| it.stall_percent < percent), "{races:?}");
}

#[test]
fn a_race_runs_with_every_uplink_at_256_kbit() {
    stall_under(2.0, &felt("all-on-256", |_| {}));
}

#[test]
fn four_share_one_mbit_and_nine_share_three() {
    stall_under(2.0, &felt("four-share-1000", |_| {}));
    stall_under(2.0, &felt("nine-share-3000", |_| {}));
}

#[test]
fn on_a_lan_housemates_do_not_hide_the_queue_of_their_line() {
    let races = felt("four-share-1000", |it| {
        (it.network.lan_ms, it.seats[0].uplink_kbit) = (Some(0.5), Some(500.0));
    });
    stall_under(2.0, &races);
    assert!(races.iter().all(|it| it[0].lag_frames < 14.0), "{races:?}");
}

#[test]
fn one_on_192_kbit_races_through_two_neighbours_with_little_lag() {
    let races = felt("one-on-192", |_| {});
    stall_under(2.0, &races);
    assert!(races.iter().all(|it| it[0].lag_frames < 9.5), "{races:?}");
}

#[test]
fn one_on_128_kbit_races_too_and_loses_fewer_inputs_if_it_remembers_that() {
    let lost = |is_known| {
        let races = felt("one-on-192", |it| {
            (it.seats[0].uplink_kbit, it.seats[0].thin_line) = (Some(128.0), is_known);
        });
        stall_under(3.0, &races);
        races.iter().map(|it| it[0].lost_inputs).sum::<usize>()
    };
    let [unknown, known] = [false, true].map(lost);
    assert!(known < unknown, "{known} and {unknown}");
}
