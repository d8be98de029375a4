use skidline_league::trials::Notary;
use skidline_league_client::{Leaderboard, RaceState};
use skidline_net::{fresh_key, fresh_life};
use skidline_protocol::wire::Tally;
use skidline_sync::{Frame, Hash, Outcome, RaceResult, Roster, Seats, Standings};
use tokio::task::JoinSet;

use crate::field::*;

#[tokio::test]
async fn a_result_counts_once_however_often_and_wherever_it_is_sent() {
    let field = Field::open("").await;
    let race = field.race().await;
    let result = race.start().finish(order("01234567"));
    // Another seat's file has other signatures on the same statement.
    let mut others = race.start();
    others.signers = seats("34567");
    let files = [result.clone(), others.finish(order("01234567"))];
    let hand_in = |n: usize| {
        let (copy, key, id) =
            (field.copies[n % 2].clone(), race.keys[n % 8].clone(), race.id().to_owned());
        let file = files[n / 2 % 2].clone();
        async move { copy.hand_in_result(&key, &id, &file).await.unwrap() }
    };
    let mut receipts = JoinSet::from_iter((0..32).map(hand_in)).join_all().await;
    receipts.push(hand_in(0).await);
    let mut folios = Vec::from_iter(receipts.iter_mut().map(|it| it.folio.take().unwrap()));
    folios.sort_by_key(|it| (it.book, it.number));
    folios.dedup();
    // Copies that come together are filed together.
    assert!(folios.len() <= files.len(), "{folios:?}");
    let kept = &field.papers(&race).await[0];
    assert_eq!(kept["signatures"].as_object().unwrap().len(), 8);
    receipts.dedup();
    assert_eq!(
        Vec::from_iter(receipts.iter().map(|it| (it.state, it.result))),
        [(RaceState::Finished, Some(result.id()))]
    );
    assert_eq!(field.moves(&race).await, "++++----");
    for (rank, it) in (1..).zip(field.standings(&race).await) {
        assert_eq!((it.rank, it.races, it.wins), (Some(rank), 1, i64::from(rank == 1)));
    }
    let served: RaceResult =
        field.copies[1].get(&format!("/v1/races/{}/result", race.id())).await.unwrap();
    assert!(served.verify(&field.page(&race).await.roster).is_ok());

    let first: Leaderboard = field.copies[0].get("/v1/leaderboard?limit=5").await.unwrap();
    let path = format!("/v1/leaderboard?limit=5&after={}", first.next.unwrap());
    let second: Leaderboard = field.copies[1].get(&path).await.unwrap();
    let board = first.players.iter().chain(&second.players).map(|it| (it.rank.unwrap(), it.key));
    assert!(board.eq((1..).zip(race.keys.iter().map(|it| it.public()))) && second.next.is_none());
}

#[tokio::test]
async fn races_that_share_their_players_all_count_at_once() {
    let (field, keys) = (Field::open("").await, keys(8));
    let mut races = Vec::new();
    for _ in 0..12 {
        races.push(field.race_of(&keys).await);
        // Or they would have to wait for each race to end.
        field.sql("DELETE FROM tickets").await;
    }
    let hand_in = |(n, race): (usize, &Race)| {
        let (copy, key, id) = (field.copies[n % 2].clone(), keys[0].clone(), race.id().to_owned());
        let result = race.start().finish(order("01234567"));
        async move { copy.hand_in_result(&key, &id, &result).await.unwrap() }
    };
    JoinSet::from_iter(races.iter().enumerate().map(hand_in)).join_all().await;
    assert!(field.standings(&races[0]).await.iter().all(|it| it.races == 12));
}

