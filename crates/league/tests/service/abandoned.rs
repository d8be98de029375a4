use std::time::Duration;

use skidline_league::trials::Notary;
use skidline_league_client::RaceState;
use skidline_net::fresh_life;
use skidline_protocol::wire::{Ruling, Tally};
use skidline_sync::{Frame, Hash, Outcome, Seats, Standings};

use crate::field::*;
use crate::requests::text;

/// Each seat of `side` says that it hears only that side, and shows this checkpoint.
async fn report(field: &Field, race: &Race, side: &str, frame: i32, ranking: &str) -> RaceState {
    let mut state = RaceState::Open;
    for seat in order(side) {
        let record = race.start().abandon(seat, seats(side), Frame(frame), &order(ranking));
        let (copy, key) = (&field.copies[seat.index() % 2], &race.keys[seat.index()]);
        state = copy.hand_in_abandonment(key, race.id(), &record).await.unwrap().state;
    }
    state
}

async fn fines(field: &Field, race: &Race) -> f64 {
    field.standings(race).await.iter().map(|it| it.fine + it.barred_until as f64).sum()
}

#[tokio::test]
async fn a_record_rates_nobody_until_every_side_has_had_its_time() {
    let field = Field::open("--hearing 3600").await;
    let race = field.race().await;
    assert_eq!(report(&field, &race, "7", 120, "76543210").await, RaceState::Reported);
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(field.page(&race).await.placings.is_empty());
}

#[tokio::test]
async fn the_newest_certificate_stands_and_a_result_overrides_it_all() {
    let field = Field::open("--hearing 0 --seconds 1").await;
    let race = field.race().await;
    report(&field, &race, "0123", 240, "01452367").await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "12563478");
    assert_eq!(field.moves(&race).await, "++--++--");

    // The quitters turn up late, with a certificate from when they led.
    assert_eq!(report(&field, &race, "4567", 120, "45670123").await, RaceState::Abandoned);
    assert_eq!(field.places(&race).await, "12563478");
    assert!(field.standings(&race).await.iter().all(|it| it.races == 1));

    let result = race.start().finish(order("76543210"));
    field.copies[0].hand_in_result(&race.keys[0], race.id(), &result).await.unwrap();
    assert_eq!(report(&field, &race, "0", 360, "01234567").await, RaceState::Finished);
    let (after, clean) = (field.standings(&race).await, field.race().await);
    let result = clean.start().finish(order("76543210"));
    field.copies[0].hand_in_result(&clean.keys[0], clean.id(), &result).await.unwrap();
    for (it, clean) in after.iter().zip(field.standings(&clean).await) {
        assert!(
            (it.score - clean.score).abs() < 1e-9
                && (it.races, it.wins) == (clean.races, clean.wins)
        );
    }
}

/// A loss costs a new key far more than a settled one, and later races win it back. Neither may be cashed in.
#[tokio::test]
async fn a_record_that_was_held_back_and_says_nothing_new_moves_no_score() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4 --patience 0").await;
    let race = field.race().await;
    report(&field, &race, "01", 120, "0123").await;
    report(&field, &race, "23", 120, "0123").await;
    field.until_rated(&race).await;
    for _ in 0..5 {
        let mut keys = keys(3);
        keys.push(race.keys[3].clone());
        let next = field.race_of(&keys).await;
        let mut ranking = order("0123");
        ranking.sort_by_key(|&seat| next.roster.key(seat) != Some(race.keys[3].public()));
        let result = next.start().finish(ranking);
        field.copies[0].hand_in_result(&next.keys[0], next.id(), &result).await.unwrap();
    }
    let before = field.standings(&race).await;
    report(&field, &race, "23", 240, "0123").await;
    for (before, after) in before.iter().zip(field.standings(&race).await) {
        assert!((before.score - after.score).abs() < 1e-9, "{before:?} became {after:?}");
    }
}

/// Three are late. The liar keeps its vote for the start to itself, so the other four call the race off and write nothing.
#[tokio::test]
async fn a_start_that_one_seat_kept_to_itself_is_held_against_nobody() {
    for (flags, came, liar) in [("", "01234", 4), ("--seats 2", "01", 1)] {
        let field = Field::open(&format!("--hearing 0 --seconds 1 {flags}")).await;
        let race = field.race().await;
        let notary = Notary::start(&race.roster, race.keys.clone(), seats(came));
        field.record(&race, &notary.record(seat(liar), Seats::NONE, None, None)).await.unwrap();
        field.until_rated(&race).await;
        for it in field.standings(&race).await {
            assert_eq!((it.fine, it.barred_until, it.races), (0.0, 0, 0));
        }
    }
}

