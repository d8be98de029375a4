//! Forks that a liar hides, and work that it makes. `journal/forks.md` has the reason for each.

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim;
use skidline_sync::{Change, Seats};

use crate::race::{ALONE, FAR, GANGS, NEAR, Race, lie, removed_by};

/// The race is void and names a liar, and no honest seat was removed, made to load or left without that.
fn assert_only_the_forker_pays(race: &Race) {
    assert!(race.liars().contains(race.cheater().expect("void")));
    race.assert_one_result_at_all_honest();
    for seat in Seats::USUAL - race.liars() {
        assert_eq!(race.loads(seat), [], "seat {seat}");
    }
}

#[test]
fn a_smothered_fork_removes_no_rival() {
    Race::found("smother-metro", 1..=3).for_each(|race| assert_only_the_forker_pays(&race));
}

#[test]
fn a_smothered_fork_denies_no_result() {
    Race::found("smother-deny-metro", 1..=3).for_each(|race| assert_only_the_forker_pays(&race));
}

#[test]
fn a_race_is_not_finished_on_a_smothered_fork() {
    Race::found("smother-finish-metro", 1..=3).for_each(|race| assert_only_the_forker_pays(&race));
}

/// The race ends at the first fork, so the later ones are never tried.
#[test]
fn smothered_forks_remove_no_rivals_one_by_one() {
    let text = include_str!("../../../../scenarios/findings/smother-cascade-world.toml");
    for seed in 1..=3 {
        let plan = Plan::new(Scenario::parse(text).unwrap(), Seed(seed));
        assert_only_the_forker_pays(&Race::held(sim::run(&plan), plan));
    }
}

#[test]
fn a_hidden_fork_comes_to_light_before_anyone_votes_against_its_victims() {
    for (network, gang) in [NEAR, FAR].into_iter().flat_map(|it| GANGS.map(|gang| (it, gang))) {
        for (seconds, keys) in [(20, "at_s = 1"), (8, "at_s = 3, others = [2]")] {
            let faults = [&*lie("hide_fork", gang, keys)];
            let liars: Vec<usize> = serde_json::from_str(gang).unwrap();
            let race = Race::watch(network, seconds, 1, &faults, |from, part| {
                let honest = removed_by(part).filter(|seat| !liars.contains(&seat.index()));
                assert!(honest.is_empty() || liars.contains(&from.index()), "{part:?}");
            });
            assert_only_the_forker_pays(&race);
            assert_eq!(race.rulings(Change::Remove), [], "every liar lasts until the fork");
        }
    }
}

/// The simulator charges only for signatures. The journal has the cost to a real process.
#[test]
fn the_victims_of_a_grind_race_on() {
    let race = Race::run(NEAR, 9, 1, &[&lie("grind", ALONE, "at_s = 1, others = [0]")]);
    race.assert_bystanders_unharmed();
    assert!(race.report.figures[Figure::StallPercent] < 1.0);
    assert!(race.attempts(crate::race::seat(6)) > 7 * 2000);
}