#[tokio::test]
async fn only_what_verifies_against_the_leagues_own_roster_counts() {
    let field = Field::open("").await;
    let (race, other, copy) = (field.race().await, field.race().await, &field.copies[0]);
    let (key, good) = (&race.keys[0], race.start().finish(order("01234567")));
    let mut too_few = race.start();
    too_few.signers = seats("0123");
    let mut altered = good.clone();
    altered.statement = good.statement.replace("[0,1,2,", "[2,1,0,");
    // One player and seven keys of its own making, under the race's name.
    let keys = [vec![key.clone()], keys(7)].concat();
    let public = Vec::from_iter(keys.iter().map(|it| it.public()));
    let roster = Roster::new(race.id(), &public, &[Default::default(); 8]).unwrap();
    let invented = Notary::start(&roster, keys, roster.seats());
    let finish = |notary: Notary| notary.finish(order("01234567"));
    for bad in [finish(too_few), altered, finish(invented), finish(other.start())] {
        assert_eq!(
            refusal(copy.hand_in_result(key, race.id(), &bad).await),
            (422, "invalid".into())
        );
    }
    assert_eq!(
        refusal(copy.hand_in_result(&fresh_key(), race.id(), &good).await),
        (403, "no_seat".into())
    );
    assert_eq!(refusal(copy.hand_in_result(key, "abc", &good).await), (404, "unknown".into()));
    assert_eq!(field.page(&race).await.state, RaceState::Open);
}

#[tokio::test]
async fn one_who_never_came_moves_no_rating_and_must_wait_to_queue() {
    let field = Field::open("").await;
    let race = field.race().await;
    let no_show = race.keys[7].public();
    field.until_told(&race, race.roster.seat_of(&no_show).unwrap().into()).await;
    let result =
        Notary::start(&race.roster, race.keys.clone(), seats("0123456")).finish(order("01234567"));
    field.copies[0].hand_in_result(&race.keys[0], race.id(), &result).await.unwrap();
    assert_eq!(field.moves(&race).await, "+++=---=");
    assert_eq!(
        refusal(field.copies[1].queue(&race.keys[7], &entry("")).await),
        (403, "barred".into())
    );
}

#[tokio::test]
async fn a_void_penalises_the_cheater_and_erases_nobodys_defeat() {
    let field = Field::open("").await;
    let (race, cheater) = (field.race().await, order("7")[0]);
    let notary = race.start();
    let proof = notary.fork(cheater);
    let standings =
        Some(Standings { frame: Frame(120), hash: Hash::default(), ranking: order("70123456") });
    let result =
        notary.end(Outcome::Void { cheater }, Tally { standings, ..Tally::default() }, Some(proof));
    let receipt = field.copies[0].hand_in_result(&race.keys[0], race.id(), &result).await.unwrap();
    assert_eq!((receipt.state, &*field.moves(&race).await), (RaceState::Void, "====----"));
    let standings = field.standings(&race).await;
    assert!(standings.iter().map(|it| it.fine > 0.0).eq((0..8).map(|seat| seat == 7)));
    assert_eq!(
        refusal(field.copies[1].queue(&race.keys[7], &entry("")).await),
        (403, "barred".into())
    );
}

#[tokio::test]
async fn two_results_undo_the_race_and_penalise_those_who_signed_both() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut other = race.start();
    other.signers = seats("34567");
    let results = [race.start().finish(order("01234567")), other.finish(order("76543210"))];
    let mut states = Vec::new();
    for n in 0..4 {
        let receipt =
            field.copies[n % 2].hand_in_result(&race.keys[n], race.id(), &results[n % 2]).await;
        states.push(receipt.unwrap().state);
        if n > 0 {
            assert_eq!(field.moves(&race).await, "===--===");
        }
    }
    assert_eq!(
        states,
        [RaceState::Finished, RaceState::Conflict, RaceState::Conflict, RaceState::Conflict]
    );
    for (seat, it) in field.standings(&race).await.iter().enumerate() {
        assert_eq!((it.races, it.wins, it.barred_until > 0), (0, 0, [3, 4].contains(&seat)));
    }
}

