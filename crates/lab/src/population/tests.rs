use super::*;
use crate::figures::Felt;
use crate::scenario::FaultKind;
use crate::sim::run_one;

#[test]
fn every_drawn_race_is_a_valid_file_and_the_shares_are_as_stated() {
    let population = Population::new(Seed(5), 60.0, 1.0);
    let races = Vec::from_iter((0..1000).map(|race| population.draw(race)));
    for Drawn { plan, .. } in &races {
        let text = plan.scenario.to_toml();
        assert_eq!(Scenario::parse(&text).unwrap().to_toml(), text);
    }
    let lines = Vec::from_iter(races.iter().flat_map(|race| &race.lines));
    let share = |count: usize| count as f64 / lines.len() as f64;
    let wired = share(lines.iter().filter(|&&&line| line == Line::Wired).count());
    let leaving = share(races.iter().map(|race| race.leavers.len()).sum());
    assert!((0.33..0.37).contains(&wired) && (0.04..0.056).contains(&leaving), "{wired} {leaving}");
}

#[test]
fn a_strained_race_is_a_valid_file_and_each_strain_has_its_share_of_the_players() {
    let usual = Population::new(Seed(5), 60.0, 1.0);
    let strained = Population { is_strained: true, remembers: true, ..usual };
    let (mut groups, mut known) = (Vec::new(), 0);
    for drawn in (0..500).map(|race| strained.draw(race)) {
        let (scenario, text) = (&drawn.plan.scenario, drawn.plan.scenario.to_toml());
        assert_eq!(Scenario::parse(&text).unwrap().to_toml(), text);
        groups.extend(scenario.everyone().iter().flat_map(|seat| drawn.groups(seat)));
        known += scenario.seats.iter().filter(|it| it.spiky_line).count();
    }
    let count = |group| groups.iter().filter(|&&it| it == group).count();
    let counts = [count("shared"), count("narrow"), count("slow-game"), known];
    let shares = counts.map(|it| 100 * it / count("everyone"));
    assert!(matches!(shares, [8..=12, 6..=8, 8..=11, 14..=19]), "{shares:?}");
}

#[test]
fn a_player_who_leaves_is_in_no_group() {
    let population = Population::new(Seed(5), 6.0, 5.0);
    let has_one_quit = |it: &Drawn| {
        let faults = &it.plan.scenario.faults;
        it.lines.len() == 8 && faults.len() == 1 && faults[0].kind == FaultKind::Quit
    };
    let drawn = (0..).map(|race| population.draw(race)).find(has_one_quit).unwrap();
    let mut scores = Scores::default();
    scores.add(&drawn, &run_one(0, &drawn.plan, None).unwrap());
    assert_eq!(scores.by_group()["everyone"].players, 7);
}

#[test]
fn a_score_has_means_shares_and_the_worst_of_a_hundred() {
    let felt = |n: usize| Felt {
        stall_percent: n as f64,
        freeze_ms: if n < 10 { 267.0 } else { 250.0 },
        lag_frames: 2.0 * n as f64,
        returned_lag_frames: None,
        lost_inputs: n % 2,
        was_put_out: n < 25,
    };
    let values = Score::of(&Vec::from_iter((0..100).map(felt))).figures().map(|it| it.1);
    assert_eq!(values, [99.0, 196.0, 49.5, 98.0, 10.0, 25.0, 0.5]);
}
