//! Each test demands what a player would want, and is expected to fail.

use skidline_sync::{Config, Frame};

use crate::table::Table;
use crate::tally::Tally;

#[test]
#[should_panic(expected = "known issue W312")]
fn a_quorum_whose_clocks_all_stopped_ranks_nobody_last_for_giving_up() {
    let game = || Tally { seats: 3, overtime: 900, ..Tally::default() };
    let mut table = Table::of(3, |_| (Config::default(), game()));
    table.run_until(|table| table.settled(0) >= Frame(150));
    let stopped = table.now;
    table.peers[..2].iter_mut().for_each(|peer| peer.paused = true);
    table.finish(2..3);
    table.peers.iter_mut().for_each(|peer| peer.paused = !peer.paused);
    table.now = stopped;
    table.in_flight.clear();
    table.finish(0..2);
    assert!(table.peers[0].session.ending().unwrap().result().is_none(), "known issue W312");
}
