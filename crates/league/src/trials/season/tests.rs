use super::*;

/// What the quitter gains, and what the honest player does, of whose races about a tenth are abandoned.
fn gains(rule: Rule, with: With, when: When) -> (f64, f64) {
    let arguments = Arguments { players: 1024, races: 120, meets: 0.25, seed: 1, rule };
    let [base, it] = [None, Some(when)].map(|when| Season::play(&arguments, with, when));
    (it.places[QUITTER] - base.places[QUITTER], it.among_the_honest - base.among_the_honest)
}

#[test]
fn pulling_the_plug_erases_no_defeat_and_costs_the_honest_little() {
    for with in [With::NobodyInADuel, With::Friends] {
        for when in [When::Losing, When::BarelyAhead, When::Spun] {
            let (quitter, honest) = gains(Rule::League, with, when);
            let is_in_vain = quitter < 0.0 || when != When::Losing;
            assert!(is_in_vain && honest.abs() < A_FEW, "{with:?} {when:?}: {quitter} {honest}");
        }
    }
}

#[test]
fn it_would_if_abandoned_races_did_not_count() {
    assert!(gains(Rule::Ignore, With::Friends, When::Losing).0 > A_FEW);
}

#[test]
fn a_friends_void_locks_in_no_lead_as_it_would_if_it_counted_in_full() {
    let [now, in_full] =
        [Rule::League, Rule::FullVoids].map(|it| gains(it, With::ACheater, When::BarelyAhead).0);
    assert!(now < 0.0 && in_full > CHANCE, "{now} {in_full}");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue L316")]
    fn a_friends_void_forestalls_no_defeat() {
        let gain = gains(Rule::League, With::ACheater, When::Spun).0;
        assert!(gain <= CHANCE, "known issue L316: it gains {gain} places in a hundred");
    }

    /// It goes by the least of the gains, so that a fix of any one case shows.
    #[test]
    #[should_panic(expected = "known issue L21")]
    fn pulling_the_plug_locks_in_no_lead() {
        let cases = [With::NobodyInADuel, With::Friends].map(|with| {
            [When::BarelyAhead, When::Spun].map(|when| gains(Rule::League, with, when).0)
        });
        let quitter = cases.into_iter().flatten().fold(f64::INFINITY, f64::min);
        assert!(quitter <= CHANCE, "known issue L21: it gains {cases:?} places in a hundred");
    }
}
