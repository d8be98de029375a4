//! What a peer that is behind, away or misled is sent.

use super::*;

/// When an answer is overdue on a link that hasn't been measured.
const ANSWER_DUE: Duration = Duration::from_micros(200_001);

impl Rig {
    /// The bulk that is due to seat 1 now.
    fn bulk(&mut self) -> Vec<Part> {
        let (mut packet, (network, supply)) = (Packet::default(), self.node.supply());
        network.write_bulk(&supply, seat(1), &mut packet);
        let datagram =
            network.links.get_mut(seat(1)).unwrap().authenticate(&mut packet, 0, network.now);
        self.open(seat(1), datagram)
    }

    /// The same, a moment after this report from it.
    fn served(&mut self, change: impl Fn(&mut Report)) -> Vec<Part> {
        self.pass(ms(200)).report("1", change).line(ROOMY).bulk()
    }

    fn needs_snapshot(&mut self) -> &mut Rig {
        self.report("1", |its| its.need = Need::Snapshot)
    }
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
        |calls| (0..calls).flat_map(|_| rig.served(behind)).map(|it| it.packed().len()).sum();
    // It is served in bursts, so only the whole is exact: thirty seconds' worth, and four on credit.
    let thirty_seconds: usize = bytes(150);
    assert!((120_000..136_200).contains(&thirty_seconds), "{thirty_seconds}");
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
    assert_eq!(counts.map(|(need, calls)| offers(need, calls)), [5, 7, 0, 2]);
}

#[test]
fn pieces_that_a_peer_has_given_up_waiting_for_are_not_sent() {
    let owed = |wait| {
        let ask = |index| Part::Ask(Frame(120), vec![PieceId { level: 0, index }]);
        let mut rig = Rig::racing(120);
        rig.send(1, ask(0)).pass(wait).send(1, ask(1));
        rig.network().links.get(seat(1)).unwrap().owed.pieces.len()
    };
    assert_eq!([ANSWER_DUE, ANSWER_DUE + MICROSECOND].map(owed), [2, 1]);
}

#[test]
fn pieces_are_not_owed_once_their_snapshot_is_dropped() {
    let mut rig = Rig::racing(120);
    rig.send(1, Part::Ask(Frame(120), vec![PieceId { level: 0, index: 0 }]));
    rig.pass(ms(3000)).served(|_| {});
    let owed = &rig.network().links.get(seat(1)).unwrap().owed;
    assert!(owed.snapshot.is_none() && owed.pieces.is_empty());
}

#[test]
fn a_snapshot_is_kept_for_three_seconds_after_it_was_last_asked_for() {
    let kept = |wait| {
        let mut rig = Rig::racing(120);
        rig.send(1, Part::Ask(Frame(120), Vec::new())).pass(ms(wait)).report("1", |_| {});
        rig.line(ROOMY).bulk();
        rig.network().links.get(seat(1)).unwrap().owed.snapshot.is_some()
    };
    assert_eq!([3000, 3001].map(kept), [true, false]);
}

#[test]
fn missing_rulings_go_in_order_as_the_line_allows_and_again_once_an_answer_is_overdue() {
    let mut rig = Rig::racing(10);
    (0..3).for_each(|_| _ = rig.rule(idle()));
    let mut heights = |wait, left| -> Vec<_> {
        let parts = rig.pass(wait).report("1", |its| its.height = 1).line(left).bulk();
        let height = |part| if let Part::Ruled(entry) = part { entry.body.height } else { 0 };
        parts.into_iter().map(height).collect()
    };
    assert_eq!(heights(ms(0), -1100), [0; 0]);
    assert_eq!([heights(ms(0), 0), heights(ms(0), 0)].concat(), [1, 2, 3]);
    assert_eq!(heights(ms(200), 0), [0; 0]);
    assert_eq!(heights(MICROSECOND, 0), [1, 2]);
}

#[test]
fn rulings_go_when_other_shares_are_used_up_but_again_only_to_a_seat_that_is_out() {
    let is_told = |rig: &mut Rig| {
        rig.pass(ms(2000)).report("1", |its| its.height = 1).line_with_shares(-9000);
        for class in [Class::Urgent(seat(1)), Class::Bulk(seat(1))] {
            rig.network().scheduler.push_encoded(class, &mut Packet::default(), &[0; 500]);
        }
        rig.bulk().iter().any(|part| matches!(part, Part::Ruled(_)))
    };
    let thrice = |mut rig: Rig| {
        rig.rule(idle());
        [(); 3].map(|()| is_told(&mut rig))
    };
    assert_eq!(thrice(Rig::without("1", 100)), [true; 3]);
    assert_eq!(thrice(Rig::racing(100)), [true, true, false]);
}

#[test]
fn bulk_waits_for_room_on_the_line_or_for_its_share() {
    let offered = |rig: &mut Rig| rig.bulk() == [Part::Offer(None)];
    assert!(offered(Rig::racing(10).needs_snapshot().line(200)));
    assert!(!offered(Rig::racing(10).needs_snapshot().line(100)));
    assert!(offered(Rig::racing(10).needs_snapshot().line_with_shares(-2000)));
}

