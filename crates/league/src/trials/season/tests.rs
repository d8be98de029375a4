use super::*;

/// What the quitter gains, and what the honest player does, of whose races about a tenth are abandoned.
fn gains(rule: Rule, with: With, when: When) -> (f64, f64) {
    let arguments = Arguments { players: 1024, races: 120, meets: 0.25, seed: 1, rule };
    let [base, it] = [None, Some(when)].map(|when| Season::play(&arguments, with, when));
    (it.places[QUITTER] - base.places[QUITTER], it.among_the_honest - base.among_the_honest)
}

#[test]
fn pulling_the_plug_does_not_pay_and_costs_the_honest_little() {
    for with in [With::NobodyInADuel, With::Friends, With::MuteFriends] {
        for when in [When::Losing, When::BarelyAhead, When::Spun] {
            let (quitter, honest) = gains(Rule::League, with, when);
            assert!(quitter < 0.0 && honest.abs() < A_FEW, "{with:?} {when:?}: {quitter} {honest}");
        }
    }
}

#[test]
fn it_would_pay_under_the_simpler_rules() {
    assert!(gains(Rule::Ignore, With::Friends, When::Losing).0 > A_FEW);
    assert!(gains(Rule::Standings, With::Friends, When::Spun).0 > CHANCE);
}