#[tokio::test]
async fn quitters_who_keep_a_void_to_themselves_do_not_choose_the_standings() {
    let field = Field::open("--hearing 0 --seconds 1").await;
    for shows_an_old_certificate in [true, false] {
        let race = field.race().await;
        let mut notary = race.start();
        notary.signers = seats("04567");
        let (old, proof) = (notary.certify(Frame(120), &order("76543210")), notary.fork(seat(4)));
        let new = notary.certify(Frame(3480), &order("01234567"));
        let honest = notary.record(seat(0), seats("123"), Some(new), Some(proof));
        notary.rule(Ruling::End(Outcome::Void { cheater: seat(4) }, Tally::default()));
        let theirs =
            notary.record(seat(5), seats("467"), shows_an_old_certificate.then_some(old), None);
        let progress =
            |it: &skidline_sync::Abandonment| it.verify(&race.roster).unwrap().progress();
        assert!(progress(&honest) > progress(&theirs));
        for record in [honest, theirs] {
            field.record(&race, &record).await.unwrap();
        }
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, "12348567");
    }
}

#[tokio::test]
async fn each_record_with_a_receipt_counts_in_whichever_order_they_come() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4").await;
    for (frame, proof_comes_first) in [(240, true), (240, false), (120, true), (120, false)] {
        let race = field.race().await;
        let notary = race.start();
        let record = |frame, proof| {
            notary.record(
                seat(0),
                seats("1"),
                Some(notary.certify(Frame(frame), &order("3012"))),
                proof,
            )
        };
        let mut records = [record(240, None), record(frame, Some(notary.fork(seat(3))))];
        records.rotate_left(proof_comes_first.into());
        for record in &records {
            field.record(&race, record).await.unwrap();
        }
        field.until_rated(&race).await;
        assert_eq!(field.placings(&race).await[3].note, "cheated");
    }
}

#[tokio::test]
async fn a_record_that_leaves_out_a_latecomer_bars_nobody() {
    let field = Field::open("--hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = Notary::start(&race.roster, race.keys.clone(), seats("0123456"));
    let short = notary.abandon(seat(0), Seats::NONE, Frame(120), &order("01234567"));
    field.record(&race, &short).await.unwrap();
    field.until_rated(&race).await;
    notary.admit(seat(7), fresh_life());
    field.result(&race, &notary.finish(order("76543210"))).await.unwrap();
    let latecomer = &field.standings(&race).await[7];
    assert_eq!((latecomer.wins, latecomer.barred_until), (1, 0));
}

/// Seat 2 wins and leaves. Seat 0 leaves before the line. The newest certificate is from before seat 2 took the lead.
#[tokio::test]
async fn a_winner_that_left_after_the_line_keeps_its_place_in_a_void_or_abandoned_race() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 6").await;
    for is_void in [false, true] {
        let race = field.race().await;
        let (mut notary, ranking) = (race.start(), order("012345"));
        notary.signers = seats("1345");
        notary.rule(removal(seat(2), Some(seats("2"))));
        notary.rule(removal(seat(0), None));
        if is_void {
            let standings = Some(Standings { frame: Frame(3480), hash: Hash::default(), ranking });
            let (proof, tally) = (notary.fork(seat(5)), Tally { standings, ..Tally::default() });
            let void = notary.end(Outcome::Void { cheater: seat(5) }, tally, Some(proof));
            field.result(&race, &void).await.unwrap();
        } else {
            let record = notary.abandon(seat(1), Seats::NONE, Frame(3480), &ranking);
            field.record(&race, &record).await.unwrap();
            field.until_rated(&race).await;
        }
        assert_eq!(field.places(&race).await, if is_void { "521346" } else { "621345" });
    }
}

/// Seats 0 and 1 have come first and second, and left. The game has no standings, so nothing orders the other two.
#[tokio::test]
async fn a_runner_up_is_not_rated_last_because_those_behind_it_are_in_no_known_order() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4").await;
    let race = field.race().await;
    let record =
        crate::counting::all_leave_but(&race, 2).abandon(seat(3), Seats::NONE, Frame(3600), &[]);
    field.record(&race, &record).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.moves(&race).await, "++--");
    assert_eq!(field.places(&race).await, "1233");
}

