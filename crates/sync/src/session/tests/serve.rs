//! What a peer that is behind, away or misled is sent.

use super::*;

impl Rig {
    /// The bulk that is due to seat 1 a moment after this report from it.
    fn served(&mut self, change: impl Fn(&mut Report)) -> Vec<Part> {
        let mut packet = Packet::default();
        self.pass(ms(200)).report("1", change);
        self.session.uplink.refill(self.session.now.session, Duration::ZERO);
        self.session.write_bulk(seat(1), &mut packet);
        let [key, _] = LinkKey::pair(&self.field.notary, &key(seat(0)), seat(0), seat(1)).unwrap();
        let header = Header { from: seat(0), life: Bytes::default(), stamp: 0 };
        key.open(packet.seal(&header, &key)).unwrap().1.collect()
    }

    /// The seat and last frame of each claim sent to seat 1 once it has given this digest of frame 10.
    fn audit(&mut self, digest: Bytes<8>) -> Vec<(usize, i32)> {
        let mut claims = Vec::new();
        for _ in 0..2 {
            let parts = self.send(1, Part::Digest(Frame(10), digest)).served(|_| {});
            claims.extend(parts.iter().map(|part| match part {
                Part::Inputs(claim) => (claim.seat().index(), claim.last().0),
                other => panic!("{other:?}"),
            }));
        }
        claims
    }
}

#[test]
fn a_peer_that_settled_other_inputs_is_sent_the_signed_originals_of_every_seat() {
    let own = Rig::racing(10).session.timeline.digest().prefix();
    assert_eq!(Rig::racing(10).audit(own), []);
    assert_eq!(Rig::racing(9).audit(Bytes::default()), []);
    let sent = Rig::racing(10).audit(Bytes::default());
    assert_eq!(sent, Vec::from_iter((0..8).map(|of| (of, if of == 0 { 16 } else { 10 }))));
}

#[test]
fn a_removed_seat_is_told_the_rulings_and_offered_nothing() {
    for (removed, offered) in [(1, false), (2, true)] {
        let mut rig = Rig::racing(10);
        let parts = rig.rule(remove(removed, 50)).served(|its| {
            (its.height, its.need) = (1, Need::Snapshot);
        });
        assert!(matches!(parts[0], Part::Ruled(_)));
        assert_eq!(parts.contains(&Part::Offer(None)), offered);
    }
}

#[test]
fn a_peer_that_only_pretends_to_be_behind_gets_32_kbit_a_second_of_old_inputs() {
    let mut rig = Rig::racing(FINISH - 1);
    let behind = |its: &mut Report| its.held = Held::new(&held_but(0, "", 0));
    let mut bytes =
        |calls| (0..calls).flat_map(|_| rig.served(behind)).map(|it| encode(&it).len()).sum();
    let (_credit, ten_seconds): (usize, usize) = (bytes(100), bytes(50));
    assert!((38_000..42_000).contains(&ten_seconds), "{ten_seconds}");
}

#[test]
fn offers_to_a_peer_that_goes_on_needing_a_snapshot_become_rare() {
    let mut rig = Rig::racing(10);
    let mut offers = |need, calls| {
        let served = (0..calls).map(|_| rig.pass(ms(1)).served(|its| its.need = need));
        served.filter(|parts| parts.contains(&Part::Offer(None))).count()
    };
    let counts =
        [(Need::Snapshot, 6), (Need::Snapshot, 18), (Need::Inputs, 1), (Need::Snapshot, 2)];
    assert_eq!(counts.map(|(need, calls)| offers(need, calls)), [3, 2, 0, 2]);
}

#[test]
fn pieces_that_a_peer_has_given_up_waiting_for_are_not_sent() {
    let owed = |wait| {
        let ask = |index| Part::Ask(Frame(120), vec![PieceId { level: 0, index }]);
        let mut rig = Rig::racing(120);
        rig.send(1, ask(0)).pass(ms(wait)).send(1, ask(1));
        rig.session.links.get(seat(1)).unwrap().owed.pieces.len()
    };
    assert_eq!([200, 201].map(owed), [2, 1]);
}

#[test]
fn pieces_are_not_owed_once_their_snapshot_is_dropped() {
    let mut rig = Rig::racing(120);
    rig.send(1, Part::Ask(Frame(120), vec![PieceId { level: 0, index: 0 }]));
    rig.pass(ms(3000)).served(|_| {});
    let owed = &rig.session.links.get(seat(1)).unwrap().owed;
    assert!(owed.snapshot.is_none() && owed.pieces.is_empty());
}
