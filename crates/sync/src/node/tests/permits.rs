//! Just when a peer that has been away may sign, vote, halt and give its word again.

use super::*;
use crate::policy::permits::{has_caught_up, signing_term};
use crate::policy::standing;
use crate::protocol::holdings::sum;

#[test]
fn a_suspended_peer_signs_only_if_it_is_no_further_behind_than_a_racing_one_can_be() {
    let signs = |ahead| {
        let mut rig = Rig::without("0", 100);
        let decided = rig.admit(0, life(seat(0))).node.attendance.history().frame().0;
        signing_term(&rig.report("1234", holding(decided + ahead)).node.facts()).is_some()
    };
    assert_eq!([76, 77].map(signs), [true, false]);
}

#[test]
fn a_new_process_need_not_hold_what_a_few_seats_have_signed_far_ahead() {
    let is_caught_up = |middle| {
        let (mut rig, held) = (Rig::started(REBORN), [0, 0, 0, 0, middle, middle, 999, 999]);
        rig.node.recovery = Default::default();
        rig.hold("01234567", 130)
            .report("12345", |its| its.held = Held::new(&PerSeat::from_iter(held.map(Frame))));
        has_caught_up(&rig.node.facts())
    };
    assert_eq!([70, 71].map(is_caught_up), [true, false]);
}

#[test]
fn a_new_process_is_level_with_the_race_within_twice_the_allowance() {
    let is_caught_up = |ahead| {
        let mut rig = Rig::started(REBORN);
        rig.node.recovery = Default::default();
        let decided = rig.admit(0, REBORN).race_to(100).node.attendance.history().frame().0;
        rig.stand_still(60).report("1234", holding(decided + ahead));
        has_caught_up(&rig.node.facts())
    };
    assert_eq!([16, 17].map(is_caught_up), [true, false]);
}

#[test]
fn inputs_that_come_second_hand_do_not_tell_a_new_process_that_it_has_found_the_race() {
    let mut rig = Rig::started(REBORN);
    (2..8).for_each(|of| _ = rig.send(1, Part::Inputs(rig.field.claim(of, -80, &[(1, 20)]))));
    assert_eq!(rig.node.facts().in_touch().len(), 7);
    assert_eq!(policy::pacing::deciding_limit(&rig.node.facts()), None);
}

#[test]
fn a_peer_that_has_ended_says_so_and_signs_no_more() {
    let mut rig = Rig::racing(100);
    rig.rule(remove(0, 150)).node.conclude();
    assert_eq!((rig.node.status(), signing_term(&rig.node.facts())), (crate::Status::Ended, None));
}

/// No verdict on frame 101 is signed. For its own cell this peer has no promise of its own.
#[test]
fn a_frame_is_decided_on_the_promises_of_five_jurors_that_know_no_naming() {
    let decided = |(by, is_stopped)| {
        let mut rig = Rig::racing(100);
        rig.say("01234567", 101, prompt()).clock_at(101);
        rig.acknowledge(by, (100, "01234567"), |its| its.pledge.is_stopped = is_stopped);
        rig.node.attendance.history().frame().0
    };
    assert_eq!([("12345", false), ("1234", false), ("12345", true)].map(decided), [101, 100, 100]);
}

impl Rig {
    /// These seats report that they have decided `frame` as this peer has, and hold no more.
    pub fn word(&mut self, by: &str, frame: i32) -> &mut Rig {
        self.acknowledge(by, (frame, ""), |_| {})
    }

    /// The same, but they also hold the next cell of these seats.
    pub fn acknowledge(
        &mut self,
        by: &str,
        (frame, of): (i32, &str),
        change: impl Fn(&mut Report),
    ) -> &mut Rig {
        let roll = self.node.attendance.history().at(Frame(frame)).unwrap();
        let more = PerSeat::from_fn(|it| u8::from(seats(of).contains(it)));
        let hashes = [roll.digest(), sum(roll, &more, &self.node.facts().evidence()).unwrap()];
        for by in seats(by) {
            let [digest, print] =
                hashes.map(|it| self.network().links().get(by).unwrap().receipt(&it));
            self.report(&by.to_string(), |its| {
                its.held = Held::new(&PerSeat(more.0.map(|it| Frame(frame + i32::from(it)))));
                (its.decided, its.pledge.digest, its.pledge.print) =
                    (its.held.decided(Some(Frame(frame))), digest, print.prefix());
                change(its);
            });
        }
        self.take_stock()
    }

