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

/// They took 14.5 and 9.3 s while the first pieces cut the pace for good, and a beat had room for only two.
#[test]
fn two_servers_fill_their_thin_lines() {
    for (uplink_kbit, limit_ms) in [(500.0, 12_700.0), (1_000.0, 7_500.0)] {
        let Plan { mut scenario, seed, .. } =
            plans("holes/a-fetch-of-forty-seconds", 1).next().unwrap();
        (scenario.network.uplink_kbit, scenario.seconds) = (uplink_kbit, 22.0);
        let rejoin_ms = Race::run(&Plan::new(scenario, seed)).figure(Figure::RejoinMs);
        assert!(rejoin_ms < limit_ms, "{rejoin_ms} ms on {uplink_kbit} kbit/s");
    }
}