#[test]
fn pieces_go_in_the_order_asked_while_the_line_has_room() {
    let ids = [1, 0].map(|index| PieceId { level: 0, index });
    let served = |left| {
        let mut rig = Rig::racing(1080);
        rig.send(1, Part::Ask(Frame(1080), ids.to_vec())).report("1", |_| {}).line(left).bulk()
    };
    let pieces = ids.map(|id| Part::Piece(Frame(1080), id, vec![1; 512]));
    let one = (Packet::default().len() + encode(&pieces[0]).len()) as i32;
    assert_eq!([served(one + 90), served(one + 110)], [&pieces[..1], &pieces]);
}

#[test]
fn a_backlog_runs_from_the_first_frame_lacking_up_to_the_newest_claim() {
    let backlog = |held| claims(&Rig::racing(300).served(holding(held)));
    assert_eq!(backlog(93), [(0, 157), (0, 221), (0, 285)]);
    assert_eq!([backlog(241), backlog(242)], [vec![(0, 285)], vec![]]);
}

#[test]
fn a_peer_that_will_load_a_snapshot_is_sent_no_backlog_from_before_it() {
    let sent = |need, held| {
        let mut rig = Rig::racing(300);
        let parts = rig.vouch("12345", rig.own(240)).served(|its| {
            its.need = need;
            holding(held)(its);
        });
        !claims(&parts).is_empty()
    };
    assert!(sent(Need::Snapshot, 110) && !sent(Need::Snapshot, 109) && sent(Need::Inputs, 109));
}

#[test]
fn a_backlog_goes_again_only_when_the_reports_stop_moving() {
    let mut rig = Rig::racing(300);
    let mut sent = |held| !claims(&rig.served(holding(held))).is_empty();
    assert_eq!([93, 94, 95, 95].map(&mut sent), [true, false, false, true]);
}

#[test]
fn a_snapshot_is_served_a_window_at_a_time_even_after_it_has_been_replaced() {
    let mut rig = Rig::racing(240);
    let owed = |rig: &mut Rig, frame, indices: std::ops::Range<u32>| {
        let ids = indices.map(|index| PieceId { level: 0, index }).collect();
        let owed =
            &rig.send(1, Part::Ask(Frame(frame), ids)).network().links.get(seat(1)).unwrap().owed;
        (owed.snapshot.as_ref().unwrap().0.checkpoint.frame.0, owed.pieces.len())
    };
    assert_eq!([owed(&mut rig, 120, 0..2), owed(&mut rig, 120, 1..3)], [(120, 2), (120, 3)]);
    assert_eq!([owed(&mut rig, 240, 0..1), owed(&mut rig, 125, 1..9)], [(240, 1); 2]);
    assert_eq!(owed(rig.race_to(600), 240, 0..150), (240, 120));
}

#[test]
fn a_peer_that_was_level_is_given_time_to_reach_a_ruling_by_itself() {
    let mut rig = Rig::racing(100);
    rig.report("1", |_| {}).report("2", |its| its.height = 0).rule(idle());
    let next_sent = |to| rig.network().links.get(seat(to)).unwrap().owed.ruling.0;
    assert_eq!([1, 2].map(next_sent), [2, 0]);
}

#[test]
fn a_peer_that_has_lost_touch_sends_the_start_to_those_that_it_cannot_hear() {
    let sends_start = |in_touch| {
        let mut rig = Rig::racing(10);
        rig.pass(ms(100)).report(in_touch, |_| {}).keep_time();
        matches!(&rig.line(ROOMY).bulk()[..], [Part::Ruled(entry)] if entry.body.height == 0)
    };
    assert_eq!(["234", "2345"].map(sends_start), [true, false]);
}

#[test]
fn pieces_over_a_link_with_a_limit_keep_to_it_both_ways() {
    let ids = Vec::from_iter((0..2).map(|index| PieceId { level: 0, index }));
    let in_a_second = |limited: &str| {
        let (mut rig, mut sent, mut asked) = (Rig::racing(1080), 0, 0);
        rig.node.limit_snapshots(seats(limited), 92);
        for _ in 0..60 {
            rig.pass(FRAME).send(1, Part::Ask(Frame(1080), ids.clone())).report("1", |_| {});
            sent += rig.line(ROOMY).bulk().len();
            let room = rig.network().room_for_pieces(seat(1), ms(20));
            let ask = Part::Ask(Frame(0), vec![ids[0]; room]);
            let (network, supply) = rig.node.supply();
            network.poll_transmit(&supply, None, vec![(seat(1), ask)], &mut |_, _| {});
            asked += room;
        }
        (sent, asked)
    };
    let ((sent, asked), free) = (in_a_second("1"), in_a_second("2"));
    assert!((15..=21).contains(&sent) && (19..=22).contains(&asked), "{sent} and {asked}");
    assert!(free.0 >= 60 && free.1 == 60 * PIECES_IN_FLIGHT, "{free:?}");
}
