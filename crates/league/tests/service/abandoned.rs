use std::time::Duration;

use skidline_league::trials::Notary;
use skidline_league_client::RaceState;
use skidline_net::fresh_life;
use skidline_sync::wire::{Ruling, Tally};
use skidline_sync::{Frame, Hash, Outcome, Seats, Standings};

use crate::field::*;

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

async fn places_and_blame(field: &Field, race: &Race) -> Vec<(i64, i64)> {
    let placings = field.page(race).await.placings;
    let of = |key| placings.iter().find(|it| it.key == key).unwrap();
    race.keys
        .iter()
        .map(|key| of(key.public()))
        .map(|it| (it.place.unwrap(), it.blame.round() as i64))
        .collect()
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
async fn the_silent_are_blamed_the_newest_certificate_stands_and_a_result_overrides_it_all() {
    let field = Field::open("--hearing 0 --seconds 1").await;
    let race = field.race().await;
    report(&field, &race, "0123", 240, "01452367").await;
    field.until_rated(&race).await;
    let silent = [(1, 0), (2, 0), (5, 0), (6, 0), (3, 1), (4, 1), (7, 1), (8, 1)];
    assert_eq!(places_and_blame(&field, &race).await, silent);
    assert_eq!(field.moves(&race).await, "++------");

    // The quitters turn up late, with a certificate from when they led.
    assert_eq!(report(&field, &race, "4567", 120, "45670123").await, RaceState::Abandoned);
    assert!(places_and_blame(&field, &race).await.iter().map(|it| it.0).eq(silent.map(|it| it.0)));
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

/// Seats 2 and 3 pull the plug. Seat 0 leaves 10 s later, so seat 1 hears nobody by the time that it gives up.
#[tokio::test]
async fn those_who_stay_are_not_blamed_for_signing_at_different_times() {
    let field = Field::open("--hearing 0 --seconds 1 --seats 4").await;
    let race = field.race().await;
    let mut notary = race.start();
    for (by, in_touch, silences) in
        [(0, "1", [0, 20, 10_000, 10_017]), (1, "", [50_000, 0, 60_064, 60_081])]
    {
        notary.silent_ms = silences.map(Some).into();
        let record = notary.abandon(seat(by), seats(in_touch), Frame(240), &order("0123"));
        field.record(&race, &record).await.unwrap();
    }
    field.until_rated(&race).await;
    let blames = Vec::from_iter(field.placings(&race).await.iter().map(|it| it.blame));
    assert!(blames[0] < 0.05 && blames[1] < 0.05 && blames[2] == 1.0, "{blames:?}");
}

/// Has each seat hand in a record: whom it still hears, and the frame of its certificate. Seat 0 leads until frame 240.
async fn hear(field: &Field, dropped_out: &str, words: &[(&str, i32)]) -> (String, Vec<f64>) {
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
    (field.places(&race).await, field.placings(&race).await.iter().map(|it| it.blame).collect())
}

/// Three of four are paused for over a minute. The fourth gives up, and they wake and hear only one another.
#[tokio::test]
async fn one_who_gave_up_on_a_paused_quorum_is_not_fined() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let words = [("", 240), ("23", 240), ("13", 240), ("12", 240)];
    assert_eq!(hear(&field, "123", &words).await, ("1234".into(), vec![0.0, 1.0, 1.0, 1.0]));
}

/// They race on as they wake, and seat 3 shows a certificate in which seat 0 stands still.
#[tokio::test]
async fn a_cheater_in_a_paused_quorum_cannot_have_the_one_who_gave_up_rated_last() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for owning_up in ["123", "12"] {
        let words = [("", 240), ("23", 240), ("13", 240), ("12", 1800)];
        assert_eq!(hear(&field, owning_up, &words).await.0, "1234");
    }
}

