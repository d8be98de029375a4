//! A race that has lost its quorum: what its players are told, and what they can choose.

use std::ops::Range;

use skidline_sync::{Config, Ending, Frame, Holdup, NotOverdue, Obstacle, Seats, Status};

use crate::SECOND;
use crate::table::{Peer, Table};
use crate::tally::Tally;

fn holdup(table: &Table) -> Option<Holdup> {
    table.peers[0].session.node().holdup()
}

/// A race whose later half has been paused for 2 s.
fn halved(seats: usize) -> Table {
    halve(Table::new(seats, &Config::default()))
}

fn halve(mut table: Table) -> Table {
    let seats = table.peers.len();
    table.run_until(|it| it.settled(0) >= Frame(200));
    table.peers[seats / 2..].iter_mut().for_each(|it| it.paused = true);
    table.run_for(2 * SECOND);
    table
}

fn wake_all(table: &mut Table) {
    table.peers.iter_mut().for_each(|it| it.paused = false);
}

#[test]
fn a_player_who_chooses_nothing_is_told_and_has_a_record_and_still_gets_the_result() {
    let mut table = halved(2);
    let Holdup { missing, time_left } = holdup(&table).unwrap();
    assert_eq!((missing, time_left.as_secs()), (table.seat(1).into(), 9));
    assert_eq!(table.peers[0].session.finish_unranked(), Err(NotOverdue));
    assert_eq!(table.peers[0].session.node().holdup_record(), None);

    table.run_for(10 * SECOND);
    let session = &table.peers[0].session;
    let record = session.node().holdup_record().unwrap().verify(session.roster()).unwrap();
    assert_eq!(record.standings.map(|it| it.frame), Some(Frame(120)));
    assert_eq!((record.account.left, session.abandonment()), (false, None));

    table.run_for(20 * SECOND);
    wake_all(&mut table);
    table.run_for(3 * SECOND);
    assert_eq!(holdup(&table), None);
    table.finish(0..2);
    assert_eq!(table.statement(0..2).removed, []);
}

#[test]
fn an_unranked_finish_runs_in_real_time_from_the_settled_state_and_leaves_no_trace() {
    let mut table = halved(2);
    table.run_for(10 * SECOND);
    let (settled, began) = (table.settled(0), table.now);
    table.peers[0].holding = Some(7);
    table.peers[0].session.finish_unranked().unwrap();
    table.run_until(|it| it.peers[0].status == Status::Ended);

    let rest = (settled.0..420).map(|_| vec![Some(7), None]);
    let inputs = table.game(0).settled.values().cloned().chain(rest);
    let stir = |seat: usize| {
        inputs.clone().fold(0u64, |it, all| it.rotate_left(5) ^ all[seat].unwrap_or(1))
    };
    let session = &table.peers[0].session;
    assert_eq!(session.screen(), Some((Frame(420), &(420, vec![stir(0), stir(1)]))));
    assert_eq!(((table.now - began).as_secs_f32() * 60.0).round() as i32, 420 - settled.0);
    assert_eq!((session.ending(), table.settled(0)), (Some(&Ending::Left), settled));
    let account = session.abandonment().unwrap().verify(session.roster()).unwrap().account;
    assert_eq!((account.left, account.frame), (true, settled));
}

#[test]
fn one_who_finishes_unranked_stays_to_vote_for_a_player_in_touch_who_waits() {
    let mut table = halved(4);
    table.run_for(10 * SECOND);
    table.peers[0].session.finish_unranked().unwrap();
    table.run_for(8 * SECOND);
    table.peers[2].paused = false;
    table.finish(1..3);
    let mut removed = table.statement(1..3).removed;
    removed.sort();
    assert_eq!(removed, [table.seat(0), table.seat(3)]);
}

/// A long race of eight that has lost its later half, and their window has passed.
fn overdue() -> Table {
    let game = || Tally { seats: 8, overtime: 900, ..Tally::default() };
    let mut table = halve(Table::of(8, |_| (Config::default(), game())));
    table.run_for(10 * SECOND);
    table
}

fn choose(table: &mut Table, index: usize) {
    table.peers[index].session.finish_unranked().unwrap();
}

