//! After a divergence the game gets both states.

use skidline_sync::{Config, Divergence, Event, Frame, Game, Hash};

use crate::table::Table;
use crate::tally::Tally;

/// A race in which seat 0 alone gets frame 170 wrong, `times` times over.
fn glitched(padding: usize, times: u32) -> (Table, Divergence) {
    let mut table = Table::new(4, &Config::default());
    table.peers.iter_mut().for_each(|peer| peer.session.game_mut().padding = padding);
    table.peers[0].session.game_mut().glitch = Some((Frame(170), times));
    table.finish(0..4);
    let mut events = table.game(0).events.iter();
    let first = events.find_map(|it| if let Event::Diverged(it) = it { Some(it) } else { None });
    let first = first.unwrap().clone();
    assert!(table.peers[1..].iter().all(|peer| peer.session.node().last_divergence().is_none()));
    (table, first)
}

#[test]
fn both_states_are_of_one_frame_whether_fetched_or_played_again() {
    for padding in [0, 40_000] {
        let (table, divergence) = glitched(padding, 1);
        assert_eq!(table.peers[0].session.node().last_divergence(), Some(&divergence));
        let Divergence { frame, own, certified } = divergence;
        let (certified, game) = (certified.unwrap(), table.game(0));
        let signed = (frame, Hash::of(&certified));
        let signs = |it: &_| matches!(it, Event::Certified(it) if (it.frame, it.hash) == signed);
        assert!(table.game(1).events.iter().any(signs));
        let (own, right) = (game.load(&own).unwrap(), game.load(&certified).unwrap());
        assert_eq!((own.0, right.0, &own.1[1..]), (240, 240, &right.1[1..]));
        assert_eq!((own.1[0] ^ right.1[0]).count_ones(), 1);
    }
}

#[test]
fn a_big_state_that_is_wrong_again_is_fetched() {
    let (table, divergence) = glitched(40_000, u32::MAX);
    assert_eq!((divergence.frame, divergence.certified.is_some()), (Frame(240), true));
    assert!(table.statement(0..4).removed.is_empty());
}

/// The frames of a seat's footage, and the first in which it has gone wrong.
fn footage(table: &Table, seat: usize) -> (Vec<i32>, Option<i32>) {
    let (game, footage) = (table.game(seat), table.peers[seat].session.node().footage().unwrap());
    let mut sound = Tally { seats: game.seats, ..Tally::default() };
    let mut right = vec![sound.start()];
    for (&frame, inputs) in &game.settled {
        right.push(right[right.len() - 1].clone());
        sound.step(right.last_mut().unwrap(), frame, inputs);
    }
    let wrong =
        footage.states().find(|it| game.load(&it.1).unwrap() != right[(it.0.0 + 1) as usize]);
    (footage.states().map(|it| it.0.0).collect(), wrong.map(|it| it.0.0))
}

#[test]
fn the_footage_has_every_frame_of_a_small_state_or_of_a_fault_that_repeats() {
    for (padding, times) in [(0, 1), (8_000, 1), (217_000, u32::MAX)] {
        let (table, _) = glitched(padding, times);
        assert_eq!(footage(&table, 0), (Vec::from_iter(120..=240), Some(170)));
        assert!(table.peers[1..].iter().all(|peer| peer.session.node().footage().is_none()));
    }
}

#[test]
fn a_big_state_that_is_wrong_once_is_sampled() {
    assert_eq!(footage(&glitched(217_000, 1).0, 0), (vec![120, 160, 200, 240], Some(200)));
}

#[test]
fn in_a_split_of_big_states_every_seat_has_every_frame_within_seconds() {
    let mut table = Table::of(8, |index| {
        let glitch = (index < 4).then_some((Frame(70), u32::MAX));
        (Config::default(), Tally { seats: 8, glitch, padding: 217_000, ..Tally::default() })
    });
    table.run_for(std::time::Duration::from_secs(8));
    for seat in 0..8 {
        assert_eq!(footage(&table, seat), (Vec::from_iter(-1..=120), (seat < 4).then_some(70)));
    }
}
