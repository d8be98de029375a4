//! Cuts a failing race down to what it takes to fail.

use crate::plan::Plan;
use crate::scenario::{ConfigSpec, GameSpec, NetworkSpec, Scenario};

/// Leaves out whatever it can of the scenario while `fails` still holds. The seed stays.
pub fn shrink(mut plan: Plan, fails: impl Fn(&Plan) -> bool) -> Plan {
    loop {
        let simpler = simplifications(&plan.scenario).into_iter();
        match simpler.map(|scenario| Plan::new(scenario, plan.seed)).find(&fails) {
            Some(smaller) => plan = smaller,
            None => return plan,
        }
    }
}

/// The scenario with one thing less, in every way.
fn simplifications(scenario: &Scenario) -> Vec<Scenario> {
    let mut all = Vec::new();
    let mut with = |change: &dyn Fn(&mut Scenario)| {
        let mut changed = scenario.clone();
        change(&mut changed);
        all.extend(Some(changed).filter(|changed| changed != scenario));
    };
    with(&|s| s.game = GameSpec::default());
    with(&|s| (s.game.display_hz, s.game.one_thread) = (0.0, false));
    with(&|s| (s.game.step_us, s.game.state_bytes) = (0, 0));
    with(&|s| s.config = ConfigSpec::default());
    with(&|s| s.seats.clear());
    with(&|s| s.network = NetworkSpec::default());
    for index in 0..scenario.faults.len() {
        with(&|s| drop(s.faults.remove(index)));
    }
    with(&|s| {
        let NetworkSpec { region, delay_ms, .. } = s.network.clone();
        s.network = NetworkSpec { region, delay_ms, ..NetworkSpec::default() };
    });
    for (index, fault) in scenario.faults.iter().enumerate().filter(|(_, f)| f.seats.len() > 1) {
        fault.seats.iter().for_each(|seat| with(&|s| s.faults[index].seats.remove(seat)));
    }
    all
}

#[cfg(test)]
mod tests;