#[tokio::test]
async fn a_sleeper_cannot_take_back_that_it_owned_up() {
    let field = Field::open("--seats 3 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.dropped_out = seats("01");
    for (by, in_touch) in [(0, "1"), (1, "0"), (2, "")] {
        let record = notary.abandon(seat(by), seats(in_touch), Frame(240), &order("210"));
        field.record(&race, &record).await.unwrap();
    }
    let late = race.start().abandon(seat(0), seats("1"), Frame(1200), &order("012"));
    field.record(&race, &late).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!(field.places(&race).await, "321");
    assert_eq!(field.placings(&race).await[2].fine, 0.0);
}

#[tokio::test]
async fn quitters_that_own_up_do_not_choose_the_standings() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    // With and without the record of one who stayed.
    for words in [
        &[("1", 120), ("0", 120), ("3", 240), ("2", 240)][..],
        &[("1", 120), ("0", 120), ("3", 240)],
    ] {
        let (places, blames) = hear(&field, "01", words).await;
        assert_eq!((&*places, &blames[..3]), ("1234", &[1.0, 1.0, 0.0][..]));
    }
}

/// The rest have pulled the plug, and hand in nothing.
#[tokio::test]
async fn one_who_restarts_in_a_race_that_has_stopped_is_not_fined() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    assert_eq!(hear(&field, "0", &[("1", 240), ("0", 240)]).await.1, [0.0, 0.0, 1.0, 1.0]);
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    assert_eq!(hear(&field, "0", &[("", 240)]).await.1, [0.0, 1.0]);
}

/// Seat 0 is gone for good, and the other two are a quorum until seat 1 crashes.
#[tokio::test]
async fn one_who_stayed_is_not_fined_beside_a_silent_seat_and_one_that_owns_up() {
    let field = Field::open("--seats 3 --hearing 0 --seconds 1").await;
    assert_eq!(hear(&field, "1", &[("1", 240), ("0", 240)]).await.1, [0.0, 1.0, 1.0]);
}

/// Seats 0 and 1 quit, show a certificate from when they led, and only one owns up. Seat 2 launches its frozen game again, and so has none.
#[tokio::test]
async fn a_restart_lets_no_quitters_choose_the_standings_or_pass_on_their_fine() {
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
    let blames = places_and_blame(&field, &race).await;
    assert_eq!(blames, [(4, 1), (3, 1), (2, 0), (1, 0)]);
}

/// One who kept the start to itself can show only its own input.
#[tokio::test]
async fn a_duellist_that_signs_no_checkpoint_and_quits_is_fined() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    for (racers, is_fined) in [("01", [false, true]), ("0", [false, false])] {
        let race = field.race().await;
        let mut notary = race.start();
        notary.racers = seats(racers);
        field.record(&race, &notary.record(seat(0), Seats::NONE, None, None)).await.unwrap();
        field.until_rated(&race).await;
        assert!(field.standings(&race).await.iter().map(|it| it.fine > 0.0).eq(is_fined));
    }
}

/// The race's own time is up, but the league has only just been started.
#[tokio::test]
async fn a_hearing_lasts_until_the_league_has_been_up_for_all_of_it() {
    let field = Field::open("--hearing 3600").await;
    let race = field.race().await;
    report(&field, &race, "7", 120, "76543210").await;
    field.sql("UPDATE races SET due = 0").await;
    let later = field.copies[0].now_ms() + 3000;
    field.until_found(&format!("SELECT id FROM league WHERE up_at > {later}")).await;
    assert_eq!(field.page(&race).await.state, RaceState::Reported);
    let is_rated = "UPDATE league SET up_since = 0; SELECT id FROM races WHERE state = 'abandoned'";
    field.until_found(is_rated).await;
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

/// As on a machine that boots with its clock two hours ahead, which is then set right.
#[tokio::test]
async fn a_clock_that_was_ahead_holds_up_no_hearing_and_is_no_lasting_outage() {
    let field = Field::open("--seats 2 --hearing 1 --seconds 1").await;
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