#[tokio::test]
async fn a_loser_cannot_sign_away_the_place_of_a_winner_that_has_left() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    let alone = |ranking| {
        let mut notary = race.start();
        notary.rule(removal(seat(1), Some(seats("1"))));
        notary.signers = seats("0");
        notary.finish(order(ranking))
    };
    assert_eq!(refusal(field.result(&race, &alone("01")).await), (422, "invalid".into()));
    field.result(&race, &alone("10")).await.unwrap();
    assert_eq!(field.places(&race).await, "21");
}

/// The second is by a new life, so no process has signed both.
#[tokio::test]
async fn nor_can_it_undo_the_race_with_a_second_result() {
    let field = Field::open("--seats 2").await;
    let race = field.race().await;
    for lives in 0..2 {
        let mut notary = race.start();
        notary.rule(removal(seat(1), Some(seats("1"))));
        notary.signers = seats("0");
        (0..lives).for_each(|_| notary.admit(seat(0), fresh_life()));
        field.result(&race, &notary.finish(order("10"))).await.unwrap();
        assert_eq!(field.places(&race).await, "21");
    }
    assert!(field.standings(&race).await.iter().all(|it| it.races == 1));
}

/// A race that all have left after the line, in the order of their seats, but for the last `stayers`.
pub fn all_leave_but(race: &Race, stayers: usize) -> Notary {
    all_leave_teams_but(race, Vec::new(), stayers)
}

pub fn all_leave_teams_but(race: &Race, teams: Vec<u8>, stayers: usize) -> Notary {
    let all = race.roster.seats();
    let mut notary = Notary::start_in_teams(&race.roster, race.keys.clone(), all, teams);
    notary.signers = all;
    for leaver in all.iter().take(all.len() - stayers) {
        notary.rule(removal(leaver, Some(Seats::first(leaver.index() + 1))));
        notary.signers = notary.signers.without(leaver);
    }
    notary
}

#[tokio::test]
async fn nor_can_the_last_key_swap_the_result_for_another_with_the_same_places() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let result = |frame| {
        let outcome = Outcome::Finished {
            frame: Frame(frame),
            hash: Hash::default(),
            ranking: order("0123"),
        };
        all_leave_but(&race, 1).end(outcome, Tally::default(), None)
    };
    let mut results = [result(3600), result(3601)];
    results.sort_by_key(RaceResult::id);
    for result in &results {
        field.result(&race, result).await.unwrap();
    }
    let path = format!("/v1/races/{}/result", race.id());
    assert_eq!(field.copies[0].get::<RaceResult>(&path).await.unwrap().id(), results[0].id());
}

#[tokio::test]
async fn nor_can_the_last_key_leave_the_winner_out_of_a_void() {
    let field = Field::open("--seats 4").await;
    for (ranking, void_comes_first) in [("23", false), ("23", true), ("", false), ("", true)] {
        let race = field.race().await;
        let (notary, ranking) = (all_leave_but(&race, 1), order(ranking));
        let standings = Some(Standings { frame: Frame(120), hash: Hash::default(), ranking });
        let (proof, tally) = (notary.fork(seat(3)), Tally { standings, ..Tally::default() });
        let void = notary.end(Outcome::Void { cheater: seat(3) }, tally, Some(proof));
        let (counted, mut results) =
            (void.id(), [all_leave_but(&race, 1).finish(order("0123")), void]);
        results.rotate_left(void_comes_first.into());
        for result in &results {
            field.result(&race, result).await.unwrap();
            assert_eq!(field.places(&race).await, "1234");
        }
        assert_eq!(field.placings(&race).await[3].note, "cheated");
        let path = format!("/v1/races/{}/result", race.id());
        assert_eq!(field.copies[0].get::<RaceResult>(&path).await.unwrap().id(), counted);
    }
}

