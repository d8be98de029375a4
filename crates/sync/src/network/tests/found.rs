//! Bugs of the network that the fault search once found in whole races, each brought about directly.

use super::*;

/// Seats 5 to 7 are there, or have been `removed`.
fn racing(removed: bool) -> Rig {
    let mut rig = Rig::racing(100);
    (5..8).filter(|_| removed).for_each(|of| _ = rig.rule(remove(of, 50 + of as i32)));
    rig
}

#[test]
fn the_round_trips_of_removed_seats_set_no_timeout_and_show_no_queue() {
    let believed = |removed| {
        let mut rig = racing(removed);
        rig.measure("567", ms(20)).measure("567", ms(900)).beat();
        [!rig.network().quorum_round_trip(5).is_zero(), rig.network().is_uplink_full()]
    };
    assert_eq!([false, true].map(believed), [[true; 2], [false; 2]]);
}

#[test]
fn removed_seats_cannot_make_the_downlink_look_full() {
    let is_full = |removed| {
        let mut rig = racing(removed);
        // The stamps of these datagrams hardly move, so each is later than the last.
        (0..20).for_each(|_| rig.pass(ms(50)).report("567", |_| {}).beat());
        rig.network().is_downlink_full()
    };
    assert_eq!([false, true].map(is_full), [true, false]);
}

#[test]
fn a_removed_seat_is_not_asked_for_relays() {
    let is_asked = |removed| {
        let mut rig = racing(removed);
        let sent = rig.clock_at(110).report("7", holding(120)).line(ROOMY).sends();
        let asks = |part| matches!(part, Part::Report(it) if !it.relays.needed.is_empty());
        sent.into_iter().flat_map(|(_, parts)| parts).any(asks)
    };
    assert_eq!([false, true].map(is_asked), [true, false]);
}

#[test]
fn a_datagram_that_also_goes_to_a_second_address_is_paid_for_twice() {
    let depth = |is_sought: bool| {
        let (mut rig, address) = (Rig::racing(100), SocketAddr::from(([10, 0, 0, 7], 9)));
        rig.send(1, Part::Address(seat(7), address)).pass(ms(450)).report("1", |_| {});
        assert!(!is_sought || rig.node.locate(seat(7), None) == Some(address));
        let sent = rig.line(1000).sends();
        assert!(sent.iter().any(|(to, _)| *to == seat(7)));
        rig.network().scheduler.depth(0)
    };
    assert!(depth(true) > depth(false));
}

#[test]
fn a_rise_of_the_round_trip_that_jitter_could_explain_is_no_queue() {
    let excess = |jitter| {
        let mut rig = Rig::racing(100);
        rig.measure("1", ms(20)).measure("1", ms(23));
        // The stamps of these datagrams hardly move, so all but the first are slow.
        rig.pass(ms(jitter));
        (0..200).for_each(|_| _ = rig.send(1, Part::Extra));
        rig.network().links.get(seat(1)).unwrap().excess().unwrap()
    };
    assert!(excess(0) > ms(2) && excess(50).is_zero());
}

#[test]
fn only_a_queue_on_the_way_out_is_the_uplinks() {
    let excess = |inbound| {
        let mut rig = Rig::racing(100);
        rig.measure("1", ms(20));
        // The stamps of these datagrams hardly move, so after a wait they have come slowly.
        (0..inbound).for_each(|_| _ = rig.pass(ms(100)).send(1, Part::Extra));
        let transit = rig.network().links.get(seat(1)).unwrap().report().unwrap().transit;
        match inbound {
            0 => rig.measure("1", ms(320)),
            _ => rig.report("1", |its| its.transit = transit),
        };
        let link = rig.network().links.get(seat(1)).unwrap();
        (link.round_trip() > Some(ms(50)), link.excess() > Some(ms(50)))
    };
    assert_eq!([0, 12].map(excess), [(true, true), (true, false)]);
}

#[test]
fn a_queue_shows_before_the_least_transit_has_risen() {
    let mut rig = Rig::racing(100);
    rig.measure("1", ms(20));
    let transit = rig.network().links.get(seat(1)).unwrap().report().unwrap().transit;
    rig.report("1", |its| (its.transit, its.rise) = (transit, 100));
    assert!(rig.network().links.get(seat(1)).unwrap().excess() > Some(ms(100)));
    // The stamps of these datagrams hardly move, so this one has been slow.
    let now = rig.pass(ms(400)).send(1, Part::Extra).now();
    assert!(rig.network().links.get(seat(1)).unwrap().rise(now) > 200);
}

#[test]
fn three_of_seven_cannot_aim_this_peer_at_an_address() {
    let is_aimed = |by: &str| {
        let (mut rig, address) = (Rig::racing(100), SocketAddr::from(([10, 0, 0, 7], 9)));
        rig.rule(remove(6, 100));
        seats(by).iter().for_each(|by| _ = rig.send(by.index(), Part::Address(seat(7), address)));
        rig.pass(ms(450)).report("12345", |_| {}).node.locate(seat(7), None).is_some()
    };
    assert_eq!(["123", "1234"].map(is_aimed), [false, true]);
}
