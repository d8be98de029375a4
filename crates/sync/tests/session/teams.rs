//! A game's teams are those of its starting state.

use skidline_sync::Config;

use crate::table::Table;
use crate::tally::Tally;

fn race(teams: [&[u8]; 2]) -> Table {
    let game = || Tally { seats: 3, teams: teams.map(Vec::from), ..Tally::default() };
    let mut table = Table::of(3, |_| (Config::default(), game()));
    table.finish(0..3);
    table
}

#[test]
fn they_are_in_the_result() {
    assert_eq!(race([&[4, 5, 4]; 2]).statement(0..3).teams, [4, 5, 4]);
}

#[test]
#[should_panic(expected = "other teams at the finish than in its starting state")]
fn a_game_that_gives_them_only_at_the_finish_is_told_so() {
    race([&[], &[4, 5, 4]]);
}