/// The finish was ruled, and too few were then left to sign its result.
#[tokio::test]
async fn a_record_of_a_finish_is_rated_with_its_draws_and_teams() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4").await;
    for (stayers, tied, teams, cheater, places, moves) in [
        (4, "12", vec![], None, "1114", "+++-"),
        (4, "", vec![0, 1, 1, 0], None, "1234", "+--+"),
        // A proof that voided nothing only fines.
        (4, "12", vec![], Some(0), "1114", "-++-"),
        (4, "", vec![0, 0, 1, 1], Some(0), "1234", "-+--"),
        // They are those of the start, however few are left.
        (1, "", vec![0, 1, 1, 0], None, "1234", "+--+"),
    ] {
        let race = field.race().await;
        let mut notary = crate::counting::all_leave_teams_but(&race, teams, stayers);
        let (frame, hash, ranking) = (Frame(3600), Hash::default(), order("0123"));
        let tally = Tally { tied: seats(tied), ..Tally::default() };
        notary.rule(Ruling::End(Outcome::Finished { frame, hash, ranking }, tally));
        let proof = cheater.map(|it| notary.fork(seat(it)));
        field.record(&race, &notary.record(seat(3), Seats::NONE, None, proof)).await.unwrap();
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, places);
        assert!(field.moves(&race).await.starts_with(moves), "{places} {moves}");
    }
}

/// It is a quorum by itself, and certifies a newer checkpoint with no standings.
#[tokio::test]
async fn the_last_key_cannot_erase_a_race_by_a_record() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4").await;
    let race = field.race().await;
    let honest = race.start().abandon(seat(0), Seats::NONE, Frame(2880), &order("0123"));
    let bare =
        crate::counting::all_leave_but(&race, 1).abandon(seat(3), Seats::NONE, Frame(3600), &[]);
    for record in [honest, bare] {
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "1234");
}

/// Has each seat hand in a record: whom it still hears, and the frame of its certificate. Seat 0 leads until frame 240.
async fn hear(field: &Field, dropped_out: &str, words: &[(&str, i32)]) -> (String, f64) {
    let race = field.race().await;
    let mut notary = race.start();
    notary.dropped_out = seats(dropped_out);
    for (by, &(in_touch, frame)) in words.iter().enumerate() {
        let mut ranking = Vec::from_iter(race.roster.seats());
        ranking.rotate_left((frame != 240).into());
        let record = notary.abandon(seat(by), seats(in_touch), Frame(frame), &ranking);
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    (field.places(&race).await, fines(field, &race).await)
}

/// Each side's records would be the same if it were the other that had dropped out. And a silent seat may not reach the league.
#[tokio::test]
async fn nobody_is_fined_for_an_abandoned_race_whatever_the_records_say() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    for (dropped_out, records) in [("", 2), ("0", 2), ("", 1), ("0", 1)] {
        let words = &[("", 240), ("", 240)][..records];
        assert_eq!(hear(&field, dropped_out, words).await, ("12".into(), 0.0));
    }
    // Three are paused for over a minute. The fourth gives up, and they wake and hear only one another.
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for dropped_out in ["", "123"] {
        let words = [("", 240), ("23", 240), ("13", 240), ("12", 240)];
        assert_eq!(hear(&field, dropped_out, &words).await, ("1234".into(), 0.0));
    }
}

/// Seat 0 gives up on the rest, who race on as they wake. Seat 1 shows a certificate in which it stands still, and none of its inputs.
#[tokio::test]
async fn a_cheater_in_a_paused_quorum_cannot_have_the_one_who_gave_up_rated_last() {
    // The seats, who owns up, and whose honest records come.
    for (count, owning_up, honest) in [
        (4, "123", "023"),
        (4, "23", "023"),
        (4, "2", "02"),
        (4, "", "0"),
        (4, "", "2"),
        (3, "2", "02"),
    ] {
        let field = Field::open(&format!("--seats {count} --hearing 0 --seconds 1")).await;
        let race = field.race().await;
        let (mut notary, mut ranking) = (race.start(), order(&"0123"[..count]));
        notary.dropped_out = seats(owning_up);
        for by in order(honest) {
            let last = |it| Frame(if it == seat(0) || by == seat(0) { 330 } else { 1900 });
            notary.last_inputs = ranking.iter().map(|&it| (it, last(it))).collect();
            let record = notary.abandon(by, Seats::NONE, Frame(240), &ranking);
            field.record(&race, &record).await.unwrap();
        }
        notary.last_inputs.clear();
        notary.fair = seats("1");
        ranking.rotate_left(1);
        let late = notary.abandon(seat(1), Seats::NONE, Frame(1800), &ranking);
        field.record(&race, &late).await.unwrap();
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, "1234"[..count], "{owning_up} {honest}");
    }
}

