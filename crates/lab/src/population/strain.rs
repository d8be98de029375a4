//! What the usual population leaves out: shared and narrow lines, slow games, and what earlier races have shown.
//!
//! All of it has dice of its own, so a seed has nearly the same players with it and without.

use rand::RngExt;
use skidline_sync::Seats;

use super::{Line, any, pick};
use crate::scenario::{Scenario, SeatSpec};
use crate::seed::Dice;

/// How many players of a race are behind one router, each with its share of the races.
const HOUSEHOLDS: [(usize, u32); 4] = [(0, 70), (2, 18), (3, 6), (4, 6)];
const SHARED_KBIT: [f64; 4] = [600.0, 1000.0, 2000.0, 5000.0];
/// The share of the other players whose uplink is throttled.
const NARROW: f64 = 0.08;
const LAN_MS: f64 = 0.5;
/// The share of 60 Hz games whose physics and drawing together take this long, which is over half a refresh.
const SLOW: f64 = 0.15;
const SLOW_US: std::ops::Range<u32> = 8_500..12_000;

/// Puts the first seats on one line, and gives them.
pub(super) fn share_a_line(scenario: &mut Scenario, lines: &mut [Line], dice: &mut Dice) -> Seats {
    let household = Seats::first(pick(dice, &HOUSEHOLDS).min(scenario.players - 1));
    let Some(owner) = household.iter().next().filter(|_| household.len() > 1) else {
        return Seats::NONE;
    };
    let line = [any(dice, &SHARED_KBIT), 8000.0, any(dice, &[100.0, 250.0, 400.0])];
    for seat in household {
        let spec = &mut scenario.seats[seat.index()];
        [spec.uplink_kbit, spec.downlink_kbit, spec.queue_ms] =
            line.map(|it| (seat == owner).then_some(it));
        (spec.uplink_trace, spec.downlink_trace) = (None, None);
        spec.line_of = (seat != owner).then_some(owner);
        scenario.network.region[seat.index()] = scenario.network.region[owner.index()];
        // Each keeps its own way to the router.
        lines[seat.index()] = match lines[seat.index()] {
            Line::Cellular => Line::Wifi,
            Line::Thin => Line::Wired,
            line => line,
        };
    }
    scenario.network.lan_ms = Some(LAN_MS);
    household
}

pub(super) fn throttle(spec: &mut SeatSpec, line: &mut Line, dice: &mut Dice) {
    if dice.random_bool(NARROW) {
        *line = Line::Narrow;
        let SeatSpec { seat, step_us, display_hz, clock_ppm, .. } = *spec;
        *spec = SeatSpec { step_us, display_hz, clock_ppm, ..line.spec(seat, &[], dice) };
    }
}

/// Gives the seats whose games are now slow.
pub(super) fn slow_down(scenario: &mut Scenario, dice: &mut Dice) -> Seats {
    scenario.everyone().filter(|seat| {
        let spec = &mut scenario.seats[seat.index()];
        let is_slow = spec.display_hz == Some(60.0) && dice.random_bool(SLOW);
        if is_slow {
            spec.step_us = Some(dice.random_range(SLOW_US));
        }
        is_slow
    })
}

/// Gives a player the record that its earlier races may have left. A fifth have had none.
pub(super) fn remember(spec: &mut SeatSpec, line: Line, dice: &mut Dice) {
    let spiky = match line {
        Line::PoorWifi | Line::Cellular => 0.9,
        Line::Wifi => 0.15,
        Line::Wired | Line::Thin | Line::Narrow => 0.0,
    };
    let has_raced = dice.random_bool(0.8);
    spec.spiky_line = dice.random_bool(spiky) && has_raced;
}
