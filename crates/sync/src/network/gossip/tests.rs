//! When gossip goes again.

use crate::fixture::*;
use crate::network::gossip::{Gossip, Topic};
use crate::network::link::Link;
use crate::network::scheduler::Scheduler;

/// At which of these times a message that was posted at zero is sent, if no receipt ever comes.
fn sent_at(topic: Topic, own: bool, times: &[u64]) -> Vec<u64> {
    replaced_and_sent_at(topic, own, &[0], times)
}

/// The same, if its slot is given a message at each of the times in `posts`.
fn replaced_and_sent_at(topic: Topic, own: bool, posts: &[u64], times: &[u64]) -> Vec<u64> {
    let (field, mut gossip) = (Field::lobby(), Gossip::default());
    let keys = LinkKey::pair(&field.context, &key(seat(0)), seat(0), seat(1)).unwrap();
    let link = Link::new(seat(0), life(seat(0)), (seat(1), life(seat(1))), keys);
    let message = Message::Vote(field.sign(2, field.vote(Ballot::GiveUp)));
    for &time in posts {
        gossip.post((topic, seat(2)), message.clone(), own, [&link].into_iter(), at(time));
    }
    let sent = |&time: &u64| {
        let mut packet = Packet::default();
        let mut scheduler = Scheduler::default();
        scheduler.handle_time(at(time), 100_000.0);
        gossip.write(&link, &mut packet, &mut scheduler, (1, false, None), at(time));
        !packet.is_empty()
    };
    times.iter().copied().filter(sent).collect()
}

#[test]
fn a_peers_own_halt_is_resent_twice_as_often_as_other_gossip() {
    let (halt, times) = (Topic::Halt, [300, 313, 413, 414, 515]);
    assert_eq!(sent_at(halt, true, &times), [300, 313, 414, 515]);
    assert_eq!(sent_at(Topic::Prevote(1), true, &times), [300, 313, 515]);
    assert_eq!(sent_at(halt, false, &times), [300, 515]);
}

#[test]
fn a_polka_goes_well_within_delta_and_no_sooner_than_most_rulings_are_made() {
    assert_eq!(sent_at(Topic::Polka { is_rival: false }, true, &[0, 124, 125, 140]), [125]);
}

#[test]
fn polkas_that_replace_each_other_wait_no_longer_than_the_first() {
    let polka = Topic::Polka { is_rival: false };
    assert_eq!(replaced_and_sent_at(polka, true, &[0, 100], &[124, 125, 225]), [125]);
}