/// Seats 0 and 1 quit, and show a certificate from when they led. They say that their inputs ended there, and those of seat 0 did soon after.
#[tokio::test]
async fn quitters_cannot_have_the_race_rated_from_long_before_their_last_inputs() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for last in [730, 400] {
        let race = field.race().await;
        let mut notary = race.start();
        for (by, inputs, frame, ranking) in [
            (0, [130; 4], 120, "0123"),
            (1, [130; 4], 120, "0123"),
            (2, [last, 730, 730, 730], 720, "3210"),
        ] {
            notary.last_inputs = order("0123").into_iter().zip(inputs.map(Frame)).collect();
            let record = notary.abandon(seat(by), Seats::NONE, Frame(frame), &order(ranking));
            field.record(&race, &record).await.unwrap();
        }
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, "4321");
    }
}

/// Seat 0 signs a record while it leads, and races on. Its last process dies before its first input, so honest records show none.
#[tokio::test]
async fn a_process_that_never_raced_lets_no_quitters_choose_the_standings() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.last_inputs = order("0123").into_iter().map(|it| (it, Frame(130))).collect();
    let early = notary.abandon(seat(0), Seats::NONE, Frame(120), &order("0123"));
    notary.admit(seat(0), skidline_sync::Life::default());
    notary.last_inputs = order("123").into_iter().map(|it| (it, Frame(730))).collect();
    for record in [early, notary.abandon(seat(2), Seats::NONE, Frame(720), &order("3210"))] {
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");
}

/// The same, but seat 0 signs an input in its new term, for the frame that it likes.
#[tokio::test]
async fn nor_does_an_input_of_that_process_which_only_the_quitters_show() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.admit(seat(0), fresh_life());
    notary.drive_anew(seat(0));
    show(&field, &race, &mut notary, ("23", "123", 730), (720, "3210")).await;
    show(&field, &race, &mut notary, ("01", "0123", 130), (120, "0123")).await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");
}

/// Seat 0 has restarted and raced on, before it gives up on the rest.
#[tokio::test]
async fn the_last_input_of_a_restarted_player_counts_if_most_seats_show_it() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.admit(seat(0), fresh_life());
    notary.drive_anew(seat(0));
    show(&field, &race, &mut notary, ("023", "0123", 330), (240, "0123")).await;
    notary.fair = seats("1");
    show(&field, &race, &mut notary, ("1", "123", 1900), (1800, "1230")).await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "1234");
}

/// Each of `by` hands in a record with an input of each of `drivers` at `last`, and this certificate.
pub async fn show(
    field: &Field,
    race: &Race,
    notary: &mut Notary,
    (by, drivers, last): (&str, &str, i32),
    (frame, ranking): (i32, &str),
) {
    notary.last_inputs = order(drivers).into_iter().map(|it| (it, Frame(last))).collect();
    for by in order(by) {
        let record = notary.abandon(by, Seats::NONE, Frame(frame), &order(ranking));
        field.record(race, &record).await.unwrap();
    }
}

/// Seat 0 stops driving while its friend in seat 1 leads, and stays heard. That falls behind, and the `quitters` quit.
pub async fn places_after_a_pinned_lead(count: usize, quitters: usize) -> String {
    let field = Field::open(&format!("--seats {count} --hearing 0 --seconds 1")).await;
    let (race, all) = (field.race().await, &"01234567"[..count]);
    let (early, late) = (format!("{}0", &all[1..]), format!("{}10", &all[2..]));
    let mut notary = race.start();
    show(&field, &race, &mut notary, (&all[..quitters], all, 130), (120, &early)).await;
    show(&field, &race, &mut notary, (&all[quitters..], &all[1..], 3010), (3000, &late)).await;
    field.until_rated(&race).await;
    field.places(&race).await
}

