//! Datagrams and their tags.

use crate::fixture::*;
use crate::{Details, MAX_DATAGRAM, MAX_SEATS, Standings};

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
    let (opened, parts) = key.open(&datagram, None).unwrap();
    assert_eq!((opened, parts.take(3).collect()), (header(), vec![part, Part::Extra]));
    for other in [&backwards, &keys("field", 3, 1)[1], &keys("other", 2, 1)[1]] {
        assert!(other.open(&datagram, None).is_none());
        assert_ne!(other.receipt(&Bytes::default()), key.receipt(&Bytes::default()));
    }
    for at in 0..len {
        let mut altered = datagram.clone();
        altered[at] ^= 1;
        assert!(key.open(&altered, None).is_none() && key.open(&datagram[..at], None).is_none());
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
        assert!(keys("field", 2, 1)[1].open(&datagram, None).is_some());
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
    assert_eq!([lengths(&[528]), lengths(&[261, 261])], [[548]; 2]);
    assert_eq!([lengths(&[529]), lengths(&[262, 262])], [[534, 44], [282, 282]]);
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
        stance: Stance::Leaving,
        state: Bytes([7; _]),
        extra_delay: 8,
    };
    let marks = [full, Mark { lacked: seats("7"), ..full }, Mark::default()];
    claim.run.body.marks = marks.map(|value| Span { value, frames: 3 }).into();
    let length = |claim: &Claim| {
        let bytes = Part::Inputs(claim.clone()).packed();
        (Part::unpack(&bytes)?.0 == Part::Inputs(claim.clone())).then_some(bytes.len())
    };
    let bare = length(&claim).unwrap();
    assert!(claim.prolong(Frame(12), chain(1, 10).link(Frame(12)).unwrap()));
    let linked = length(&claim).unwrap();
    claim.run.body.marks.remove(1);
    assert!(linked <= bare + 1 && (2..=3).contains(&(linked - length(&claim).unwrap())));

    // What can't be packed can't be sent.
    claim.same = Some((CHAIN + 1, Bytes::default()));
    assert!(!Packet::default().push(&Part::Inputs(claim)));
}

#[test]
fn a_short_header_opens_only_near_the_last_stamp_of_its_own_life() {
    let [key, _] = keys("field", 1, 2);
    for stamp in [4, (1 << 19) - 1, u32::MAX] {
        let (header, mut packet) = (Header { stamp, ..header() }, Packet::default());
        packet.push(&Part::Extra);
        let datagram = packet.authenticate_with(&header, true, &key);
        assert_eq!((datagram.len(), claimed_sender(datagram)), (9, Some(seat(1))));
        let opened = |last| key.open(datagram, last).map(|(header, _)| header);
        let after =
            |lead| opened(Some(Header { stamp: stamp.wrapping_add_signed(lead), ..header }));
        assert_eq!([-1, 1, 1 << 18, 1 - (1 << 18)].map(after), [Some(header); 4]);
        // A replay comes round to the same low bits, or meets a later life.
        assert_eq!([1 << 19, (1 << 18) + 1, -(1 << 18)].map(after), [None; 3]);
        assert_eq!([None, Some(Header { life: Bytes([9; _]), ..header })].map(opened), [None; 2]);
    }
}

#[test]
fn a_report_is_fourteen_bytes_in_a_calm_race_and_loses_nothing_in_any() {
    let held = Held::new(&held_but(3000, "13", 2997)).among(Seats::USUAL);
    let calm = Report {
        decided: 6,
        height: 1,
        redundancy: Redundancy::Light,
        heard: Seats::USUAL,
        held,
        ..Report::default()
    };
    let troubled = Report {
        transit: [1, 2],
        decided: 70_000,
        pledge: Pledge {
            digest: Bytes([7; _]),
            print: Bytes([7, 8]),
            acknowledged: Some(PerSeat::from_fn(u8::from)),
            is_stopped: true,
        },
        rise: 255,
        spread: 9,
        height: u32::MAX,
        need: Need::Leave,
        redundancy: Redundancy::Sometimes,
        legacy: Legacy { waited: 2, is_partial: true, spent: 3 },
        relays: Relays { needed: seats("2"), standby: seats("3") },
        unanchored: seats("4"),
        heard: seats("5"),
        held: Held::new(&held_but(i32::MAX, "6", -99)),
        terms: vec![(seat(0), 255), (seat(7), 1)].into(),
    };
    assert_eq!(Part::Report(calm).packed().len(), 14);
    for part in [calm, troubled].map(Part::Report) {
        assert!(part.packed()[0] >= 0x80);
        assert_eq!(Part::unpack(&part.packed()), Some((part, &[][..])));
    }
}