    fn take_stock(&mut self) -> &mut Rig {
        self.node.decide_frames();
        let frame = self.node.attendance.history().frame().0;
        self.clock_at(frame).beat();
        self
    }

    fn stands(&self) -> i32 {
        standing::on_words(&self.node.facts()).0
    }

    fn own_word(&self) -> Option<i32> {
        policy::sending::vouched(&self.node.facts()).map(|it| it.0.0)
    }

    fn due_halt(&mut self) -> Option<i32> {
        policy::halting::halt(&self.take_stock().node.facts()).map(|it| it.after.0)
    }
}

/// A new process that has loaded frame 120, and holds every stream up to `frame`. It decides two frames less.
fn stranger(frame: i32) -> Rig {
    let (mut rig, snapshot) = (Rig::restarted(), recover::snapshot(120, 121));
    rig.offer("1234", Some(&snapshot)).recover().serve_all(&snapshot).loads();
    rig.hold("01234567", frame).take_stock();
    rig
}

/// The same, once it is admitted. Nobody is yet known to have heard of that.
fn heir(frame: i32) -> Rig {
    let mut rig = stranger(frame);
    rig.admit(0, REBORN);
    rig
}

/// Its last life may have halted at frame 120, and struck with seats 5, 6 and 7 and a liar.
#[test]
fn a_process_that_is_not_admitted_does_not_count_itself() {
    let mut rig = stranger(132);
    assert_eq!(["1234", "5"].map(|by| rig.word(by, 130).stands()), [120, 130]);
}

/// Seat 7 has signed for the inputs of seats 0 to 5 up to frame 130. So those can decide that far as jurors, and no other.
fn behind_the_jurors() -> Rig {
    let (mut rig, mut quick) = (heir(128), prompt());
    (1..6).for_each(|of| quick.deadlines.set(seat(of), 0));
    rig.say("7", 130, quick).hold("0123456", 130);
    assert_eq!(rig.node.attendance.history().frame(), Frame(128));
    rig
}

/// They decided frames 129 and 130 as jurors, and one of them settled those with the word of this seat's last life.
#[test]
fn a_new_process_does_not_halt_before_a_word_that_rests_on_verdicts_which_are_not_signed_yet() {
    let mut rig = behind_the_jurors();
    assert_eq!(rig.name(7).report("12345", |_| {}).due_halt(), None);
    assert_eq!(rig.hold("12345", 132).word("12345", 130).due_halt(), Some(130));
}

/// They have suspended this seat, and follow its new term. The cells that its last life signed are not here yet.
#[test]
fn a_new_process_does_not_halt_short_of_a_stream_that_the_others_have_left_behind() {
    let mut rig = heir(130);
    let terms = Terms::from(vec![(seat(0), 1)]);
    rig.hold("1234567", 170).name(7).report("12345", |its| (its.decided, its.terms) = (0, terms));
    assert_eq!(rig.due_halt(), None);
}

/// A new process needs it, and the giver may not outlive the strike.
#[test]
fn a_peer_that_has_halted_goes_on_giving_its_word_up_to_its_halt() {
    let mut rig = Rig::racing(100);
    assert_eq!(rig.name(7).own_halt(), Some(100));
    assert_eq!(rig.hold("01234567", 110).own_word(), Some(100));
}

#[test]
fn a_word_from_thirty_frames_before_its_snapshot_is_passed_by_that() {
    let mut rig = heir(132);
    rig.word("1234", 130).report("5", holding(91));
    assert_eq!(rig.take_stock().own_word(), None);
    rig.word("1234", 130).report("5", holding(90));
    assert_eq!(rig.take_stock().own_word(), Some(130));
}

/// Seat 1 has forked. Seats 5, 6 and 7 settled its other cells, with its word and that of this seat's last life.
#[test]
fn a_new_process_gives_no_word_until_a_quorum_has_decided_as_it_has() {
    let mut rig = heir(132);
    rig.report("567", holding(130)).word("1234", 130);
    assert_eq!((rig.stands(), rig.own_word()), (120, None));
    assert_eq!((rig.word("5", 129).stands(), rig.own_word()), (130, Some(130)));
}

