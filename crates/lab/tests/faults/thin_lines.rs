//! Uplinks that have less room than a race usually takes cost some lag, and nobody a place in the race.

use skidline_lab::figures::Felt;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::trace::Entry;

use crate::race::{Race, plans, seats};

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
fn one_on_192_kbit_races_with_little_lag() {
    let races = felt("one-on-192", |_| {});
    stall_under(2.0, &races);
    assert!(races.iter().all(|it| it[0].lag_frames < 9.5), "{races:?}");
}

#[test]
fn one_on_128_kbit_races_too() {
    stall_under(3.0, &felt("one-on-192", |it| it.seats[0].uplink_kbit = Some(128.0)));
}

#[test]
fn three_liars_who_are_all_that_is_outside_a_hall_cannot_make_a_line_narrow() {
    for plan in plans("more/a-faked-queue-in-a-hall", 2) {
        Race::run(&plan).untouched(seats(&[0, 1, 2, 3, 4]));
    }
}

#[test]
fn a_wide_line_that_an_upload_made_seem_narrow_loses_no_input_to_three_liars() {
    for plan in plans("more/an-upload-in-the-countdown", 1) {
        let race = Race::run(&plan);
        race.untouched(seats(&[4, 5, 6, 7]));
        assert_eq!(race.changes(0, 0), []);
        // Only what it signed within a second of the upload is at risk.
        let calm = race.switched(0, false) + 1_000_000;
        let inputs = race.find(0, |entry| match *entry {
            Entry::Input { frame, .. } => Some(frame),
            _ => None,
        });
        let (_, first_safe) = *inputs.iter().find(|it| it.0 > calm).unwrap();
        assert!(race.drops(0, 0).iter().all(|&frame| frame < first_safe));
    }
}
