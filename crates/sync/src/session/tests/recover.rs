//! When a peer gives up its state, which one it takes instead, and how it asks back in.

use super::*;
use crate::LoadReason::{self, Rejoin, Repair};
use crate::rejoin::snapshot::PIECE;

/// The most that a repair fetches.
const QUICK: usize = 32 * 1024;

fn snapshot(frame: i32, bytes: usize) -> Snapshot {
    Snapshot::new(Frame(frame), Bytes::default(), vec![1; bytes])
}

impl Rig {
    /// A new process of a seat that has been suspended.
    fn restarted() -> Rig {
        let mut rig = Rig::started(REBORN);
        rig.rule(suspend("0", 50));
        rig
    }

    /// Every snapshot loaded so far, after one more look at whether to.
    fn loads(&mut self) -> Vec<(i32, LoadReason)> {
        self.session.recover();
        self.events(|event| match *event {
            Event::Loaded { snapshot, why } => Some((snapshot.frame.0, why)),
            _ => None,
        })
    }

    fn wants_snapshot(&mut self) -> bool {
        let loads = self.events(|event| matches!(event, Event::Loaded { .. }).then_some(()));
        self.loads().len() > loads.len() || self.session.recovery.is_needed()
    }

    fn offer(&mut self, from: &str, of: Option<&Snapshot>) -> &mut Rig {
        let offer = Part::Offer(of.map(|it| self.field.certificate("12345", it.checkpoint).into()));
        self.report(from, |_| {});
        seats(from).iter().for_each(|from| _ = self.send(from.index(), offer.clone()));
        self
    }

    /// The frame of the snapshot being fetched.
    fn fetching(&mut self) -> Option<i32> {
        self.session.recover();
        self.session.recovery.fetch().map(|fetch| fetch.checkpoint.frame.0)
    }

    /// Serves one level of a snapshot.
    fn serve(&mut self, snapshot: &Snapshot, level: u8) -> &mut Rig {
        let ids = (0..).map(|index| PieceId { level, index });
        for (id, bytes) in ids.map_while(|id| Some((id, snapshot.piece(id)?))) {
            self.send(1, Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec()));
        }
        self
    }

    /// Races to a checkpoint, and has this peer's own state certified there.
    fn agree_at(&mut self, frame: i32) -> &mut Rig {
        let own = self.race_to(frame).own(frame);
        assert!(!self.vouch("12345", own).wants_snapshot());
        self
    }

    /// The same inputs as this peer's at `frame`, and another state.
    fn rival(&self, frame: i32) -> Checkpoint {
        Checkpoint { state: Bytes([9; _]), ..self.own(frame) }
    }

    /// The attempt and the frame offered, once this many more milliseconds have passed.
    fn knocks_in(&mut self, wait: u64) -> Option<(u32, Option<i32>)> {
        self.pass(ms(wait)).session.knock();
        self.session.door.latest(seat(0)).map(|it| (it.attempt, it.from.map(|frame| frame.0)))
    }

    /// Has its clock in step with the race, for want of any link to measure it by.
    fn relayed(&mut self) -> &mut Rig {
        self.session.routes.progressed(seat(1), self.session.now.session + ms(60_000));
        self
    }
}

#[test]
fn an_offer_counts_only_with_a_quorum_from_a_peer_whose_log_is_no_longer() {
    let fetches = |mut rig: Rig, signers, height| {
        let offer = Part::Offer(Some(rig.field.certificate(signers, checkpoint(120, 1)).into()));
        rig.report("1", |its| its.height = height).send(1, offer);
        rig.session.checkpoints.newest().is_some()
    };
    assert!(fetches(Rig::restarted(), "12345", 2));
    assert!(!fetches(Rig::restarted(), "1234", 2) && !fetches(Rig::restarted(), "12345", 3));
    assert!(!fetches(Rig::racing(10), "12345", 1));

    let (mut rig, snapshot) = (Rig::restarted(), snapshot(120, 121));
    let checks = rig.offer("1", Some(&snapshot)).session.public_key_operations();
    assert_eq!(rig.offer("2", Some(&snapshot)).session.public_key_operations(), checks);
}

