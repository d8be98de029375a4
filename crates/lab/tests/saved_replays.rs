//! Saved replays: as a crash or a power cut leaves them, and beside a result that they deny.

use serde_json::Value;
use skidline_kart::Skidline;
use skidline_sync::{Details, Frame, Game, InvalidReplay, RaceResult, Replay, Replayed};
use skidline_sync::{Roster, Rulings, Seat};

/// Of six, seat 4 is killed and admitted again.
fn saved(file: &str) -> Vec<u8> {
    std::fs::read(format!("../../fixtures/saved-by-5b4cea25/removal/{file}")).unwrap()
}

fn roster() -> Roster {
    serde_json::from_slice(&saved("roster.json")).unwrap()
}

fn game(rules: &str) -> Option<Skidline> {
    Skidline::from_text(rules)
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

#[test]
fn a_replay_that_has_lost_its_header_to_zeros_still_fills_a_gap() {
    for folder in ["saved-by-5b4cea25/removal", "saved-by-96d1da74/clean"] {
        let saved = |file| std::fs::read(format!("../../fixtures/{folder}/{file}")).unwrap();
        let roster: Roster = serde_json::from_slice(&saved("roster.json")).unwrap();
        let result: RaceResult = serde_json::from_slice(&saved("data/result.json")).unwrap();
        let whole = saved("data/inputs.replay");
        let files = [0..whole.len() / 4, whole.len() / 2..whole.len()].map(|lost| {
            let mut damaged = whole.clone();
            damaged[lost].fill(0);
            Replay::parse(&damaged).unwrap()
        });
        let check = |files| Replayed::check(&roster, &result, files, game).err();
        assert_eq!(check(&files[..1]), Some(InvalidReplay::Empty));
        assert!(matches!(check(&files[1..]), Some(InvalidReplay::Missing { .. })));
        assert_eq!(check(&files), None);
        assert!(!files[0].is_same_race(&files[0]), "nothing says which race it is of");
    }
}

/// The karts, but with these teams.
struct Teamed(Skidline, Vec<u8>);

impl Game for Teamed {
    type State = <Skidline as Game>::State;
    type Input = <Skidline as Game>::Input;

    fn start(&mut self) -> Self::State {
        self.0.start()
    }

    fn step(&mut self, state: &mut Self::State, frame: Frame, inputs: &[Option<Self::Input>]) {
        self.0.step(state, frame, inputs);
    }

    fn save(&self, state: &Self::State, out: &mut Vec<u8>) {
        self.0.save(state, out);
    }

    fn load(&self, bytes: &[u8]) -> Option<Self::State> {
        self.0.load(bytes)
    }

    fn ranking(&self, state: &Self::State) -> Option<Vec<Seat>> {
        self.0.ranking(state)
    }

    fn standings(&self, state: &Self::State) -> Vec<Seat> {
        self.0.standings(state)
    }

    fn details(&self, state: &Self::State) -> Details {
        Details { teams: self.1.clone(), ..self.0.details(state) }
    }
}

#[test]
fn a_void_is_not_confirmed_if_its_quorum_signed_other_teams_than_the_games() {
    let saved = |it| std::fs::read(format!("../../fixtures/saved-by-5b4cea25/void/{it}")).unwrap();
    let roster: Roster = serde_json::from_slice(&saved("roster.json")).unwrap();
    let result: RaceResult = serde_json::from_slice(&saved("data/result.json")).unwrap();
    let files = [Replay::parse(&saved("data/inputs.replay")).unwrap()];
    let check = |teams| {
        Replayed::check(&roster, &result, &files, |rules| Some(Teamed(game(rules)?, teams))).err()
    };
    assert_eq!(check(Vec::new()), None);
    let other = InvalidReplay::OtherEnd { frame: Frame::START, what: "list of teams" };
    assert_eq!(check(roster.seats().iter().map(|it| u8::from(it) % 2).collect()), Some(other));
}