#[test]
fn words_from_before_its_admission_do_not_free_a_new_process() {
    let mut rig = stranger(132);
    rig.word("1234567", 125).admit(0, REBORN);
    assert_eq!(["1234", "5"].map(|by| rig.word(by, 130).own_word()), [None, Some(130)]);
}

#[test]
fn a_new_process_with_few_links_passes_its_last_word_by_signed_presences() {
    let mut rig = heir(132);
    rig.hold("01234567", 162).word("12", 160);
    let own_words = [(1, 130), (2, 159), (3, 160)].map(|(count, frame)| {
        let digest = rig.node.attendance.history().at(Frame(frame)).unwrap().digest();
        let (decided, height) = (Some((Frame(frame), digest)), rig.field.log.height());
        let presence = Presence { term: 0, count, due: Frame(166), decided, holds: None, height };
        rig.hear("567", Message::Presence, presence).take_stock().own_word()
    });
    assert_eq!(own_words, [None, None, Some(160)], "these don't say what they hold");
    assert_eq!(rig.name(7).due_halt(), Some(160));
}

/// Its last life runs on elsewhere. With a liar, and three who have not heard of the admission, it settles frames
/// from the cells that seats 1 and 2 sign after their reports.
#[test]
fn a_new_process_does_not_halt_because_it_is_well_beyond_what_two_racers_had_signed() {
    let mut rig = heir(132);
    rig.report("12", holding(130)).hold("01234567", 190);
    assert_eq!(rig.name(7).due_halt(), None);
}

/// A second launch knows nothing of what the process that has the seat has settled.
#[test]
fn new_processes_free_one_another_only_once_every_admitted_process_has_answered() {
    let is_free = |is_admitted| {
        let mut rig = heir(132);
        rig.admit(5, REBORN).admit(6, REBORN);
        if is_admitted {
            rig.admit(7, REBORN);
        }
        let mut its = *rig.word("1234", 130).node.network.fresh_report(seat(1)).unwrap();
        (its.decided, its.legacy.is_partial) = (0, true);
        its.held = Held::new(&held_but(120, "", 0));
        for by in 5..8 {
            let datagram = rig.datagram(by, REBORN, &[Part::Report(its)]);
            rig.node.receive(rig.now, rig.now, &datagram);
        }
        (rig.take_stock().own_word(), rig.name(4).due_halt())
    };
    assert_eq!([false, true].map(is_free), [(None, None), (Some(130), Some(130))]);
}

/// A new process goes by its word, so it counts itself no further than that.
#[test]
fn a_peer_whose_game_lags_does_not_count_itself_beyond_its_own_word() {
    let mut rig = Rig::racing(100);
    rig.hold("01234567", 200);
    assert_eq!(["1234", "5"].map(|by| rig.word(by, 200).stands()), [178, 200]);
}

/// Its last life's word may have settled frame 318, and the next new process goes by this one's.
#[test]
fn a_new_process_whose_game_lags_gives_no_less_than_the_word_that_it_has_passed() {
    let mut rig = heir(330);
    assert_eq!(rig.word("12345", 318).own_word(), Some(318));
}

/// Its game is given no frame until the strike, so it can't wait for that to catch up.
#[test]
fn a_new_process_whose_game_lags_still_halts() {
    let mut rig = heir(320);
    assert_eq!(rig.name(7).word("12345", 318).due_halt(), Some(318));
    assert_eq!(rig.deliberate().own_word(), Some(318));
}

#[test]
fn a_word_beyond_those_of_a_quorum_does_not_raise_that_of_a_new_process() {
    let mut rig = heir(330);
    rig.word("7", 325).word("123", 310).report("45", holding(90));
    assert_eq!(rig.take_stock().own_word(), Some(310));
}

/// A liar showed a naming to its last life alone, which halted at frame 125. It passes both on now.
#[test]
fn a_new_process_does_not_vote_to_strike_by_the_halt_of_its_last_life() {
    let mut rig = heir(132);
    assert_eq!(rig.word("12345", 130).own_word(), Some(130));
    let old = Message::Halt(rig.field.sign(0, Halt::bare(0, Frame(125))));
    rig.name(7).halt("123456", 125).send(1, Part::Gossip(Box::new(old)));
    assert!(!rig.accepts(strike("7", 125)));
    assert_eq!(rig.own_halt(), Some(130));
    let keeping = |kept| Ruling::Strike(Strike { kept, ..Strike::bare(Frame(132), seats("7")) });
    assert_eq!([7, 2].map(|kept| rig.accepts(keeping(kept))), [false, true]);
    assert!(!rig.accepts(strike("7", 125)));
}

