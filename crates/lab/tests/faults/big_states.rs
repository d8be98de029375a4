//! A big state comes as fast as the lines allow, and costs those who serve it nothing.

use skidline_lab::cores::on_all_cores;
use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_sync::Seats;

use crate::race::{Race, plans, seat};

fn rejoins_within(uplink_kbit: f64, limit_ms: f64) {
    on_all_cores(plans("more/big-state", 2), |Plan { mut scenario, seed, .. }| {
        scenario.network.uplink_kbit = uplink_kbit;
        let race = Race::run(&Plan::new(scenario, seed));
        race.untouched(Seats::USUAL.without(seat(6)));
        let figures = [Figure::RejoinMs, Figure::StallPercent].map(|it| race.figure(it));
        assert!(figures[0] <= limit_ms && figures[1] < 1.0, "{figures:?}");
    });
}

#[test]
fn a_mebibyte_takes_a_second_and_a_half_on_fast_lines() {
    rejoins_within(10_000.0, 1_500.0);
}

#[test]
fn lines_with_little_or_nothing_to_spare_are_not_overrun() {
    rejoins_within(1_000.0, 4_000.0);
    rejoins_within(2_500.0, 3_000.0);
}