#[test]
fn a_sequel_is_its_whole_claim_to_a_peer_that_holds_what_it_reported_and_nothing_to_any_other() {
    let mut whole = Field::after(&[]).claim(1, 20, &[(5, 2), (6, 1), (5, 3), (7, 4)]);
    let (usual, lacking) = (Mark::default(), Mark { lacked: seats("2"), ..Mark::default() });
    whole.run.body.marks =
        [(usual, 3), (lacking, 2), (usual, 5)].map(|(value, frames)| Span { value, frames }).into();
    let cells = Vec::from_iter(whole.cells());
    for unknown in 0..10 {
        let known = &cells[usize::from(unknown)..];
        let part = Part::Sequel(Sequel::new(whole.clone(), unknown, &known[0].1));
        assert!(part.packed().len() < Part::Inputs(whole.clone()).packed().len());
        let Some((Part::Sequel(sequel), [])) = Part::unpack(&part.packed()) else { panic!() };
        let from = |held: &[(Frame, Cell)]| {
            sequel.clone().complete(|at| held.iter().find(|it| it.0 == at).map(|it| &it.1)).ok()
        };
        assert_eq!([from(known), from(&cells)], [Some(whole.clone()), Some(whole.clone())]);
        assert_eq!([from(&known[1..]), from(&known[..known.len() - 1])], [None, None]);
    }
}

#[test]
fn nothing_prolongs_a_run_with_no_chain() {
    let mut claim = Field::after(&[]).claim(1, 10, &[(1, 9)]);
    claim.run.body.anchor = ChainLink::default();
    let bare = Part::Inputs(claim.clone());
    assert_eq!(Part::unpack(&bare.packed()), Some((bare, &[][..])));
    // Zeros would be the same target in every race, for which a link could be sought for years.
    claim.same = Some((1, Bytes([1; _])));
    assert!(!claim.is_well_formed());
}

#[test]
fn a_link_prolongs_a_claim_that_came_by_another_link_of_the_same_frame() {
    let mut claim = Field::after(&[]).claim(1, 10, &[(1, 9)]);
    // It stands for the other half of a collision, which would take 2^48 hashes to find.
    claim.same = Some((2, Bytes([1; _])));
    assert!(!claim.prolong(Frame(13), Bytes([2; _])));
    assert!(claim.prolong(Frame(13), chain(1, 10).link(Frame(13)).unwrap()));
}

/// Each is the longest that a peer takes or sends. Seats that [`MAX_SEATS`] leaves out are reckoned at their longest.
#[test]
fn the_longest_of_each_part_can_be_sent_with_all_the_seats_of_the_wire() {
    use crate::protocol::ruling::MOST_RECORDED;
    let (last, frame, signature) = (seat(MAX_SEATS - 1), Frame(i32::MIN), Bytes([1; 64]));
    let terms = Terms::from_fn(|_| Some(255));
    let [lacked, blamed, unheard, expired] = [Seats::ALL; 4];
    let value = Mark { lacked, blamed, unheard, expired, ready: terms, ..Mark::default() };
    let mut claim = Field::after(&[]).claim(1, 10, &[(1, 9)]);
    let marks = (0..).take_while(|&it| Run::has_room_for(1, it)).last().unwrap();
    let spans = (0..).take_while(|&it| Run::has_room_for(it, marks)).last().unwrap();
    (claim.run.body.last, claim.same) = (frame, Some((1, Bytes::default())));
    claim.run.body.marks = vec![Span { value, frames: 1 }; marks];
    claim.run.body.spans = vec![Span { value: u64::MAX, frames: 1 }; spans];
    let proof = Part::Gossip(Message::Proof(Proof::Inputs(claim.clone(), claim)).into());
    let (absent, set) = (WIRE_SEATS - MAX_SEATS, 3 - encode(&Seats::ALL).len());
    assert!(encode(&proof).len() + 2 * marks * (2 * absent + 4 * set) <= LONGEST_PART);

    // With no signature, a ruling must leave room for all of them and for what else grows with the seats.
    let (ranking, hash, charged) =
        (vec![last; WIRE_SEATS], Hash::default(), PerSeat([u32::MAX; _]));
    let outline = Outline { bytes: u32::MAX, state_bytes: u32::MAX, top: hash };
    let (inputs, standings) = (Bytes::default(), [Some(last); _]);
    let checkpoint = Checkpoint { frame, state: hash, inputs, outline, standings, charged };
    let standings = Some(Standings { frame, hash, ranking: ranking.clone() });
    let tally = Tally { charged, standings, last: Some(checkpoint.into()), ..Tally::default() };
    let decisions = vec![
        Decision { frame, ..Decision::new(last, Change::Remove, frame, Why::Late) };
        MOST_RECORDED
    ];
    for (ruling, more) in [
        (
            Ruling::End(Outcome::Finished { frame, hash, ranking }, tally),
            Details::MAX_PAYLOAD + 2 + crate::MAX_RACERS + 14 * WIRE_SEATS,
        ),
        (Ruling::Record { frame, decisions, finishers: Vec::new() }, 7 * WIRE_SEATS),
    ] {
        let body = Vote { height: u32::MAX, round: u32::MAX, ballot: Ballot::Precommit(ruling) };
        let entry =
            Part::Ruled(Entry { body, signatures: vec![(last, signature); WIRE_SEATS] }.into());
        assert!(encode(&entry).len() + more <= LONGEST_PART, "{}", encode(&entry).len() + more);
    }
}

