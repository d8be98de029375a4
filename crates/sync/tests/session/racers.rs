//! Guests and bots get a place.

use skidline_sync::{Config, Racer, Seat, Statement};

use crate::SECOND;
use crate::table::Table;
use crate::tally::Tally;

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

/// By the game, the last seat's guest wins, and a bot is last. `mishap` comes in the race, and the first `stay` seats finish it.
fn race(seats: usize, stay: usize, mishap: impl Fn(&mut Table)) -> Statement {
    let others = [vec![Racer::Guest(seat(seats - 1), 1), Racer::Bot(7)], vec![Racer::Bot(0)]];
    let game = || Tally { seats, others: others.clone(), ..Tally::default() };
    let mut table = Table::of(seats, |_| (Config::default(), game()));
    table.run_for(4 * SECOND);
    mishap(&mut table);
    table.finish(0..stay);
    table.statement(0..stay)
}

#[test]
fn each_has_its_place_and_the_seats_keep_theirs_among_themselves() {
    let mut proved = race(3, 3, |_| {});
    let placings = proved.placings();
    assert_eq!(placings[..2], [(Racer::Guest(seat(2), 1), 1), (Racer::Bot(7), 2)]);
    assert_eq!(placings[5..], [(Racer::Bot(0), 6)]);
    proved.places.sort();
    assert_eq!(proved.places, [1, 2, 3]);
}

#[test]
fn a_seat_that_dies_or_leaves_takes_its_guest_behind_every_bot() {
    let dies: fn(&mut Table) = |table| table.peers[2].paused = true;
    for mishap in [dies, |table| table.peers[2].session.leave()] {
        let last = [Racer::Bot(0), Racer::Guest(seat(2), 1), Racer::Seat(seat(2))];
        assert_eq!(race(3, 2, mishap).order[3..], last);
    }
}
