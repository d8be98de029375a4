use super::*;

#[test]
fn only_a_first_process_has_the_life_in_the_roster() {
    let plan = Plan::new(Scenario::built_in(), Seed(1));
    for seat in plan.roster.seats() {
        assert_eq!(plan.roster.first_life(seat), Some(plan.life(seat, 0)));
        assert_ne!(plan.roster.first_life(seat), Some(plan.life(seat, 1)));
    }
}

#[test]
fn scenarios_are_drawn_by_weight_and_any_race_can_be_run_alone() {
    let mix = [0.0, 1.0, 3.0].map(|weight| Scenario { weight, ..Scenario::built_in() });
    let plans: Vec<_> = (0..400).map(|index| Plan::draw(&mix, Seed(7), index)).collect();
    let count = |weight| plans.iter().filter(|plan| plan.scenario.weight == weight).count();
    assert_eq!(count(0.0), 0);
    assert!((270..330).contains(&count(3.0)));

    let alone = Plan::draw(&mix[1..2], plans[9].seed, 0);
    assert_eq!(alone.roster.race(), plans[9].roster.race());
    assert_ne!(alone.roster.race(), plans[8].roster.race());
}
