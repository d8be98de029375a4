//! Games that can't be raced are refused before the race begins.

use skidline_sync::{BadRanking, Life, Roster, SecretKey, Session, Setup, SetupError, Time};

use crate::tally::Tally;

fn refusal(game: Tally) -> Option<SetupError> {
    let keys = [0, 1].map(|it| SecretKey::from_seed([it; 32]));
    let (public, life) = (keys.each_ref().map(SecretKey::public), Life::default());
    let setup =
        Setup::new(Roster::new("setup", &public, &[life; 2]).unwrap(), keys[0].clone(), life);
    Session::new(Tally { seats: 2, ..game }, setup, Time(0)).err()
}

#[test]
fn the_teams_must_fit_the_roster() {
    let game = Tally { teams: [vec![1], vec![1]], ..Tally::default() };
    assert_eq!(refusal(game), Some(SetupError::Teams(BadRanking::Teams(1))));
}

#[test]
fn the_starting_state_must_have_no_ranking() {
    let refusals = [-421, -420].map(|overtime| refusal(Tally { overtime, ..Tally::default() }));
    let says_so = refusals.map(|it| it.map(|it| it.to_string().contains("starting state")));
    assert_eq!(says_so, [Some(true), None]);
}