/// The log may have recorded two of the three removals. Then seats 3, 4, 5 and a liar are a quorum.
#[test]
fn words_must_be_enough_after_each_removal_that_the_log_has_yet_to_record() {
    let mut rig = Rig::without("567", 100);
    for (gone, frame) in [("67", 108), ("567", 114)] {
        let mark = Mark { unheard: seats(gone), expired: seats(gone), ..prompt() };
        rig.say("01234", frame, mark);
    }
    assert_eq!(rig.node.attendance.history().roll().members(), seats("01234"));
    assert_eq!(["1267", "3"].map(|by| rig.word(by, 112).stands()), [100, 112]);
}

/// Each of seats 1 to 6 lacks another's cell of frame 101, so none has decided it.
fn held_by_turns(change: impl Fn(&mut Report)) -> i32 {
    let mut rig = Rig::racing(100);
    rig.hold("01234567", 110).word("1234567", 100);
    for (by, of) in [("12", "012567"), ("34", "0123457"), ("5", "03456")] {
        rig.acknowledge(by, (100, of), |_| {});
    }
    assert_eq!(
        standing::last(&rig.node.facts()),
        Frame(100),
        "seats 3, 4 and 6 have too few holders"
    );
    standing::last(&rig.acknowledge("6", (100, "346"), change).node.facts()).0
}

#[test]
fn a_frame_stands_once_each_of_its_cells_has_five_holders() {
    assert_eq!(held_by_turns(|_| {}), 101);
}

#[test]
fn nobody_is_a_holder_with_other_cells_or_another_history_or_once_it_may_have_halted() {
    assert_eq!(held_by_turns(|its| its.pledge.print.0[0] ^= 1), 100);
    assert_eq!(held_by_turns(|its| its.pledge.digest.0[0] ^= 1), 100);
    assert_eq!(held_by_turns(|its| its.pledge.is_stopped = true), 100);
    assert_eq!(held_by_turns(|its| its.height += 1), 100);
}

#[test]
fn a_halt_holds_what_its_signer_has_acknowledged() {
    let mut rig = Rig::racing(100);
    rig.hold("012345", 103).hold("1", 150).name(7).take_stock();
    let halt = policy::halting::halt(&rig.node.facts()).unwrap();
    let last = [1, 2].map(|it| halt.after + i32::from(halt.holds[seat(it)]));
    assert_eq!(last, [halt.after + 30, Frame(103)]);
}

/// Someone may have released frame 133 on the acknowledgements of these and of its last life.
#[test]
fn a_new_process_does_not_halt_until_it_holds_what_a_quorum_has_acknowledged() {
    let (mut ahead, mut rig) = (heir(132), heir(132));
    let word = rig.node.attendance.history().frame();
    let more = PerSeat::from_fn(|it| if it == seat(7) { 3 } else { 0 });
    let facts = ahead.hold("7", 133).node.facts();
    let cells = sum(facts.history().at(word).unwrap(), &more, &facts.evidence()).unwrap();
    for by in 1..6 {
        let print = rig.network().links().get(seat(by)).unwrap().receipt(&cells).prefix();
        rig.acknowledge(&by.to_string(), (word.0, ""), |its| {
            (its.pledge.acknowledged, its.pledge.print) = (Some(more), print)
        });
    }
    assert_eq!(rig.name(7).due_halt(), None);
    assert!(rig.hold("7", 133).due_halt().is_some());
}

#[test]
fn presences_that_say_what_they_hold_free_a_new_process_at_once() {
    let mut rig = heir(132);
    let (roll, held) = (rig.node.attendance.history().roll(), PerSeat::usual(|_| 2));
    let holds = sum(roll, &held, &rig.node.facts().evidence()).map(|it| (held, it));
    let (decided, height) = (Some((Frame(130), roll.digest())), rig.field.log.height());
    let presence = Presence { term: 0, count: 1, due: Frame(136), decided, holds, height };
    rig.word("12", 130).hear("567", Message::Presence, presence);
    assert_eq!(rig.take_stock().own_word(), Some(130));
    assert_eq!(rig.name(7).due_halt(), Some(130));
}