#[test]
fn a_snapshot_is_loaded_only_after_enough_offers_to_include_an_honest_one_or_a_wait() {
    for snapshot in [None, Some(&snapshot(120, 121))] {
        let loads = |offers, wait| {
            let mut rig = Rig::restarted();
            rig.offer(offers, snapshot).fetching();
            snapshot.inspect(|snapshot| _ = rig.serve(snapshot, 0));
            rig.pass(ms(wait)).loads()
        };
        let loaded = [(snapshot.map_or(-1, |_| 120), Rejoin)];
        assert_eq!([loads("1234", 0), loads("1", 1500)], [loaded; 2]);
        assert_eq!([loads("123", 1499), loads("", 9000)], [[]; 2]);
    }
}

#[test]
fn nothing_is_loaded_by_a_seat_still_racing_or_from_a_start_with_other_settings() {
    let mut rig = Rig::racing(100);
    assert_eq!(rig.rule(suspend("7", 90)).offer("1234", None).loads(), []);
    assert_eq!(rig.rule(suspend("0", 106)).loads(), [(-1, Rejoin)]);

    let mut rig = Rig::lobby(REBORN);
    assert_eq!(rig.rule(start("1234567", Bytes::default())).offer("1234", None).loads(), []);
    // A proof stops the loading, but the state is still of no use should the race finish after all.
    let mut halted = Rig::restarted();
    assert_eq!(halted.expose(2).offer("1234", None).loads(), []);
    assert!(halted.session.recovery.is_rejoining());
    assert_eq!(Rig::restarted().offer("1234", None).loads(), [(-1, Rejoin)]);
}

#[test]
fn a_peers_own_snapshot_will_do_at_once_if_a_quorum_is_not_far_past_it() {
    let loads = |from, signed: i32, height| {
        let mut rig = Rig::racing(10);
        rig.agree_at(120).race_to(130).rule(Ruling::Release).rule(suspend("07", 125));
        let held = Held::new(&held_but(signed, "", 0));
        rig.report(from, |its| (its.held, its.height) = (held, height)).loads() == [(120, Rejoin)]
    };
    assert!(loads("1234", 299, 2));
    assert!(!loads("1237", 299, 2) && !loads("1234", 300, 2) && !loads("1234", 299, 1));
}

#[test]
fn a_fetch_starts_again_on_a_newer_snapshot_unless_it_is_well_under_way() {
    let fetching = |offers, bytes, wait| {
        let (mut rig, old) = (Rig::restarted(), snapshot(120, bytes));
        assert_eq!(rig.offer(offers, Some(&old)).fetching(), Some(120));
        assert_eq!(rig.session.streams.0[seat(1)].oldest(), Frame(121));
        rig.serve(&old, u8::from(bytes > PIECE)).pass(ms(wait));
        rig.offer("1", Some(&snapshot(240, bytes))).fetching().unwrap()
    };
    assert_eq!(fetching("1234", 9 * PIECE, 1499), 120);
    let restarted = [("1234", 9 * PIECE, 1500), ("123", 9 * PIECE, 0), ("1234", PIECE, 0)];
    assert_eq!(restarted.map(|(offers, bytes, wait)| fetching(offers, bytes, wait)), [240; 3]);
}

#[test]
fn pieces_of_another_frame_are_not_held_against_their_server() {
    let (mut rig, wanted) = (Rig::restarted(), snapshot(120, 121));
    rig.offer("1234", Some(&wanted)).fetching();
    assert_eq!(rig.serve(&snapshot(240, 121), 0).loads(), []);
    assert_eq!(rig.serve(&wanted, 0).loads(), [(120, Rejoin)]);
}

#[test]
fn a_suspended_peer_that_is_left_far_behind_fetches_a_snapshot() {
    let rejoins = |away, bytes, held, certified| {
        let mut rig = Rig::racing(10);
        rig.session.shelf.trust(snapshot(0, bytes).into());
        rig.rule(suspend(away, 16)).hold("01234567", held);
        rig.vouch("12345", checkpoint(certified, 1)).wants_snapshot()
    };
    assert_eq!([119, 120].map(|held| rejoins("0", QUICK, held, 360)), [true, false]);
    assert_eq!([119, 120].map(|held| rejoins("0", QUICK + 1, held, 840)), [true, false]);
    assert!(!rejoins("7", QUICK, 119, 360));
}