/// Two of five, or three of seven, can deny a result.
#[tokio::test]
async fn a_minority_cannot_pin_a_lead_by_having_one_of_it_stop_driving() {
    assert_eq!(places_after_a_pinned_lead(5, 2).await, "54123");
    assert_eq!(places_after_a_pinned_lead(7, 3).await, "7612345");
}

/// Seat 1 quits, and puts an earlier one of its own in its rival's.
#[tokio::test]
async fn a_rival_cannot_change_the_inputs_in_a_record_on_its_way() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    for changed_comes_first in [true, false] {
        let race = field.race().await;
        let mut notary = race.start();
        let mut records = [(1, 130), (0, 730)].map(|(by, last)| {
            notary.last_inputs = vec![(seat(0), Frame(730)), (seat(1), Frame(last))];
            (by, notary.abandon(seat(0), Seats::NONE, Frame(720), &order("01")))
        });
        records.rotate_left((!changed_comes_first).into());
        for (by, record) in &records {
            field.copies[0].hand_in_abandonment(&race.keys[*by], race.id(), record).await.unwrap();
        }
        show(&field, &race, &mut notary, ("1", "01", 130), (120, "10")).await;
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, "12");
    }
}

#[tokio::test]
async fn quitters_that_own_up_do_not_choose_the_standings() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    // With and without the record of one who stayed.
    for words in [
        &[("1", 120), ("0", 120), ("3", 240), ("2", 240)][..],
        &[("1", 120), ("0", 120), ("3", 240)],
    ] {
        assert_eq!(hear(&field, "01", words).await, ("1234".into(), 0.0));
    }
}

/// Seats 0 and 1 quit, show a certificate from when they led, and only one owns up. Seat 2 launches its frozen game again, and so has none.
#[tokio::test]
async fn a_restart_lets_no_quitters_choose_the_standings() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.dropped_out = seats("02");
    for record in [
        notary.abandon(seat(0), Seats::NONE, Frame(120), &order("0123")),
        notary.abandon(seat(1), Seats::NONE, Frame(120), &order("0123")),
        notary.record(seat(2), seats("3"), None, None),
        notary.abandon(seat(3), seats("2"), Frame(720), &order("3210")),
    ] {
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");
}

/// One who kept the start to itself can show only its own input.
#[tokio::test]
async fn a_duel_with_no_checkpoint_is_noted_as_abandoned_only_if_both_raced() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    for (racers, note) in [("01", "abandoned"), ("0", "undone")] {
        let race = field.race().await;
        let mut notary = race.start();
        notary.last_inputs = order(racers).into_iter().map(|it| (it, Frame(5))).collect();
        field.record(&race, &notary.record(seat(0), Seats::NONE, None, None)).await.unwrap();
        field.until_rated(&race).await;
        assert!(field.placings(&race).await.iter().all(|it| it.note == note && it.fine == 0.0));
    }
}

/// An hour's hearing has thirty minutes to go when the league goes down for twenty. It then has just those thirty.
#[tokio::test]
async fn a_hearing_adds_up_the_time_in_which_the_league_was_up() {
    let field = Field::open("--hearing 3600").await;
    let race = field.race().await;
    report(&field, &race, "7", 120, "76543210").await;
    let now = field.copies[0].now_ms();
    let (down_at, due) = (now - 1_200_000, now + 600_000);
    field
        .sql(&format!(
            "BEGIN; UPDATE league SET up_at = {down_at}; UPDATE races SET due = {due}; COMMIT"
        ))
        .await;
    let later = field.copies[0].now_ms() + 3000;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {later}")).await;
    let page = field.page(&race).await;
    assert_eq!(page.state, RaceState::Reported);
    assert!(
        (now..=field.copies[0].now_ms()).contains(&(page.due - 1_800_000)),
        "{}",
        page.due - now
    );
    field.sql("UPDATE races SET due = due - 1800000").await;
    field.until_rated(&race).await;
}

/// That copy has only noted when the gap ended, and given no hearing its time back.
#[tokio::test]
async fn a_hearing_begins_anew_after_a_gap_that_an_older_copy_has_ended() {
    let field = Field::open("--hearing 3600").await;
    let race = field.race().await;
    report(&field, &race, "7", 120, "76543210").await;
    // A new league's first note ends a gap too.
    field.until_found("SELECT id FROM league WHERE up_at > 0").await;
    field.sql(&format!("UPDATE league SET up_since = {}", field.copies[0].now_ms())).await;
    let now = field.copies[0].now_ms();
    field.sql(&format!("UPDATE races SET due = {now} + 1")).await;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {now} + 3000")).await;
    assert_eq!(field.page(&race).await.state, RaceState::Reported);
    field.sql("UPDATE league SET up_since = 0").await;
    field.until_rated(&race).await;
}

