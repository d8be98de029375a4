//! Who gets the line when everyone wants it.

use super::*;
use crate::fixture::{at, seat};

impl Scheduler {
    pub fn clear_line(&mut self) {
        self.line = Debt::default();
    }
}

/// The bytes a second that each class gets of 60,000, if each sends all that it may, in this order.
fn shares<const N: usize>(classes: [Class; N]) -> [usize; N] {
    let (mut scheduler, mut sent) = (Scheduler::default(), [0; N]);
    for beat in 0..600 {
        scheduler.handle_time(at(0) + FRAME * beat, 60_000.0);
        for (class, sent) in classes.into_iter().zip(&mut sent) {
            while scheduler.allows(class, &Packet::default()) {
                scheduler.push_encoded(class, &mut Packet::default(), &[0; 100]);
                scheduler.handle_datagram(100, false);
                *sent += 10;
            }
        }
    }
    sent
}

const INPUTS: Class = Class::Inputs { skipped: 0 };

#[test]
fn the_line_is_never_given_more_than_it_takes() {
    let all =
        [INPUTS, Class::Urgent(seat(1)), Class::Relay(seat(1)), Class::Returning, Class::Standby];
    assert!((59_000..61_000).contains(&shares(all).iter().sum::<usize>()));
}

#[test]
fn on_a_line_that_inputs_would_fill_each_least_share_is_kept_and_redundancy_gets_nothing() {
    let [_, gossip, returning, double, standby] =
        shares([INPUTS, Class::Urgent(seat(1)), Class::Returning, Class::Double, Class::Standby]);
    assert_eq!([gossip / 1000, returning / 1000, double, standby], [2, 9, 0, 0]);
}

#[test]
fn a_peer_that_asks_for_everything_takes_nothing_from_anothers_share() {
    let [_, greedy, modest] = shares([INPUTS, Class::Relay(seat(1)), Class::Bulk(seat(2))]);
    assert!(greedy == modest && modest >= 2000, "{greedy} {modest}");
}

#[test]
fn neither_another_peer_nor_its_own_relays_take_from_what_would_clear_a_seat() {
    let (liar, rival) = (seat(1), seat(2));
    let greedy = [Class::Urgent(liar), Class::Relay(liar), Class::Returning, Class::Relay(rival)];
    let [a, b, c, d] = greedy;
    assert!(shares([INPUTS, a, b, c, d, Class::Urgent(rival)])[5] >= 2000);
}

#[test]
fn redundancy_leaves_a_quarter_of_the_line_to_bursts() {
    assert_eq!(shares([Class::Double])[0] / 1000, 45);
}