/// Runs until these players have finished, which they must do on one state and with no result.
fn finish_together(table: &mut Table, players: Range<usize>) {
    table.run_until(|it| it.peers[players.clone()].iter().all(|it| it.status == Status::Ended));
    let (first, rest) = table.peers[players].split_first().unwrap();
    assert_eq!(first.session.screen().unwrap().0, Frame(1320));
    for Peer { session, .. } in rest {
        assert_eq!(session.screen(), first.session.screen());
        assert_eq!(session.ending().and_then(Ending::result), None);
    }
}

/// The inputs change all the time, so two games come to one state only by the same inputs in every frame.
#[test]
fn those_in_touch_finish_unranked_together_whenever_each_chooses() {
    for (order, gap_ms) in [([0, 1, 2, 3], 0), ([3, 2, 1, 0], 700), ([2, 0, 3, 1], 3000)] {
        let mut table = overdue();
        let settled = table.settled(0);
        table.loses = |_, to, noise| (noise + to as u64).is_multiple_of(5);
        for index in order {
            choose(&mut table, index);
            table.run_for(SECOND * gap_ms / 1000);
        }
        table.run_for(4 * SECOND);
        (0..4).for_each(|it| table.peers[it].holding = Some(10 + it as u64));
        table.run_for(SECOND / 4);
        let driven = Vec::from_iter((10..18).map(|it| (it < 14).then_some(it)));
        (0..4).for_each(|it| assert_eq!(table.game(it).stepped, driven, "{order:?}"));
        (0..4).for_each(|it| table.peers[it].holding = None);

        finish_together(&mut table, 0..4);
        table.run_for(2 * SECOND);
        assert!(table.peers[..4].iter().all(Peer::is_done));
        assert_eq!(
            (table.peers[0].session.ending(), table.settled(0)),
            (Some(&Ending::Left), settled)
        );
    }
}

#[test]
fn they_go_on_together_if_the_one_who_leads_them_dies() {
    let mut table = overdue();
    (0..4).for_each(|it| choose(&mut table, it));
    table.run_for(5 * SECOND);
    table.peers[0].paused = true;
    finish_together(&mut table, 1..4);
}

#[test]
fn they_come_together_again_after_a_cut() {
    let mut table = overdue();
    (0..4).for_each(|it| choose(&mut table, it));
    table.run_for(3 * SECOND);
    table.loses = |from, to, _| from % 2 != to % 2;
    table.run_for(3 * SECOND);
    table.loses = |_, _, _| false;
    finish_together(&mut table, 0..4);
}

/// They are still sending when the missing wake, and those must take them for gone.
#[test]
fn an_unranked_finish_is_no_sign_of_life() {
    let mut table = overdue();
    (0..4).for_each(|it| choose(&mut table, it));
    table.run_for(3 * SECOND);
    wake_all(&mut table);
    table.run_for(3 * SECOND);
    assert_eq!(table.peers[4].session.node().obstacle(), Some(Obstacle::Absent(Seats::first(4))));
    finish_together(&mut table, 0..4);
}

#[test]
fn three_who_finish_together_cost_a_fourth_who_waits_no_result() {
    let mut table = overdue();
    (0..3).for_each(|it| choose(&mut table, it));
    table.run_for(3 * SECOND);
    wake_all(&mut table);
    table.finish(3..8);
    assert_eq!(Seats::from_iter(table.statement(3..8).removed), Seats::first(3));
    finish_together(&mut table, 0..3);
}

#[test]
fn all_who_are_in_touch_can_leave_together() {
    let mut table = halved(4);
    table.run_for(10 * SECOND);
    table.peers[..2].iter_mut().for_each(|it| it.session.leave());
    table.run_for(SECOND);
    assert!(table.peers[..2].iter().all(|it| it.session.ending() == Some(&Ending::Left)));
}

#[test]
fn a_leave_from_before_the_window_waits_on_until_it_is_repeated() {
    let mut table = halved(2);
    table.peers[0].session.leave();
    table.run_for(20 * SECOND);
    assert_eq!(table.peers[0].session.ending(), None);
    table.peers[0].session.leave();
    table.run_for(SECOND / 10);
    assert_eq!(table.peers[0].session.ending(), Some(&Ending::Left));
}