/// The league has lost papers, or was down. The last seat has lost the race, and hands in nothing.
#[tokio::test]
async fn places_that_the_log_has_fixed_are_rated_whoever_is_silent() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for (lost, stayers, places) in [(1, 1, "1234"), (2, 1, "1234"), (2, 2, "1233")] {
        let race = field.race().await;
        field.sql(&format!("UPDATE races SET lost = {lost}")).await;
        let old = race.start().certify(Frame(120), &order("3210"));
        let notary = crate::counting::all_leave_but(&race, stayers);
        field.record(&race, &notary.record(seat(0), Seats::NONE, Some(old), None)).await.unwrap();
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, places);
    }
}

/// A quorum of silent seats may hold a result. Fewer can't, so that race is rated as it stood.
#[tokio::test]
async fn nobody_is_fined_for_silence_in_a_race_that_an_outage_fell_in() {
    for (side, places) in [("3", "----"), ("23", "4321")] {
        let field = Field::open("--seats 4 --hearing 0 --seconds 3600").await;
        let race = field.race().await;
        report(&field, &race, side, 120, "3210").await;
        // Its last note that it was up is from long ago, until it has noticed that.
        let now = field.copies[0].now_ms();
        let outage = format!(
            "UPDATE league SET up_at = 1 WHERE down_until <= {now}; SELECT id FROM league WHERE down_until > {now}"
        );
        field.until_found(&outage).await;
        field.sql(&format!("UPDATE races SET due = {}", field.copies[0].now_ms() + 1)).await;
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, places);
        assert!(field.placings(&race).await.iter().all(|it| it.fine == 0.0));
    }
}

/// The notes of uptime still get through, as they do with a full disk or a standby that is down.
#[tokio::test]
async fn a_result_that_the_database_refused_leaves_the_race_to_no_quitters_record() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 3600").await;
    let race = field.race().await;
    report(&field, &race, "3", 120, "3210").await;
    field.sql("ALTER TABLE papers RENAME TO gone").await;
    let answer = field.result(&race, &race.start().finish(order("0123"))).await;
    assert_eq!(refusal(answer).0, 503);
    field.sql("ALTER TABLE gone RENAME TO papers").await;
    let called = i64::from_str_radix(&race.id()[..11], 16).unwrap();
    field.until_found(&format!("SELECT id FROM league WHERE down_until > {called}")).await;
    field.sql(&format!("UPDATE races SET due = {}", field.copies[0].now_ms() + 1)).await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "----");
}

/// As on a machine that boots with its clock two hours ahead, which is then set right.
#[tokio::test]
async fn a_clock_that_was_ahead_holds_up_no_hearing_and_is_no_lasting_outage() {
    let field = Field::open("--seats 2 --hearing 1 --seconds 1").await;
    field.until_up().await;
    let ahead = field.copies[0].now_ms() + 7_200_000;
    let sql =
        format!("UPDATE league SET up_at = {ahead}, up_since = {ahead}, down_until = {ahead}");
    field.sql(&sql).await;
    field.until_found(&format!("SELECT id FROM league WHERE down_until < {ahead}")).await;
    let race = field.race().await;
    report(&field, &race, "0", 120, "10").await;
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "21");
}

