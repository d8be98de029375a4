//! What someone on the path can learn. Each test demands what a player would want, and is expected to fail.

use std::collections::BTreeSet;

use skidline_sync::{Config, Time};

use crate::SECOND;
use crate::table::Table;

/// All that seat 0 of a quiet duel sends, until just after its controls have become `input`.
fn capture(input: u64) -> BTreeSet<(Time, Vec<u8>)> {
    let (mut table, mut captured) = (Table::new(2, &Config::default()), BTreeSet::new());
    table.peers[1].holding = Some(0);
    for moment in 0..203 {
        table.peers[0].holding = Some(if moment < 200 { 0 } else { input });
        table.run_for(SECOND / 100);
        let its = table.in_flight.iter().filter(|it| it.1 == table.seat(1));
        captured.extend(its.map(|(at, _, datagram)| (*at, datagram.clone())));
    }
    captured
}

#[test]
#[should_panic = "known issue D324"]
fn a_press_does_not_show_in_the_lengths_of_datagrams() {
    let [idle, pressed] = [0, 1].map(|it| Vec::from_iter(capture(it).iter().map(|it| it.1.len())));
    assert!(idle == pressed, "known issue D324");
}

#[test]
#[should_panic = "known issue D324"]
fn a_key_that_is_stolen_later_opens_no_capture() {
    let thief = &mut Table::new(2, &Config::default()).peers[1].session;
    let opened = capture(1).into_iter().filter_map(|(at, it)| thief.receive(at, at, &it));
    assert!(opened.count() < 60, "known issue D324");
}
