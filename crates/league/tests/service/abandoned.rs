use std::time::Duration;

use skidline_league_client::RaceState;
use skidline_sync::Frame;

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

async fn until_rated(field: &Field, race: &Race) {
    for _ in 0..1200 {
        if field.page(race).await.state == RaceState::Abandoned {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("it is never rated");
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
    until_rated(&field, &race).await;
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
    until_rated(&field, &race).await;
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