/// Seat 0 gives up on the rest, who race on as they wake. It is launched again, and that process has no certificate.
#[tokio::test]
async fn a_late_certificate_does_not_count_while_it_is_the_only_one() {
    let field = Field::open("--seats 3 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.fair = seats("1");
    let late = notary.abandon(seat(1), Seats::NONE, Frame(1200), &order("120"));
    for record in [notary.record(seat(0), Seats::NONE, None, None), late] {
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    assert!(!field.places(&race).await.starts_with('3'), "it is rated last");
}

/// Seat 0 has restarted and raced on, and gives up on the rest. Seat 1 shows a certificate from after that.
#[tokio::test]
async fn half_of_the_records_protect_one_who_restarted_and_then_gave_up() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.admit(seat(0), fresh_life());
    notary.drive_anew(seat(0));
    show(&field, &race, &mut notary, ("02", "0123", 330), (240, "0123")).await;
    notary.fair = seats("1");
    show(&field, &race, &mut notary, ("1", "123", 1900), (1800, "1230")).await;
    field.until_rated(&race).await;
    let places = field.places(&race).await;
    assert!(places == "1234", "it is rated last: {places}");
}

#[tokio::test]
async fn most_records_protect_one_who_was_let_in_again_and_never_raced() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.admit(seat(0), fresh_life());
    // Its first process drove until frame 330, and the rest raced on as they woke.
    for by in order("023") {
        let last = |it| (it, Frame(if it == seat(0) { 330 } else { 1900 }));
        notary.last_inputs = order("0123").into_iter().map(last).collect();
        let record = notary.abandon(by, Seats::NONE, Frame(240), &order("0123"));
        field.record(&race, &record).await.unwrap();
    }
    notary.fair = seats("1");
    show(&field, &race, &mut notary, ("1", "123", 1900), (1800, "1230")).await;
    field.until_rated(&race).await;
    let places = field.places(&race).await;
    assert!(places == "1234", "it is rated last: {places}");
}

#[tokio::test]
async fn nor_can_half_of_the_seats() {
    assert_eq!(places_after_a_pinned_lead(8, 4).await, "87123456");
}

/// Seat 0 has won and left. The other two never hand in the result.
#[tokio::test]
async fn the_last_few_cannot_hide_a_win_by_silence() {
    let field = Field::open("--seats 3 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let notary = crate::counting::all_leave_but(&race, 2);
    field.record(&race, &notary.record(seat(0), seats("12"), None, None)).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(
        (field.moves(&race).await, field.standings(&race).await[0].fine),
        ("+--".into(), 0.0)
    );
    field.result(&race, &notary.finish(order("021"))).await.unwrap();
    assert_eq!(field.places(&race).await, "132");
    let winner = &field.standings(&race).await[0];
    assert_eq!((winner.races, winner.wins), (1, 1));
}

/// Seat 1 has come second and left, behind seat 2. The only certificate is from when seat 2 was last.
#[tokio::test]
async fn a_seat_that_stayed_keeps_its_lead_over_one_that_left_after_the_line() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    let old = notary.certify(Frame(3000), &order("3012"));
    notary.rule(removal(seat(1), Some(seats("12"))));
    field.record(&race, &notary.record(seat(0), Seats::NONE, Some(old), None)).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4213");
}

#[tokio::test]
async fn a_team_race_that_is_abandoned_or_void_is_rated_by_its_teams() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for is_void in [false, true] {
        let race = field.race().await;
        let notary = crate::counting::all_leave_teams_but(&race, vec![0, 1, 0, 1], 4);
        let ranking = order("0132");
        if is_void {
            let standings = Some(Standings { frame: Frame(120), hash: Hash::default(), ranking });
            let (proof, tally) = (notary.fork(seat(3)), Tally { standings, ..Tally::default() });
            let void = notary.end(Outcome::Void { cheater: seat(3) }, tally, Some(proof));
            field.result(&race, &void).await.unwrap();
        } else {
            let record = notary.abandon(seat(0), Seats::NONE, Frame(120), &ranking);
            field.record(&race, &record).await.unwrap();
            field.until_rated(&race).await;
        }
        let standings = field.standings(&race).await;
        assert_eq!(
            (&*field.moves(&race).await, standings[0].rating),
            (if is_void { "=-=-" } else { "+-+-" }, standings[2].rating)
        );
    }
}

/// The proxy may have died just after the last request.
#[tokio::test]
async fn a_hearing_with_a_silent_seat_ends_only_once_a_request_has_come_after_it() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 3600").await;
    let race = field.race().await;
    report(&field, &race, "23", 120, "3210").await;
    let due = field.copies[0].now_ms() + 100;
    field.sql(&format!("UPDATE races SET due = {due}")).await;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {due} + 3000")).await;
    assert_eq!(field.count("SELECT id FROM races WHERE state = 'reported'").await, 1);
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "4321");
}

