//! After a divergence the game gets both states.

use std::cell::Cell;

use skidline_sync::{Config, Divergence, Event, Frame, Game, Hash, Obstacle};

use crate::SECOND;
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

#[test]
fn a_duellist_that_repairs_a_glitch_has_both_states_and_its_rival_neither() {
    for seats in [2, 3] {
        let mut table = Table::new(seats, &Config::default());
        table.peers[0].session.game_mut().glitch = Some((Frame(350), 1));
        table.finish(0..seats);
        let [faulty, sound] = [0, 1].map(|at| table.peers[at].session.node().last_divergence());
        let Divergence { own, certified, .. } = faulty.unwrap();
        assert!(certified.as_ref().is_some_and(|right| right != own));
        assert_eq!(sound, None);
    }
}

/// The whole of it would take longer than two checkpoints to come.
#[test]
fn only_the_pieces_that_a_glitch_has_spoiled_are_fetched() {
    let mut table = Table::new(4, &Config::default());
    for game in table.peers.iter_mut().map(|peer| peer.session.game_mut()) {
        (game.padding, game.overtime) = (2 << 20, 120);
    }
    table.peers[0].session.game_mut().glitch = Some((Frame(170), u32::MAX));
    table.finish(0..4);
    assert_eq!(table.statement(0..4).removed, []);
}

#[test]
fn both_sides_of_a_split_duel_keep_their_state_when_they_leave() {
    for later in [0, 1, 3] {
        let mut table = Table::of(2, |index| {
            let glitch = (index == 0).then_some((Frame(130), u32::MAX));
            (Config::default(), Tally { seats: 2, glitch, overtime: 600, ..Tally::default() })
        });
        let is_split = |it: &_| matches!(it, Event::Blocked(Some(Obstacle::Diverged { .. })));
        table.run_until(|table| (0..2).all(|at| table.game(at).events.iter().any(is_split)));
        table.peers[0].session.leave();
        table.run_for(later * SECOND);
        table.peers[1].session.leave();
        table.run_until(|table| table.peers.iter().all(|it| it.session.node().ending().is_some()));
        let [first, second] = [0, 1].map(|at| table.peers[at].session.node().last_divergence());
        assert_ne!(first.unwrap().own, second.unwrap().own, "{later} s apart");
    }
}

#[test]
fn a_repair_takes_the_screen_back_by_at_most_two_frames() {
    let mut table = Table::new(2, &Config::default());
    table.peers[0].session.game_mut().glitch = Some((Frame(125), 1));
    let (newest, furthest_back) = (Cell::new(Frame::START), Cell::new(0));
    table.run_until(|table| {
        let session = &table.peers[0].session;
        if let Some((frame, _)) = session.screen() {
            newest.set(frame.max(newest.get()));
            furthest_back.set(furthest_back.get().max(newest.get() - frame));
        }
        session.ending().is_some()
    });
    assert!(table.peers[0].session.node().last_divergence().is_some());
    assert!(furthest_back.get() <= 2, "{} frames", furthest_back.get());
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