#[test]
fn a_state_that_differs_from_a_certified_one_is_repaired_once() {
    let mut rig = Rig::racing(119);
    let right = Snapshot::new(Frame(120), Rig::racing(120).own(120).inputs, vec![2; 121]);
    assert!(!rig.vouch("12345", right.checkpoint).wants_snapshot());
    assert_eq!(rig.race_to(125).fetching(), Some(120));
    assert_eq!(rig.serve(&right, 0).loads(), [(120, Repair)]);
    assert_eq!((rig.session.streams.0[seat(1)].oldest(), rig.catch_up()), (FIRST_FRAME, 125));
    assert!(!rig.wants_snapshot());
}

#[test]
fn a_peer_that_finished_too_soon_is_repaired_and_one_that_forgot_its_vote_is_not() {
    assert!(
        Rig::racing(FINISH).hold("0", 2040).vouch("12345", checkpoint(2040, 9)).wants_snapshot()
    );
    assert!(Rig::racing(130).vouch("12345", checkpoint(125, 9)).wants_snapshot());
    assert!(!Rig::racing(480).vouch("12345", checkpoint(120, 9)).wants_snapshot());
}

#[test]
fn other_inputs_are_given_one_checkpoint_for_a_proof_to_turn_up() {
    for (agreed, first) in [(None, 120), (Some(120), 240)] {
        let mut rig = Rig::racing(10);
        agreed.inspect(|&frame| _ = rig.agree_at(frame));
        for (frame, repairs) in [(first, false), (first + 120, true)] {
            let differs = rig.race_to(frame).vouch("12345", checkpoint(frame, 9));
            assert_eq!(differs.wants_snapshot(), repairs);
        }
    }
}

#[test]
fn an_outvoted_peer_goes_back_to_its_last_certified_state_once_the_certificate_is_overdue() {
    for (away, overdue) in [("567", 271), ("56", 331)] {
        let mut rig = Rig::racing(10);
        let rival = rig.agree_at(120).rule(suspend(away, 120)).race_to(overdue - 1).rival(240);
        assert_eq!(rig.vouch("1234", rival).loads(), []);
        assert_eq!(rig.clock_at(overdue).loads(), [(120, Repair)]);
        assert_eq!(rig.race_to(overdue + 9).loads().len(), 1);
    }
}

#[test]
fn a_repair_replays_in_place_of_fetching_a_big_state_if_it_still_has_the_inputs() {
    let replays = |bytes, oldest| {
        let (mut rig, trusted) = (Rig::racing(240), snapshot(120, bytes));
        let rival = rig.vouch("12345", trusted.checkpoint).rival(240);
        rig.session.shelf.trust(trusted.into());
        rig.session.forget_inputs_before(Frame(oldest));
        rig.vouch("12345", rival).loads() == [(120, Repair)]
    };
    assert!(replays(QUICK + 1, 121));
    assert!(!replays(QUICK, 121) && !replays(QUICK + 1, 122));
}

#[test]
fn a_snapshot_is_served_a_window_at_a_time_even_after_it_has_left_the_shelf() {
    let mut rig = Rig::racing(240);
    let owed = |rig: &mut Rig, frame, indices: std::ops::Range<u32>| {
        let ids = indices.map(|index| PieceId { level: 0, index }).collect();
        let owed =
            &rig.send(1, Part::Ask(Frame(frame), ids)).session.links.get(seat(1)).unwrap().owed;
        (owed.snapshot.as_ref().unwrap().0.checkpoint.frame.0, owed.pieces.len())
    };
    assert_eq!([owed(&mut rig, 120, 0..2), owed(&mut rig, 120, 1..3)], [(120, 2), (120, 3)]);
    assert_eq!([owed(&mut rig, 240, 0..1), owed(&mut rig, 125, 1..9)], [(240, 1); 2]);
    assert_eq!(owed(rig.race_to(600), 240, 0..99), (240, 24));
}

/// Suspended from frame 51 together with the others `away`, and caught up at frame 100.
fn caught_up(away: &str) -> Rig {
    let mut rig = Rig::racing(44);
    rig.hold("1234567", 50).rule(suspend(away, 50)).race_to(100).relayed();
    rig
}

#[test]
fn only_a_suspended_seat_that_means_to_race_on_knocks() {
    assert_eq!(Rig::racing(100).knocks_in(0), None);
    assert_eq!(caught_up("0").farewell("0", 150).knocks_in(0), None);
    assert_eq!(caught_up("0").rule(void(2)).knocks_in(0), None);
    let mut rig = Rig::restarted();
    assert_eq!(
        [0, 499, 1].map(|wait| rig.relayed().knocks_in(wait).unwrap()),
        [(0, None), (0, None), (1, None)]
    );
}