/// Nothing orders the two friends of the cheater in seat 4. They are rated against the rest, and not against each other.
#[tokio::test]
async fn a_void_with_seats_in_no_known_order_is_rated_by_its_other_pairs() {
    let field = Field::open("--seats 5").await;
    let race = field.race().await;
    let notary = all_leave_but(&race, 3);
    let proof = notary.fork(seat(4));
    let void = notary.end(Outcome::Void { cheater: seat(4) }, Tally::default(), Some(proof));
    field.result(&race, &void).await.unwrap();
    assert_eq!(field.places(&race).await, "12335");
    assert_eq!(field.moves(&race).await, "++---");
}

/// Those who left after the line have their places from the log. Seat 4 is the cheater.
#[tokio::test]
async fn nor_can_the_last_few_leave_the_winner_out_of_a_void() {
    let field = Field::open("--seats 5").await;
    for (stayers, ranking, places) in [(2, "34", "12345"), (2, "", "12345"), (3, "432", "12435")] {
        let race = field.race().await;
        let (notary, ranking) = (all_leave_but(&race, stayers), order(ranking));
        let standings = Standings { frame: Frame(120), hash: Hash::default(), ranking };
        let standings = Some(standings).filter(|it| !it.ranking.is_empty());
        let (proof, tally) = (notary.fork(seat(4)), Tally { standings, ..Tally::default() });
        let void = notary.end(Outcome::Void { cheater: seat(4) }, tally, Some(proof));
        field.result(&race, &void).await.unwrap();
        assert_eq!(field.places(&race).await, places);
        assert!(field.moves(&race).await.starts_with('+'));
    }
}

/// Seat 3 quits early. Seat 1 leaves after the line, which seat 0 had crossed in the same frame.
#[tokio::test]
async fn a_quitter_is_not_first_because_those_ahead_of_it_are_in_no_known_order() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.rule(removal(seat(3), None));
    notary.rule(leaving(seat(1), Some((Seats::NONE, seats("0")))));
    notary.signers = seats("02");
    let proof = notary.fork(seat(2));
    let void = notary.end(Outcome::Void { cheater: seat(2) }, Tally::default(), Some(proof));
    field.result(&race, &void).await.unwrap();
    assert_eq!(field.places(&race).await, "1143");
    assert!(field.standings(&race).await.iter().all(|it| it.wins == 0));
}

/// Seat 3 never comes, and is removed. Seats 2 and 1 leave.
#[tokio::test]
async fn the_last_key_cannot_have_a_no_show_rated_by_letting_it_in() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for is_finished in [true, false] {
        let race = field.race().await;
        let mut notary = Notary::start(&race.roster, race.keys.clone(), seats("012"));
        for gone in order("321") {
            notary.rule(removal(gone, None));
            notary.signers = notary.signers.without(gone);
        }
        notary.admit(seat(3), fresh_life());
        if is_finished {
            field.result(&race, &notary.finish(order("0123"))).await.unwrap();
        } else {
            let record = notary.abandon(seat(0), Seats::NONE, Frame(120), &order("0123"));
            field.record(&race, &record).await.unwrap();
            field.until_rated(&race).await;
        }
        assert_eq!(field.places(&race).await, "123-");
    }
}

#[tokio::test]
async fn a_result_counts_though_three_liars_have_had_all_their_lives() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.signers = race.roster.seats();
    (0..3 * 255).for_each(|n| notary.admit(seat(5 + n % 3), fresh_life()));
    let result = notary.finish(order("01234567"));
    assert!(result.to_json().len() > 1 << 20);
    assert_eq!(field.result(&race, &result).await.unwrap().state, RaceState::Finished);
}

#[tokio::test]
async fn a_paper_that_is_not_kept_gets_no_receipt() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let record = |n| race.start().abandon(seat(0), Seats::NONE, Frame(120 * n), &order("0123"));
    for n in 1..=4 {
        field.record(&race, &record(n)).await.unwrap();
    }
    assert_eq!(refusal(field.record(&race, &record(5)).await), (409, "enough".into()));
    for ranking in ["0123", "1230", "2301"] {
        field.result(&race, &race.start().finish(order(ranking))).await.unwrap();
    }
    let fourth = race.start().finish(order("3012"));
    assert_eq!(refusal(field.result(&race, &fourth).await), (409, "enough".into()));
}

