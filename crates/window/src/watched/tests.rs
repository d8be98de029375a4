use skidline_kart::Rules;

use super::*;

/// Checkpoints cover the standings, so a player with other ones than the bots would diverge.
#[test]
fn the_standings_are_the_games_own() {
    let mut game =
        Skidline::new(Rules { seats: 8, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 });
    let race = game.start();
    assert_eq!(Watched::new(game.clone()).standings(&race), game.standings(&race));
}
