//! The attacks that broke the first design, from `scenarios/findings`. One liar may cost the
//! others only so much, and never their seats or the result.

use skidline_lab::figures::Figure;
use skidline_lab::trace::Entry;

use crate::race::{FAR, GANGS, NEAR, Race, lie, seat};

fn races(name: &str) -> impl Iterator<Item = Race> {
    Race::found(name, 1..=3)
}

fn costs_little(name: &str) {
    costs_at_most(name, 3.0);
}

fn costs_at_most(name: &str, stall_percent: f64) {
    // A frame waits for the word of half of the members, which across the world is 4 frames with no liar.
    let lag = if name.ends_with("world") { 13.0 } else { 8.0 };
    for race in races(name) {
        race.assert_bystanders_unharmed();
        let bounds = [
            (Figure::StallPercent, stall_percent),
            (Figure::FreezeMs, 700.0),
            (Figure::LagMedianFrames, lag),
        ];
        for (figure, most) in bounds {
            let value = race.report.figures[figure];
            assert!(value <= most, "{}: {value}", figure.label());
        }
    }
}

#[test]
fn bursts_cost_little() {
    costs_little("bursts-metro");
}

#[test]
fn peeking_costs_little() {
    costs_little("peek-metro");
}

#[test]
fn offers_that_only_some_hear_cost_little() {
    ["stonewall-metro", "stonewall-world"].into_iter().for_each(costs_little);
}

/// This misses the aim of 3%, which in so short a race is less than two dropouts cost across the
/// world. See `journal/budgets.md`. The bound only keeps it from getting worse.
#[test]
fn an_ambush_freezes_nobody_for_long() {
    costs_at_most("ambush-world", 15.0);
}

/// A farewell is a mark, so to tell two is to equivocate.
#[test]
fn two_farewells_are_a_proof_against_the_liar() {
    for race in ["scapegoat-metro", "scapegoat-world"].into_iter().flat_map(races) {
        assert_eq!(race.cheater(), Some(seat(3)));
        race.assert_one_result_at_all_honest();
        race.assert_no_honest_seat(skidline_sync::Change::Suspend);
    }
}

#[test]
fn a_false_delay_gives_no_rival_one() {
    for (network, gang) in [NEAR, FAR].into_iter().flat_map(|it| GANGS.map(|gang| (it, gang))) {
        let race = Race::run(network, 12, 1, &[&lie("false_delay", gang, "at_s = 1")]);
        race.assert_finished_by_all_honest();
        race.assert_no_honest_seat(skidline_sync::Change::Suspend);
        for seat in skidline_sync::Seats::USUAL - race.liars() {
            assert!(!race.entries(seat).any(|it| matches!(it, Entry::Delay { .. })), "seat {seat}");
        }
    }
}