/// A database from before ratings had bounds may hold this one.
#[tokio::test]
async fn a_race_counts_though_one_of_its_players_has_an_absurd_rating() {
    let (field, keys) = (Field::open("--seats 2").await, keys(2));
    let (first, finish) = (field.race_of(&keys).await, |it: &Race| it.start().finish(order("01")));
    field.result(&first, &finish(&first)).await.unwrap();
    let second = field.race_of(&keys).await;
    let key = keys[0].public();
    field
        .sql(&format!(
            "UPDATE players SET rating = 12731, uncertainty = 1.5 WHERE key = unhex('{key}')"
        ))
        .await;
    field.result(&second, &finish(&second)).await.unwrap();
    assert!(field.standings(&second).await.iter().all(|it| it.races == 2 && it.rating <= 400.0));
}

/// More of them are due than one round of hearings takes, and each was due before the sound race.
#[tokio::test]
async fn races_that_cannot_be_rated_hold_up_no_other() {
    let field = Field::open("--seats 2 --hearing 0 --seconds 1").await;
    let (bad, abandoned) = (field.race().await, field.race().await);
    let record = |race: &Race| race.start().abandon(seat(0), Seats::NONE, Frame(120), &order("01"));
    field.record(&bad, &record(&bad)).await.unwrap();
    let id = bad.id();
    let mut sql = format!("UPDATE papers SET gist = 'torn' WHERE race = '{id}';");
    for n in 0..501 {
        sql += &format!(
            "INSERT INTO races SELECT '{n}', roster, names, mode, season, 'reported', NULL, 0, 0, 0, 'null' FROM races WHERE id = '{id}';
             INSERT INTO papers VALUES ('{n}', '0', unhex(''), 'torn');"
        );
    }
    field.sql(&format!("BEGIN; {sql} COMMIT")).await;
    field.record(&abandoned, &record(&abandoned)).await.unwrap();
    field.until_rated(&abandoned).await;

    // Nor do those that come in one batch with it.
    let finish = |race: &Race| race.start().finish(order("01"));
    for _ in 0..5 {
        let sound = field.race().await;
        let (its, ours) = (finish(&bad), finish(&sound));
        let (its, ours) = tokio::join!(field.result(&bad, &its), field.result(&sound, &ours));
        assert_eq!((refusal(its).0, ours.unwrap().state), (503, RaceState::Finished));
    }
}

#[tokio::test]
async fn a_seat_that_is_in_a_voids_standings_many_times_has_one_place() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let (notary, ranking) = (race.start(), [vec![seat(0); 255], order("123")].concat());
    let standings = Some(Standings { frame: Frame(120), hash: Hash::default(), ranking });
    let (proof, tally) = (notary.fork(seat(3)), Tally { standings, ..Tally::default() });
    field
        .result(&race, &notary.end(Outcome::Void { cheater: seat(3) }, tally, Some(proof)))
        .await
        .unwrap();
    assert_eq!(field.places(&race).await, "1234");
}

/// Seats 0 and 1 have won and left, and their result has a receipt.
#[tokio::test]
async fn the_last_two_cannot_undo_a_race_with_a_second_result() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for new_lives in ["", "23"] {
        let mut notary = all_leave_but(&race, 2);
        order(new_lives).into_iter().for_each(|it| notary.admit(it, fresh_life()));
        field.result(&race, &notary.finish(order("0123"))).await.unwrap();
    }
    assert!(field.moves(&race).await.starts_with('+'), "the winner has no win");
}