#[test]
fn a_part_that_is_longer_than_a_datagram_goes_by_itself_in_safe_fragments() {
    let long =
        |bytes: usize| Part::Piece(Frame(0), PieceId { level: 0, index: 0 }, vec![7; bytes - 6]);
    let mut packet = Packet::default();
    assert!(!packet.push(&long(LONGEST_PART + 1)) && packet.push(&long(LONGEST_PART)));
    assert!(!packet.push(&Part::Extra));
    assert_eq!(Vec::from_iter(packet.split().iter().map(Packet::len)), [534; 4]);
    assert!(packet.push(&Part::Extra) && !packet.push(&long(MAX_DATAGRAM)));
}

#[test]
fn every_seat_can_send_and_be_named() {
    for from in Seats::ALL {
        let header = Header { from, stamp: u32::MAX, ..header() };
        assert_eq!(
            Header::of(&header.short(), Some(Header { from: seat(0), ..header })),
            Some(header)
        );
        let mut claim = Field::after(&[]).claim(1, 10, &[(1, 9)]);
        let mark = &mut claim.run.body.marks[0].value;
        (claim.run.seat, mark.lacked) = (from, from.into());
        mark.ready.set(from, Some(1));
        mark.deadlines.set(from, 7);
        let held = Held::new(&PerSeat::from_fn(|it| Frame(if it == from { 5 } else { 9 })));
        let report =
            Part::Report(Report { held, heard: Seats::first(from.index()), ..Report::default() });
        for part in [Part::Inputs(claim), Part::Same(from, Frame(1), Bytes::default()), report] {
            assert!(part.packed()[0] >= 0x80);
            assert_eq!(Part::unpack(&part.packed()), Some((part.clone(), &[][..])));
            assert_eq!(Part::unpack(&encode(&part)), None);
        }
    }
}

#[test]
fn an_input_at_the_frame_that_its_datagrams_report_holds_is_shorter_and_reads_the_same() {
    let claim = Field::after(&[]).claim(1, 20, &[(5, 9)]);
    let sequel = Sequel::new(claim.clone(), 1, &claim.cell(Frame(19)).unwrap());
    let report = |frame| {
        let held = Held::new(&held_but(22, "1", frame)).among(Seats::USUAL);
        Part::Report(Report { held, ..Report::default() })
    };
    let [key, _] =
        LinkKey::pair(&Field::after(&[]).context, &key(seat(0)), seat(0), seat(1)).unwrap();
    let mut packet = Packet::default();
    let mut length = |parts: &[Part]| {
        assert!(parts.iter().all(|part| packet.push(part)));
        let datagram = packet.authenticate(&header(), &key);
        assert_eq!(Vec::from_iter(key.open(datagram, None).unwrap().1), parts);
        datagram.len()
    };
    for input in [Part::Same(seat(1), Frame(20), Bytes([7; _])), Part::Sequel(sequel)] {
        let [apart, alike] = [19, 20].map(|held| length(&[report(held), input.clone()]));
        assert!(alike < apart);
        // The report of the datagram before is forgotten.
        length(&[input]);
    }
}
