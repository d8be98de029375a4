//! The attacks that broke the first design, from `scenarios/findings`. One liar may cost the
//! others only so much, and never their seats or the result.

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim;

use crate::race::{Race, seat};

fn races(name: &str) -> impl Iterator<Item = Race> {
    let path = format!("{}/../../scenarios/findings/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::load(path.as_ref()).unwrap();
    (1..=3).map(move |seed| {
        // Shown only if the test fails.
        println!("seed {seed} of {}", scenario.name);
        let plan = Plan::new(scenario.clone(), Seed(seed));
        Race::checked(sim::run(&plan), plan)
    })
}

fn costs_little(name: &str) {
    for race in races(name) {
        race.assert_bystanders_unharmed();
        let bounds = [
            (Figure::StallPercent, 3.0),
            (Figure::FreezeMs, 700.0),
            (Figure::LagMedianFrames, 8.0),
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
    ["stonewall-metro", "stonewall-world", "ambush-world"].into_iter().for_each(costs_little);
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
