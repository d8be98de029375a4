//! When a peer gives up its state, which one it takes instead.

use super::forks::SEARCH;
use super::*;
use crate::LoadReason::{self, Rejoin, Repair};
use crate::protocol::snapshot::PIECE;
use crate::recovery::Rerun;

/// The most that a repair fetches.
const QUICK: usize = 32 * 1024;

pub fn snapshot(frame: i32, bytes: usize) -> Snapshot {
    snapshot_of(frame, vec![1; bytes])
}

/// This state, with the roll of a race in which every input so far has counted.
fn snapshot_of(frame: i32, saved: Vec<u8>) -> Snapshot {
    let mut rig = Rig::racing(frame);
    let history = &rig.hold("01234567", frame).node.attendance.history();
    Snapshot::new(
        history.at(Frame(frame)).unwrap(),
        &[],
        saved,
        &history.save(Frame(frame)).unwrap(),
    )
}

impl Rig {
    /// A new process of a seat that has been suspended.
    pub fn restarted() -> Rig {
        let mut rig = Rig::started(REBORN);
        rig.rule(suspend("0", 50));
        rig
    }

    /// Takes the next step toward a snapshot, and lets the simulation load one.
    pub fn recover(&mut self) -> &mut Rig {
        self.node.believe_certificates();
        self.node.recover();
        self.exchange()
    }

    /// Every snapshot loaded so far, after one more such step.
    pub fn loads(&mut self) -> Vec<(i32, LoadReason)> {
        self.recover().events(|event| match *event {
            Event::Loaded { snapshot, why } => Some((snapshot.frame.0, why)),
            _ => None,
        })
    }

    pub fn wants_snapshot(&mut self) -> bool {
        let loads = self.events(|event| matches!(event, Event::Loaded { .. }).then_some(()));
        self.loads().len() > loads.len() || self.node.recovery.is_needed()
    }

    pub fn offer(&mut self, from: &str, of: Option<&Snapshot>) -> &mut Rig {
        let offer =
            Part::Offer(of.map(|it| self.field.certificate("1234567", it.checkpoint).into()));
        self.report(from, |_| {});
        seats(from).iter().for_each(|from| _ = self.send(from.index(), offer.clone()));
        self
    }

    /// The frame of the snapshot being fetched, after one more such step.
    pub fn fetching(&mut self) -> Option<i32> {
        self.recover()
            .node
            .recovery
            .need()?
            .1
            .fetch
            .as_ref()
            .map(|(fetch, _)| fetch.checkpoint().frame.0)
    }

    /// Serves one level of a snapshot.
    pub fn serve(&mut self, snapshot: &Snapshot, level: u8) -> &mut Rig {
        let ids = (0..).map(|index| PieceId { level, index });
        for (id, bytes) in ids.map_while(|id| Some((id, snapshot.piece(id)?))) {
            self.send(1, Part::Piece(snapshot.checkpoint.frame, id, bytes.to_vec()));
        }
        self
    }

    pub fn serve_all(&mut self, snapshot: &Snapshot) -> &mut Rig {
        self.serve(snapshot, 1).serve(snapshot, 0)
    }

    /// Races to a checkpoint, and has this peer's own state certified there.
    pub fn agree_at(&mut self, frame: i32) -> &mut Rig {
        let own = self.race_to(frame).own(frame);
        assert!(!self.vouch("12345", own).wants_snapshot());
        self
    }

    /// The next time that `frame` is simulated, it goes wrong.
    pub fn glitch(&mut self, frame: i32) -> &mut Rig {
        self.simulation.game_mut().glitch = Some(Frame(frame));
        self
    }

    /// Begins any rerun that is due, and gives it time for so many frames.
    pub fn rerun(&mut self, frames: usize) -> &mut Rig {
        self.recover();
        (0..frames / 3).for_each(|_| _ = self.simulation.advance(Frame::START));
        self.exchange()
    }

    /// The same inputs as this peer's at `frame`, and another state.
    pub fn rival(&self, frame: i32) -> Checkpoint {
        Checkpoint { state: Bytes([9; _]), ..self.own(frame) }
    }
}