/// Seats 0 and 1 have come first and second, and left. Nothing orders the two friends of the cheater in seat 4.
#[tokio::test]
async fn a_winner_is_rated_though_some_behind_it_are_in_no_known_order() {
    let field = Field::open("--seats 5").await;
    let race = field.race().await;
    let notary = all_leave_but(&race, 3);
    let proof = notary.fork(seat(4));
    let void = notary.end(Outcome::Void { cheater: seat(4) }, Tally::default(), Some(proof));
    field.result(&race, &void).await.unwrap();
    assert!(field.moves(&race).await.starts_with("++"), "they gain nothing");
}

/// Seats 0 and 1 came first and second, and left. The last two sign two results in one round, and are named for it.
#[tokio::test]
async fn a_runner_up_loses_nothing_when_the_last_two_are_named_for_two_results() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for ranking in ["0123", "0132"] {
        field.result(&race, &all_leave_but(&race, 2).finish(order(ranking))).await.unwrap();
    }
    assert_eq!(field.moves(&race).await, "++--");
    assert_eq!(field.places(&race).await, "1233");
    let wins_and_fines = |it: &skidline_league_client::Standing| (it.wins, it.fine > 0.0);
    let standings = Vec::from_iter(field.standings(&race).await.iter().map(wins_and_fines));
    assert_eq!(standings, [(1, false), (0, false), (0, true), (0, true)]);
}

/// In each race a throwaway key signs two inputs before the first checkpoint, so the void has no standings.
#[tokio::test]
async fn a_friend_gains_nothing_by_races_that_are_void_before_anyone_drives() {
    let field = Field::open("--seats 8").await;
    let friend = fresh_key();
    let mut score = 0.0;
    for _ in 0..10 {
        let race = field.race_of(&[vec![friend.clone()], keys(7)].concat()).await;
        let at = race.roster.seat_of(&friend.public()).unwrap().index();
        let (notary, cheater) = (race.start(), seat((at + 1) % 8));
        let proof = notary.fork(cheater);
        let void = notary.end(Outcome::Void { cheater }, Tally::default(), Some(proof));
        field.result(&race, &void).await.unwrap();
        score = field.standings(&race).await[at].score;
    }
    assert!(score < 1e-6, "it has a score of {score:.1} without a race");
}

/// The log has no finisher, and nothing orders the two who stayed.
#[tokio::test]
async fn a_void_with_no_standings_and_no_finisher_costs_only_its_cheater() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let mut notary = race.start();
    notary.rule(removal(seat(3), None));
    let proof = notary.fork(seat(2));
    let void = notary.end(Outcome::Void { cheater: seat(2) }, Tally::default(), Some(proof));
    field.result(&race, &void).await.unwrap();
    assert_eq!(field.places(&race).await, "----");
    assert_eq!(field.moves(&race).await, "==-=");
}

/// Its seat was cut off at the finish, and held the proof that the rest never saw.
#[tokio::test]
async fn a_proof_in_a_record_fines_its_cheater_whether_it_comes_before_the_result_or_after() {
    let field = Field::open("--seats 4").await;
    let clean = field.race().await;
    field.result(&clean, &clean.start().finish(order("0123"))).await.unwrap();
    for comes_first in [true, false] {
        let race = field.race().await;
        let record =
            race.start().record(seat(3), Seats::NONE, None, Some(race.start().fork(seat(0))));
        if comes_first {
            field.record(&race, &record).await.unwrap();
        }
        field.result(&race, &race.start().finish(order("0123"))).await.unwrap();
        assert_eq!(field.record(&race, &record).await.unwrap().state, RaceState::Finished);
        only_fines(&field, (&race, &clean), "0").await;
    }
}

