//! Replays as a crash or a power cut leaves them.

use serde_json::Value;
use skidline_kart::{Rules, Skidline};
use skidline_sync::{InvalidReplay, RaceResult, Replay, Replayed, Roster, Rulings};

/// Of six, seat 4 is killed and admitted again.
fn saved(file: &str) -> Vec<u8> {
    std::fs::read(format!("../../fixtures/saved-by-5b4cea25/removal/{file}")).unwrap()
}

fn roster() -> Roster {
    serde_json::from_slice(&saved("roster.json")).unwrap()
}

fn game(rules: &str) -> Option<Skidline> {
    Rules::from_text(rules).map(Skidline::new)
}

#[test]
fn rulings_from_before_an_admission_accuse_nobody_of_the_inputs_after_it() {
    let mut result: Value = serde_json::from_slice(&saved("data/result.json")).unwrap();
    result["log"].as_array_mut().unwrap().truncate(1);
    let rulings: Rulings = serde_json::from_value(result).unwrap();
    let replay = Replay::parse(&saved("data/inputs.replay")).unwrap();
    assert!(rulings.run(&roster(), &[replay], game).unwrap().last.0 > 0);
}

#[test]
fn zeros_in_a_replay_are_a_gap_that_another_file_fills() {
    let result: RaceResult = serde_json::from_slice(&saved("data/result.json")).unwrap();
    let whole = saved("data/inputs.replay");
    for end in [whole.len(), whole.len() * 3 / 4] {
        let mut damaged = whole.clone();
        damaged[whole.len() / 4..end].fill(0);
        let files = [&damaged, &whole].map(|it| Replay::parse(it).unwrap());
        let check = |files| Replayed::check(&roster(), &result, files, game).err();
        assert!(matches!(check(&files[..1]), Some(InvalidReplay::Missing { .. })));
        assert_eq!(check(&files), None);
    }
}