/// One hearing was over before a copy failed a player. The other stands for one that a second copy ended meanwhile.
#[tokio::test]
async fn a_hearing_that_ended_while_a_copy_turned_players_away_is_rated_anew() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let [before, meanwhile] = [field.race().await, field.race().await];
    for race in [&before, &meanwhile] {
        report(&field, race, "3", 120, "3210").await;
        field.until_rated(race).await;
        assert_eq!(field.places(race).await, "4321");
    }
    field
        .sql(&format!("UPDATE races SET due = due + 3600000 WHERE id = '{}'", meanwhile.id()))
        .await;
    field.sql("ALTER TABLE papers RENAME TO gone").await;
    let result = meanwhile.start().finish(order("0123"));
    assert_eq!(refusal(field.result(&meanwhile, &result).await).0, 503);
    field.sql("ALTER TABLE gone RENAME TO papers").await;
    field.until_found("SELECT id FROM races WHERE lost = 2").await;
    assert_eq!([field.places(&before).await, field.places(&meanwhile).await], ["4321", "----"]);
    assert_eq!(field.moves(&meanwhile).await, "====");
    field.result(&meanwhile, &result).await.unwrap();
    assert_eq!(field.places(&meanwhile).await, "1234");
}

/// A balancer goes on asking a copy that it has dropped. The hearing stands for one that another copy ended meanwhile.
#[tokio::test]
async fn a_copy_that_failed_only_its_health_check_has_no_race_rated_anew() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    report(&field, &race, "23", 120, "3210").await;
    field.until_rated(&race).await;
    field
        .sql("UPDATE races SET due = due + 3600000, lost = 0; ALTER TABLE papers RENAME TO gone")
        .await;
    assert_eq!(refusal(field.copies[0].get::<()>("/health").await).0, 503);
    field.sql("ALTER TABLE gone RENAME TO papers").await;
    let later = field.copies[0].now_ms() + 3000;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {later}")).await;
    assert_eq!(field.count("SELECT id FROM races WHERE lost = 0").await, 1);
}

/// Each copy tries to end the second hearing, and fails. That is no outage for either race. The first stands for one that another copy ended meanwhile.
#[tokio::test]
async fn nor_has_one_that_failed_only_to_end_a_hearing() {
    let field = Field::open("--seats 4 --hearing 3600").await;
    let [ended, due] = [field.race().await, field.race().await];
    for race in [&ended, &due] {
        report(&field, race, "23", 120, "3210").await;
    }
    let set = |race: &Race, what| format!("UPDATE races SET {what} WHERE id = '{}'", race.id());
    field.sql(&set(&ended, "due = 1")).await;
    field.until_rated(&ended).await;
    field.sql(&set(&ended, "due = 9e15, lost = 0")).await;
    field.sql("ALTER TABLE papers RENAME TO gone").await;
    field.sql(&set(&due, "due = 1")).await;
    let failure = r#"league_database_failures_total{work="filings"}"#;
    for url in &field.urls {
        until(failure, async || text(url, "/metrics").await.contains(failure)).await;
    }
    field.sql("ALTER TABLE gone RENAME TO papers").await;
    field.until_rated(&due).await;
    let later = field.copies[0].now_ms() + 3000;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {later}")).await;
    assert_eq!(field.count("SELECT id FROM races WHERE lost = 0").await, 2);
}

/// The league is as a moment in tomorrow leaves it: the day's gap has given a hearing its time back, and a race was called then.
#[tokio::test]
async fn a_clock_that_was_a_day_ahead_for_a_moment_makes_no_hearing_last_a_day() {
    let field = Field::open("--seats 4 --hearing 3600").await;
    let race = field.race().await;
    report(&field, &race, "3", 120, "3210").await;
    let began = field.copies[0].now_ms();
    let tomorrow = began + 86_400_000;
    let sql = format!(
        "BEGIN; UPDATE league SET up_at = {tomorrow}; UPDATE races SET due = {tomorrow} + 1000;
        INSERT INTO races (id, roster, names, state, since, due) SELECT '{tomorrow:011x}', roster, names, 'open', 0, due FROM races; COMMIT"
    );
    field.sql(&sql).await;
    field.until_found(&format!("SELECT id FROM league WHERE up_at < {tomorrow}")).await;
    let end = field.copies[0].now_ms() + 72_000;
    let due = format!("due - 3600000 BETWEEN {began} + 72000 AND {end}");
    for it in [&format!("state = 'reported' AND lost = 0 AND {due}"), "state = 'open' AND lost = 2"]
    {
        assert_eq!(field.count(&format!("SELECT id FROM races WHERE {it}")).await, 1, "{it}");
    }
}
