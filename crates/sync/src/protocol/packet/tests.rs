//! Datagrams and their tags.

use crate::MAX_DATAGRAM;
use crate::fixture::*;

fn keys(race: &str, me: usize, peer: usize) -> [LinkKey; 2] {
    LinkKey::pair(&SigningContext::new(roster(race)), &key(seat(me)), seat(me), seat(peer)).unwrap()
}

fn header() -> Header {
    Header { from: seat(1), life: Bytes([3; _]), stamp: 4 }
}

fn finished(packet: &mut Packet) -> Vec<u8> {
    packet.authenticate(&header(), &keys("field", 1, 2)[0]).to_vec()
}

#[test]
fn a_datagram_opens_only_whole_and_only_on_its_own_link() {
    let (mut packet, part) = (Packet::default(), Part::Digest(Frame(5), Bytes([6; _])));
    assert!(packet.push(&part) && packet.push_encoded(&encode(&Part::Extra)) && !packet.is_empty());
    let (len, datagram) = (packet.len(), finished(&mut packet));
    assert!(packet.is_empty());
    assert_eq!((datagram.len(), claimed_sender(&datagram)), (len, Some(seat(1))));

    let [backwards, key] = keys("field", 2, 1);
    let (opened, parts) = key.open(&datagram).unwrap();
    assert_eq!((opened, parts.take(3).collect()), (header(), vec![part, Part::Extra]));
    for other in [&backwards, &keys("field", 3, 1)[1], &keys("other", 2, 1)[1]] {
        assert!(other.open(&datagram).is_none());
        assert_ne!(other.receipt(&Bytes::default()), key.receipt(&Bytes::default()));
    }
    for at in 0..len {
        let mut altered = datagram.clone();
        altered[at] ^= 1;
        assert!(key.open(&altered).is_none() && key.open(&datagram[..at]).is_none());
    }
}

#[test]
fn a_packet_fills_to_the_longest_datagram_and_no_further() {
    let fills: [fn(&mut Packet) -> bool; 2] =
        [|packet| packet.push(&Part::Extra), |packet| packet.push_encoded(&[0])];
    for fill in fills {
        let mut packet = Packet::default();
        (0..MAX_DATAGRAM).for_each(|_| _ = fill(&mut packet));
        assert!(!fill(&mut packet));
        let datagram = finished(&mut packet);
        assert_eq!(datagram.len(), MAX_DATAGRAM);
        assert!(keys("field", 2, 1)[1].open(&datagram).is_some());
    }
}

#[test]
fn a_part_says_how_far_it_takes_one_seats_stream() {
    let claim = Field::after(&[]).claim(1, 10, &[(1, 3)]);
    for part in [Part::Inputs(claim), Part::Same(seat(1), Frame(10), Bytes::default())] {
        assert_eq!([1, 2].map(|of| part.input_of(seat(of))), [Some(Frame(10)), None]);
    }
    let held = held_but(100, "3", -91);
    assert_eq!(PerSeat::from_fn(|seat| Held::new(&held).of(seat)), held);
}

#[test]
fn parts_are_split_only_where_they_would_make_more_than_a_safe_datagram() {
    let lengths = |pieces: &[usize]| {
        let (mut packet, id) = (Packet::default(), PieceId { level: 0, index: 0 });
        pieces.iter().for_each(|&it| assert!(packet.push(&Part::Piece(Frame(0), id, vec![0; it]))));
        Vec::from_iter(packet.split().iter().map(Packet::len))
    };
    assert_eq!([lengths(&[525]), lengths(&[259, 260])], [[548]; 2]);
    assert_eq!([lengths(&[526]), lengths(&[260, 260])], [[537, 44], [283, 283]]);
}

#[test]
fn a_claim_travels_with_only_the_changes_of_its_marks_and_no_anchor_beside_a_link() {
    let mut claim = Field::after(&[]).claim(1, 10, &[(1, 9)]);
    let full = Mark {
        deadlines: Deadlines(Bytes([1; _])),
        lacked: seats("0"),
        blamed: seats("2"),
        unheard: seats("3"),
        expired: seats("4"),
        ready: vec![(seat(5), 6)].into(),
        stance: Stance::Firm,
        state: Bytes([7; _]),
        extra_delay: 8,
    };
    let marks = [full, Mark { lacked: seats("7"), ..full }, Mark::default()];
    claim.run.body.marks = marks.map(|value| Span { value, frames: 3 }).into();
    let length = |claim: &Claim| {
        let bytes = encode(&Part::Inputs(claim.clone()));
        (postcard::from_bytes(&bytes) == Ok(Part::Inputs(claim.clone()))).then_some(bytes.len())
    };
    let bare = length(&claim).unwrap();
    assert!(claim.prolong(Frame(12), chain(1, 10).link(Frame(12)).unwrap()));
    assert_eq!(length(&claim), Some(bare));
    claim.run.body.marks.remove(1);
    assert_eq!(length(&claim), Some(bare - 4));

    claim.same = Some((CHAIN + 1, Bytes::default()));
    assert!(postcard::from_bytes::<Part>(&encode(&Part::Inputs(claim))).is_err());
}