#[test]
fn an_offer_counts_only_with_a_quorum_and_only_for_a_peer_in_need() {
    let fetches = |mut rig: Rig, signers, height| {
        let offer = Part::Offer(Some(rig.field.certificate(signers, checkpoint(120, 1)).into()));
        rig.report("1", |its| its.height = height).send(1, offer);
        rig.node.checkpoints.backed().is_some()
    };
    assert!(fetches(Rig::restarted(), "12345", 2) && fetches(Rig::restarted(), "12345", 3));
    assert!(!fetches(Rig::restarted(), "1234", 2) && !fetches(Rig::restarted(), "1234", 3));
    assert!(!fetches(Rig::racing(10), "12345", 1));

    let (mut rig, snapshot) = (Rig::restarted(), snapshot(120, 121));
    let checks = rig.offer("1", Some(&snapshot)).node.public_key_operations();
    assert_eq!(rig.offer("2", Some(&snapshot)).node.public_key_operations(), checks);
}

#[test]
fn a_snapshot_is_loaded_only_after_enough_offers_to_include_an_honest_one_or_a_wait() {
    for snapshot in [None, Some(&snapshot(120, 121))] {
        let loads = |offers, wait| {
            let mut rig = Rig::restarted();
            rig.offer(offers, snapshot).recover();
            snapshot.inspect(|snapshot| _ = rig.serve_all(snapshot));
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
    assert_eq!(rig.rule(strike("7", 90)).offer("1234", None).loads(), []);
    assert_eq!(rig.rule(suspend("0", 106)).loads(), [(-1, Rejoin)]);

    let mut rig = Rig::lobby(REBORN);
    assert_eq!(rig.rule(start("1234567", Bytes::default())).offer("1234", None).loads(), []);
    // A proof stops the loading, but the state is still of no use should the race finish after all.
    let mut halted = Rig::restarted();
    assert_eq!(halted.expose(2).offer("1234", None).loads(), []);
    assert!(halted.node.recovery.has_lost_state());
    assert_eq!(Rig::restarted().offer("1234", None).loads(), [(-1, Rejoin)]);
}

#[test]
fn a_peers_own_snapshot_will_do_at_once_if_a_quorum_is_not_far_past_it() {
    let loads = |from, signed: i32, height| {
        let mut rig = Rig::racing(10);
        rig.agree_at(120).race_to(130).rule(strike("07", 125)).rule(suspend("07", 126));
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
        assert_eq!(Frame(rig.oldest()), Frame(121));
        rig.serve(&old, 1).pass(ms(wait));
        rig.offer("1", Some(&snapshot(240, bytes))).fetching().unwrap()
    };
    assert_eq!(fetching("1234", 9 * PIECE, 1499), 120);
    let restarted = [("1234", 9 * PIECE, 1500), ("123", 9 * PIECE, 0), ("1234", 1, 0)];
    assert_eq!(restarted.map(|(offers, bytes, wait)| fetching(offers, bytes, wait)), [240; 3]);
}

#[test]
fn the_game_is_not_asked_to_load_a_snapshot_whose_roll_cannot_be_read() {
    let (mut rig, unreadable) =
        (Rig::restarted(), Snapshot::of_bytes(Frame(120), vec![1; 121], &[]));
    rig.offer("1234", Some(&unreadable)).recover();
    assert_eq!(rig.serve_all(&unreadable).loads(), []);
    assert_eq!((rig.node.simulation.settled(), rig.fetching()), (Frame::START, Some(120)));
}

#[test]
fn pieces_of_another_frame_are_not_held_against_their_server() {
    let (mut rig, wanted) = (Rig::restarted(), snapshot(120, 121));
    rig.offer("1234", Some(&wanted)).recover();
    assert_eq!(rig.serve_all(&snapshot(240, 121)).loads(), []);
    assert_eq!(rig.serve_all(&wanted).loads(), [(120, Rejoin)]);
}

#[test]
fn a_suspended_peer_that_is_left_far_behind_fetches_a_snapshot() {
    let rejoins = |away, bytes, held, certified| {
        let mut rig = Rig::racing(10);
        let newest = snapshot(certified, bytes).checkpoint;
        rig.race_to(held).rule(suspend(away, held)).clock_at(certified);
        rig.vouch("12345", newest).wants_snapshot()
    };
    assert_eq!([119, 120].map(|held| rejoins("0", QUICK, held, 360)), [true, false]);
    assert_eq!([119, 120].map(|held| rejoins("0", QUICK + 1, held, 840)), [true, false]);
    assert!(!rejoins("7", QUICK, 119, 360));
}

#[test]
fn a_new_certificate_spares_a_restarted_peer_a_long_backlog() {
    let rejoins = |bytes, held| {
        let mut setup = Setup::new(roster("field"), key(seat(0)), REBORN);
        setup.config.checkpoint_interval = 600;
        let mut rig = Rig::set_up(setup);
        rig.rule(start("1234567", rig.node.identity.setup()));
        assert_eq!(rig.offer("1234", None).loads(), [(-1, Rejoin)]);
        rig.clock_at(600).hold("1234567", held).vouch("1234567", snapshot(600, bytes).checkpoint);
        rig.node.believe_certificates();
        assert!(rig.node.checkpoints.newest().is_some());
        rig.node.recover();
        rig.node.recovery.has_lost_state()
    };
    assert_eq!([350, 370].map(|held| rejoins(QUICK, held)), [true, false]);
    assert!(!rejoins(QUICK + 1, 350));
}

#[test]
fn a_state_that_differs_from_a_certified_one_is_repaired_once() {
    let mut rig = Rig::racing(119);
    let right = snapshot_of(120, vec![2; 121]);
    assert!(!rig.vouch("12345", right.checkpoint).wants_snapshot());
    assert_eq!(rig.race_to(125).fetching(), Some(120));
    assert_eq!(rig.serve_all(&right).loads(), [(120, Repair)]);
    assert_eq!((Frame(rig.oldest()), rig.catch_up()), (FIRST_FRAME, 125));
    assert!(!rig.wants_snapshot());
}

#[test]
fn a_peer_that_finished_too_soon_is_repaired_and_one_that_forgot_its_vote_is_not() {
    let mut rig = Rig::racing(FINISH);
    assert!(rig.clock_at(2040).vouch("12345", checkpoint(2040, 9)).search(SEARCH).wants_snapshot());
    assert!(Rig::racing(130).vouch("12345", checkpoint(125, 9)).search(SEARCH).wants_snapshot());
    assert!(!Rig::racing(480).vouch("12345", checkpoint(120, 9)).wants_snapshot());
}

#[test]
fn an_outvoted_peer_goes_back_to_its_last_certified_state_once_the_certificate_is_overdue() {
    for (away, overdue) in [("567", 271), ("56", 331)] {
        let mut rig = Rig::racing(10);
        let rival = rig.agree_at(120).lose(away).glitch(200).race_to(overdue - 1).rival(240);
        assert_eq!(rig.vouch("1234", rival).rerun(120).loads(), []);
        assert_eq!(rig.clock_at(overdue).loads(), [(120, Repair)]);
        assert_eq!(rig.race_to(overdue + 9).loads().len(), 1);
    }
}

#[test]
fn an_outvoted_peer_that_comes_to_the_same_state_again_gives_up_nothing() {
    let mut rig = Rig::racing(10);
    rig.agree_at(120);
    // However long that goes on, each rerun is of one interval.
    for frame in [240, 360, 480, 600] {
        let rival = rig.race_to(frame + 100).rival(frame);
        assert_eq!(rig.vouch("1234", rival).rerun(120).loads(), []);
        assert_eq!(rig.node.recovery.rerun(), Some((Frame(frame), Rerun::Same)));
    }
    let rival = rig.glitch(710).race_to(820).rival(720);
    assert_eq!(rig.vouch("1234", rival).rerun(120).loads(), [(120, Repair)]);
}

#[test]
fn a_peer_with_one_wrong_mark_votes_no_more_until_a_rerun_or_a_certificate_bears_it_out() {
    let voted = |then: fn(&mut Rig, Checkpoint)| {
        let (mut rig, other) = (Rig::racing(10), Mark { state: Bytes([1; _]), ..prompt() });
        rig.say("1234567", 400, other).race_to(239);
        let (own, rival) = (rig.own(120), rig.rival(120));
        rig.vouch("1234", rival).recover().race_to(240);
        then(&mut rig, own);
        rig.node.vote_on_checkpoints();
        rig.node.checkpoints.voted().0
    };
    assert_eq!(voted(|_, _| {}), 120);
    assert_eq!(voted(|rig, _| _ = rig.rerun(123)), 240);
    assert_eq!(voted(|rig, own| _ = rig.vouch("4567", own).recover()), 240);
}

#[test]
fn a_rerun_holds_up_no_vote_of_a_peer_whose_marks_have_not_been_wrong() {
    let mut rig = Rig::racing(239);
    let rival = rig.rival(120);
    rig.vouch("1234", rival).recover().race_to(240);
    assert!(matches!(rig.node.recovery.rerun(), Some((Frame(120), Rerun::Running(_)))));
    assert_eq!(rig.node.checkpoints.voted(), Frame(240));
}

#[test]
fn a_state_is_disputed_at_an_earlier_checkpoint_too_and_by_another_last_frame() {
    let reruns = |settled, by, frame| {
        let mut rig = Rig::racing(settled);
        let own = rig.node.checkpoints.snapshots().at(Frame(frame)).is_some();
        let theirs = if own { rig.rival(frame) } else { checkpoint(frame, 9) };
        rig.vouch(by, theirs).recover().node.recovery.rerun().map(|it| it.0.0)
    };
    assert_eq!([reruns(250, "1234", 120), reruns(250, "1234", 230)], [Some(240); 2]);
    assert_eq!([FINISH - 1, FINISH + 1].map(|it| reruns(FINISH, "1234", it)), [Some(FINISH); 2]);
    assert_eq!([reruns(250, "1234", 360), reruns(FINISH, "123", FINISH + 1)], [None; 2]);
}

#[test]
fn a_repair_replays_in_place_of_fetching_a_big_state_if_it_still_has_the_inputs() {
    let replays = |bytes, oldest| {
        let (mut rig, trusted) = (Rig::racing(240), snapshot(120, bytes));
        let rival = rig.vouch("12345", trusted.checkpoint).rival(240);
        rig.node.checkpoints.snapshots_mut().trust(trusted.into());
        rig.node.inputs.streams_mut().forget_before(Frame(oldest));
        rig.vouch("12345", rival).loads() == [(120, Repair)]
    };
    assert!(replays(QUICK + 1, 121));
    assert!(!replays(QUICK, 121) && !replays(QUICK + 1, 122));
}

#[test]
fn only_a_member_that_the_log_does_not_admit_asks_to_join() {
    let requests = |rig: &mut Rig| {
        rig.deliberate().node.consensus.join_requests().latest(seat(0)).map(|it| it.body.term)
    };
    assert_eq!(requests(Rig::racing(100).rule(suspend("0", 100))), None);
    assert_eq!(
        [requests(&mut Rig::without("0", 100)), requests(&mut Rig::restarted())],
        [None, Some(1)]
    );
    assert_eq!(requests(Rig::restarted().admit(0, REBORN)), None);
    assert_eq!(requests(Rig::restarted().rule(remove(0, 60))), None);
    assert_eq!(requests(Rig::restarted().rule(void(2))), None);
}

/// A new process that has been admitted, and has loaded the snapshot of frame 120.
pub fn reloaded() -> Rig {
    let (mut rig, snapshot) = (Rig::restarted(), snapshot(120, 121));
    rig.admit(0, REBORN).offer("1234", Some(&snapshot)).recover();
    assert_eq!(rig.serve_all(&snapshot).loads(), [(120, Rejoin)]);
    rig
}

#[test]
fn a_new_process_catches_up_before_it_votes() {
    let votes = |rig: &mut Rig, others, signed| {
        rig.hold("01234567", 130).report(others, holding(signed)).node.beat();
        let agreement = rig.ask_to_return("7").deliberate().node.consensus.instance().agreement();
        !agreement.is_news(seat(0), 0, &Ballot::Prevote(idle()))
    };
    assert!(!votes(Rig::restarted().admit(0, REBORN), "12345", 0));
    assert!(!votes(&mut reloaded(), "1234", 130), "four are no quorum");
    assert_eq!([131, 130].map(|signed| votes(&mut reloaded(), "12345", signed)), [false, true]);
}

#[test]
fn a_repair_moves_on_to_a_newer_certificate_and_keeps_its_own_state_of_that_frame() {
    let mut rig = Rig::racing(240);
    let (rival, right) = (rig.rival(120), snapshot_of(240, vec![2; 241]));
    assert_eq!(rig.clock_at(200).vouch("12345", rival).fetching(), Some(120));
    assert_eq!(rig.vouch("12345", right.checkpoint).fetching(), Some(240));
    assert_eq!(rig.serve_all(&right).loads(), [(240, Repair)]);
    assert_eq!(Frame(rig.oldest()), FIRST_FRAME);
    rig.node.notice_divergence();
    assert_eq!(rig.node.last_divergence().map(|it| it.frame), Some(Frame(240)));
}

#[test]
fn a_state_loaded_beyond_the_inputs_held_waits_for_no_older_ones() {
    let (mut rig, right) = (Rig::racing(FINISH), snapshot(2160, 99));
    rig.clock_at(2160).vouch("12345", right.checkpoint).search(SEARCH).recover();
    assert_eq!(
        (rig.serve_all(&right).loads(), rig.held(1)),
        (vec![(2160, Repair)], 2160 - MIN_RUN)
    );
}

#[test]
fn a_state_given_up_to_rejoin_is_not_reported_as_divergent() {
    let (mut rig, right) = (Rig::racing(120), snapshot(120, 99));
    rig.rule(strike("0", 100)).offer("1234", Some(&right)).recover();
    assert_eq!(rig.serve_all(&right).loads(), [(120, Rejoin)]);
    rig.node.notice_divergence();
    assert_eq!(rig.node.last_divergence(), None);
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
    let rival = rig.race_to(120).lose("567").glitch(200).race_to(271).rival(240);
    rig.vouch("12345", checkpoint(120, 9)).vouch("1234", rival);
    assert_eq!(rig.rerun(243).loads(), [(-1, Repair)]);
}

#[test]
fn the_votes_of_an_offered_certificate_are_passed_on() {
    let (mut rig, offered) = (Rig::restarted(), snapshot(120, 99));
    rig.clock_at(130).offer("1", Some(&offered));
    let certificate = rig.field.certificate("12345", offered.checkpoint);
    assert!(
        certificate.votes().all(|vote| rig
            .node
            .network
            .gossip()
            .has(&Message::Checkpoint(vote).id()))
    );
}

#[test]
fn an_outvoted_peer_repairs_though_some_seats_never_vote() {
    let mut rig = Rig::racing(0);
    rig.glitch(60);
    // Seats 5 to 7 race and never vote.
    let repaired = (1..600).any(|frame| {
        rig.race_to(frame);
        if frame % 120 == 0 {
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
    rig.offer("1", Some(&snapshot(120, 9))).pass(ms(500)).recover();
    rig.report("2", |its| its.need = Need::Snapshot).report("3", |_| {});
    let mut sent = rig.line(ROOMY).sends();
    sent.retain(|(_, parts)| matches!(parts[0], Part::Ask(..)));
    assert_eq!(
        sent,
        [(seat(3), vec![Part::Ask(Frame(120), vec![PieceId { level: 0, index: 0 }])])]
    );
}

#[test]
fn a_server_of_a_false_piece_is_no_longer_told_that_a_snapshot_is_needed() {
    let mut rig = Rig::restarted();
    rig.offer("12", Some(&snapshot(120, 9))).recover();
    rig.send(1, Part::Piece(Frame(120), PieceId { level: 0, index: 0 }, vec![0]));
    assert_eq!(rig.offer("2", Some(&snapshot(240, 99))).fetching(), Some(240));
    let sent = rig.line(ROOMY).sends();
    let told = |to| {
        let mut parts = sent.iter().filter(|it| it.0 == seat(to)).flat_map(|it| &it.1);
        parts.find_map(|part| if let Part::Report(its) = part { Some(its.need) } else { None })
    };
    assert_eq!([1, 2].map(told), [Some(Need::Inputs), Some(Need::Snapshot)]);
}

#[test]
fn nothing_is_loaded_while_the_certificate_that_was_offered_is_in_doubt() {
    let mut rig = Rig::restarted();
    let offer = Part::Offer(Some(rig.field.certificate("12345", checkpoint(120, 1)).into()));
    rig.report("1234567", |_| {});
    (1..=4).for_each(|from| _ = rig.send(from, offer.clone()));
    assert_eq!((rig.loads(), rig.fetching()), (vec![], None));
    assert_eq!(rig.pass(ms(1501)).report("1234567", |_| {}).fetching(), Some(120));
}