#[test]
fn a_frame_is_offered_only_by_a_peer_that_is_in_step_and_caught_up() {
    let offer = |rig: &mut Rig| rig.knocks_in(0).unwrap().1;
    assert_eq!([111, 112].map(|clock| offer(caught_up("0").clock_at(clock))), [Some(148), None]);
    let mut unmeasured = caught_up("0");
    unmeasured.session.routes = Default::default();
    assert_eq!(offer(&mut unmeasured), None);
    assert_eq!(offer(Rig::racing(50).rule(suspend("01234567", 50))), Some(63));
    assert_eq!(offer(Rig::racing(50).hold("0", 200).rule(suspend("01234567", 50))), Some(201));
}

#[test]
fn an_offer_stands_until_its_frame_has_gone_by() {
    let mut rig = caught_up("0");
    assert_eq!(rig.knocks_in(0), Some((0, Some(137))));
    assert_eq!(rig.race_to(130).knocks_in(500), Some((1, Some(137))));
    assert_eq!(rig.race_to(131).knocks_in(100), Some((1, Some(137))));
    rig.pass(2 * MICROSECOND);
    assert_eq!(rig.knocks_in(0), Some((2, Some(168))));
}

#[test]
fn an_offer_allows_for_a_clock_that_is_behind_what_most_racers_have_signed() {
    let offer = |[low, middle, high]: [i32; 3], age| {
        let mut rig = caught_up("07");
        for (from, signed) in [("12", low), ("3", middle), ("457", high)] {
            rig.report(from, |its| its.held = Held::new(&held_but(signed, "", 0)));
        }
        rig.knocks_in(age).unwrap().1.unwrap() - 137
    };
    // A report is half of an unmeasured round trip old when it comes: four frames.
    assert_eq!([offer([0, 112, 999], 0), offer([0, 112, 999], 100)], [10, 16]);
    assert_eq!([offer([0; 3], 0), offer([999; 3], 0), offer([999; 3], 500)], [0, 30, 0]);
}

#[test]
fn returning_seats_take_turns_to_offer() {
    let waits = |knocked, from| {
        let mut rig = caught_up("067");
        rig.knock(knocked, from);
        (0..20).find(|&turn| rig.knocks_in(350.min(turn * 350)).unwrap().1.is_some())
    };
    assert_eq!(
        [waits("67", None), waits("7", Some(150)), waits("67", Some(150))],
        [0, 2, 4].map(Some)
    );
}

#[test]
fn a_seat_waits_for_a_lower_one_that_has_yet_to_offer() {
    let mut rig = caught_up("067");
    rig.knock("6", None).session.me = seat(7);
    let mut offers_in = |wait| {
        rig.pass(ms(wait)).session.knock();
        rig.session.door.latest(seat(7)).unwrap().from.is_some()
    };
    assert_eq!([0, 700].map(&mut offers_in), [false, true]);
}

#[test]
fn a_repair_moves_on_to_a_newer_certificate_and_keeps_its_own_state_of_that_frame() {
    let mut rig = Rig::racing(240);
    let (rival, right) =
        (rig.rival(120), Snapshot::new(Frame(240), Bytes::default(), vec![2; 241]));
    assert_eq!(rig.clock_at(200).vouch("12345", rival).fetching(), Some(120));
    assert_eq!(rig.vouch("12345", right.checkpoint).fetching(), Some(240));
    assert_eq!(rig.serve(&right, 0).loads(), [(240, Repair)]);
    assert_eq!(rig.session.streams.0[seat(1)].oldest(), FIRST_FRAME);
    rig.session.compare_states();
    assert_eq!(rig.session.last_divergence().map(|it| it.frame), Some(Frame(240)));
}

#[test]
fn a_state_loaded_beyond_the_inputs_held_waits_for_no_older_ones() {
    let (mut rig, right) = (Rig::racing(FINISH), snapshot(2040, 99));
    rig.hold("0", 2040).vouch("12345", right.checkpoint).fetching();
    assert_eq!((rig.serve(&right, 0).loads(), rig.held(1)), (vec![(2040, Repair)], 2040));
}

