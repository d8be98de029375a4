//! When gossip goes again, and what the uplink keeps for a returning seat.

use crate::fixture::*;
use crate::network::gossip::{Gossip, Topic};
use crate::network::link::Link;
use crate::network::uplink::Uplink;

/// At which of these times a message that was posted at zero is sent, if no receipt ever comes.
fn sent_at(topic: Topic, own: bool, times: &[u64]) -> Vec<u64> {
    let (field, mut gossip) = (Field::lobby(), Gossip::default());
    let keys = LinkKey::pair(&field.context, &key(seat(0)), seat(0), seat(1)).unwrap();
    let link = Link::new(seat(0), life(seat(0)), seat(1), keys);
    let message = Message::Vote(field.sign(2, field.vote(Ballot::GiveUp)));
    gossip.post((topic, seat(2)), message, own, [&link].into_iter(), at(0));
    let sent = |&time: &u64| {
        let mut packet = Packet::default();
        gossip.write(&link, &mut packet, usize::MAX, 1, at(time));
        !packet.is_empty()
    };
    times.iter().copied().filter(sent).collect()
}

#[test]
fn a_peers_own_seal_is_resent_twice_as_often_as_other_gossip() {
    let (seal, times) = (Topic::Seal(seat(7), 0), [300, 313, 413, 414, 515]);
    assert_eq!(sent_at(seal, true, &times), [300, 313, 414, 515]);
    assert_eq!(sent_at(Topic::Prevote(1), true, &times), [300, 313, 515]);
    assert_eq!(sent_at(seal, false, &times), [300, 515]);
}

#[test]
fn a_returning_seat_has_a_share_of_a_full_line_but_none_of_a_swamped_one() {
    // 1,000 bytes a beat.
    let mut uplink = Uplink::new(480, at(0));
    let mut share = |now, spent| {
        uplink.refill(at(now), Duration::ZERO, Duration::ZERO);
        uplink.spend(spent, true);
        uplink.for_returning()
    };
    assert_eq!([share(10, 1000), share(110, 1500), share(110, 1000)], [90, 500, 0]);
}