/// `race` has done to each seat just what `clean` did, but that the `cheaters` are fined, barred and have no win.
pub async fn only_fines(field: &Field, (race, clean): (&Race, &Race), cheaters: &str) {
    assert_eq!(field.places(race).await, field.places(clean).await);
    let both = field.standings(race).await.into_iter().zip(field.standings(clean).await);
    for (seat, (it, clean)) in race.roster.seats().iter().zip(both) {
        let has_cheated = seats(cheaters).contains(seat);
        assert!(
            (it.rating - clean.rating).abs() + (it.uncertainty - clean.uncertainty).abs() < 1e-9
        );
        assert_eq!((it.fine > 0.0, it.barred_until > 0), (has_cheated, has_cheated), "{seat}");
        assert_eq!((it.races, it.wins), (clean.races, if has_cheated { 0 } else { clean.wins }));
    }
}

#[tokio::test]
async fn a_team_race_is_rated_by_teams_though_most_have_left_after_the_line() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    let outcome =
        Outcome::Finished { frame: Frame(3600), hash: Hash::default(), ranking: order("0123") };
    let result =
        all_leave_teams_but(&race, vec![0, 1, 0, 1], 1).end(outcome, Tally::default(), None);
    field.result(&race, &result).await.unwrap();
    assert_eq!(field.moves(&race).await, "+-+-", "it is rated by seats");
}

/// Seat 2 has won and stayed.
#[tokio::test]
async fn the_last_key_cannot_give_its_win_to_another_afterwards() {
    let field = Field::open("--seats 3").await;
    let race = field.race().await;
    for (ranking, is_valid) in [("201", true), ("021", false)] {
        let mut notary = race.start();
        notary.rule(removal(seat(0), Some(seats("02"))));
        notary.signers = seats("12");
        notary.rule(removal(seat(1), Some(seats("012"))));
        notary.signers = seats("2");
        assert_eq!(field.result(&race, &notary.finish(order(ranking))).await.is_ok(), is_valid);
    }
    assert_eq!(field.places(&race).await, "231");
}

/// Their end has no teams. To write other ones into the start, they would need a quorum of all the seats.
#[tokio::test]
async fn the_last_few_cannot_join_the_winners_team() {
    for (count, stayers, moves) in
        [(2, 1, "+-"), (4, 2, "++--"), (8, 1, "++++----"), (8, 3, "++++----")]
    {
        let field = Field::open(&format!("--seats {count}")).await;
        let race = field.race().await;
        let mut teams = Vec::from_iter(0..count);
        let notary = all_leave_teams_but(&race, teams.clone(), stayers);
        let result = notary.finish(Vec::from_iter(race.roster.seats()));
        teams[usize::from(count) - 1] = 0;
        let notary = all_leave_teams_but(&race, teams, stayers);
        let mut forged =
            serde_json::to_value(notary.finish(Vec::from_iter(race.roster.seats()))).unwrap();
        let signatures = forged["log"][0]["signatures"].as_array_mut().unwrap();
        signatures.retain(|it| it[0].as_u64().unwrap() as usize >= usize::from(count) - stayers);
        let forged = serde_json::from_value(forged).unwrap();
        assert_eq!(refusal(field.result(&race, &forged).await), (422, "invalid".into()));
        field.result(&race, &result).await.unwrap();
        assert_eq!(field.moves(&race).await, moves);
    }
}

/// Seat 0 has won and left. After that the logs part: in one seat 1 leaves as the runner-up, and in the other seat 2.
#[tokio::test]
async fn of_two_results_only_the_places_count_that_were_fixed_before_their_logs_part() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for ranking in ["0123", "0213"] {
        let mut notary = all_leave_but(&race, 3);
        order("123").into_iter().for_each(|it| notary.admit(it, fresh_life()));
        notary.rule(removal(order(ranking)[1], Some(seats(&ranking[..2]))));
        notary.signers = seats(&ranking[2..]);
        field.result(&race, &notary.finish(order(ranking))).await.unwrap();
    }
    assert_eq!(field.page(&race).await.state, RaceState::Conflict);
    assert_eq!((&*field.places(&race).await, &*field.moves(&race).await), ("1222", "+---"));
}