#[test]
fn a_state_given_up_to_rejoin_is_not_reported_as_divergent() {
    let (mut rig, right) = (Rig::racing(120), snapshot(120, 99));
    rig.rule(suspend("0", 100)).offer("1234", Some(&right)).fetching();
    assert_eq!(rig.serve(&right, 0).loads(), [(120, Rejoin)]);
    rig.session.compare_states();
    assert_eq!(rig.session.last_divergence(), None);
}

#[test]
fn a_repair_whose_fetch_takes_two_thirds_of_an_interval_replays_instead() {
    let mut rig = Rig::racing(200);
    let rival = rig.rival(120);
    assert_eq!(rig.vouch("12345", rival).loads(), []);
    assert_eq!(rig.clock_at(201).loads(), [(-1, Repair)]);
}

#[test]
fn an_outvoted_peer_fetches_no_snapshot_that_is_older_than_its_fault() {
    // Any later, and it would replay for want of time.
    let mut rig = Rig::racing(10);
    let rival = rig.rule(suspend("567", 120)).race_to(271).rival(240);
    rig.vouch("12345", checkpoint(120, 9)).vouch("1234", rival);
    assert_eq!(rig.loads(), [(-1, Repair)]);
}

#[test]
fn a_place_in_the_line_is_taken_by_being_ready_and_kept_through_a_stall() {
    let offers = |first_clock| {
        let mut rig = caught_up("067");
        rig.knock("7", Some(150)).clock_at(first_clock).knocks_in(0);
        rig.clock_at(120).knocks_in(100);
        rig.clock_at(100).knocks_in(600).unwrap().1.is_some()
    };
    assert_eq!([100, 120].map(offers), [true, false]);
}

#[test]
fn offers_that_keep_lapsing_are_made_further_ahead() {
    let mut rig = caught_up("0");
    let mut frame = 100;
    let leads = [(); 14].map(|()| {
        let from = rig.race_to(frame).relayed().knocks_in(200).unwrap().1.unwrap();
        from - std::mem::replace(&mut frame, from)
    });
    assert_eq!(leads.map(|lead| (lead - 37) / 8), [0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 10, 10]);
}

#[test]
fn a_clock_that_never_gets_in_step_holds_an_offer_up_for_two_seconds() {
    let mut rig = caught_up("0");
    rig.session.routes = Default::default();
    let offers = [0, 1999, 200].map(|wait| rig.knocks_in(wait).unwrap().1.is_some());
    assert_eq!(offers, [false, false, true]);
}

#[test]
fn the_votes_of_an_offered_certificate_are_passed_on() {
    let (mut rig, offered) = (Rig::restarted(), snapshot(120, 99));
    rig.hold("1234567", 130).offer("1", Some(&offered));
    let certificate = rig.field.certificate("12345", offered.checkpoint);
    assert!(certificate.votes().all(|vote| rig.session.board.has(&Message::Checkpoint(vote).id())));
}

#[test]
fn an_outvoted_peer_repairs_at_the_shortest_interval_too() {
    let mut setup = Setup::new(roster("field"), key(seat(0)), life(seat(0)));
    setup.config.checkpoint_interval = 60;
    let session = Session::new(Diary::of(FINISH as usize + 1), setup, Time(0)).unwrap();
    let mut rig = Rig { session, field: Field::lobby(), now: Time(0), stamp: 0 };
    rig.rule(start("01234567", rig.session.setup));
    // Seats 5 to 7 race and never vote.
    let repaired = (1..600).any(|frame| {
        rig.race_to(frame);
        if frame % 60 == 0 {
            let rival = rig.rival(frame);
            rig.vouch("1234", rival);
        }
        !rig.loads().is_empty()
    });
    assert!(repaired);
}

#[test]
fn pieces_are_asked_of_a_peer_that_is_in_touch_and_needs_no_snapshot_itself() {
    let mut rig = Rig::restarted();
    rig.offer("1", Some(&snapshot(120, 99))).pass(ms(500)).fetching();
    rig.report("2", |its| its.need = Need::Snapshot).report("3", |_| {});
    let mut sent = rig.line(ROOMY).sends();
    sent.retain(|(_, parts)| matches!(parts[0], Part::Ask(..)));
    assert_eq!(
        sent,
        [(seat(3), vec![Part::Ask(Frame(120), vec![PieceId { level: 0, index: 0 }])])]
    );
}
