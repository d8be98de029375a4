use super::super::tests::{endorsed, finished, rejection, remove_finisher};
use super::final_order;
use crate::fixture::*;
use crate::protocol::extras;
use crate::protocol::result::final_ranking;
use crate::protocol::roll::Roll;
use crate::protocol::signing::encode;
use crate::{BadRanking, Details, InvalidResult, RaceResult, Racer, Seats};

const RANKING: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// Of a race that began with four guests and bots.
fn result(rulings: &[Ruling]) -> RaceResult {
    signed_by("01234", rulings)
}

fn signed_by(signers: &str, rulings: &[Ruling]) -> RaceResult {
    let mut field = Field::lobby();
    field.rule(start("01234567", extras::allowing(Hash::default(), 4)));
    rulings.iter().for_each(|it| _ = field.rule(it.clone()));
    endorsed(&field, None, signers)
}

fn racers(codes: &[u8]) -> Vec<Racer> {
    codes.iter().map(|&it| it.try_into().unwrap()).collect()
}

fn end(order: &[u8], tied: &str) -> Ruling {
    let Ruling::End(outcome, tally) = finished(&RANKING) else { unreachable!() };
    Ruling::End(outcome, Tally { order: racers(order), tied: seats(tied), ..tally })
}

#[test]
fn each_racer_has_one_number() {
    let all = Vec::from_iter((0..=u8::MAX).filter_map(|it| Some((it, Racer::try_from(it).ok()?))));
    assert_eq!(all.len(), 3 * crate::MAX_SEATS + crate::MAX_RACERS);
    assert!(all.iter().all(|&(code, racer)| u8::from(racer) == code));
    assert_eq!(
        racers(&[3, 43, 103]),
        [Racer::Seat(seat(3)), Racer::Guest(seat(3), 2), Racer::Bot(3)]
    );
}

#[test]
fn an_order_is_proved_and_cannot_be_changed() {
    let result = result(&[end(&[100, 0, 21, 1, 2, 3, 40, 4, 5, 6, 7, 101], "14")]);
    let proved = result.verify(&roster("field")).unwrap();
    let places = Vec::from_iter(proved.placings().iter().map(|it| it.1));
    assert_eq!(places, [1, 2, 2, 2, 5, 6, 6, 6, 9, 10, 11, 12]);
    assert_eq!((rejection(&result), proved.places), (None, vec![1, 1, 3, 4, 4, 6, 7, 8]));
    let statement = result.statement.replace("[100,0,", "[0,100,");
    assert_eq!(rejection(&RaceResult { statement, ..result }), Some(InvalidResult::OtherStatement));
}

#[test]
fn with_only_seats_the_placings_are_the_ranking_and_nothing_more_is_signed() {
    let result = result(&[end(&[], "1")]);
    let placings = result.verify(&roster("field")).unwrap().placings();
    assert_eq!(placings[..3], Vec::from_iter(racers(&[0, 1, 2]).into_iter().zip([1, 1, 3])));
    assert!(!result.to_json().contains("order"));
    let (field, roll) = (Field::after(&[]), Roll::new(Seats::USUAL, Seats::USUAL));
    let by_game = (&racers(&[1, 0])[..], &[seat(1), seat(0)][..]);
    assert_eq!(final_order(by_game, (&field.log, &roll), |_| None), []);
}

#[test]
fn an_order_has_one_encoding_and_no_earlier_version_has_one() {
    let ruling = end(&[100], "");
    let mut bytes = encode(&ruling);
    assert!(bytes.ends_with(&[2, 0, 1, 100]));
    assert_eq!(postcard::from_bytes(&bytes), Ok(ruling.clone()));
    bytes.splice(bytes.len() - 2.., [0]);
    assert!(postcard::from_bytes::<Ruling>(&bytes).is_err());
    assert!(ruling.is_of_version(7) && !ruling.is_of_version(6));
}

#[test]
fn an_order_that_no_race_can_have_does_not_pass_though_a_quorum_signed_it() {
    for (order, mistake) in [
        (&[1, 0, 2, 3, 4, 5, 6, 7, 100][..], BadRanking::OrderAgainstRanking),
        (&[0, 1, 2, 3, 4, 5, 6, 100], BadRanking::OrderAgainstRanking),
        (&[0, 1, 2, 3, 4, 5, 6, 7, 28], BadRanking::NoSuchRacer(Racer::Guest(seat(8), 1))),
        (&[100, 0, 1, 2, 3, 4, 5, 6, 7, 100], BadRanking::RepeatedRacer(Racer::Bot(0))),
        (&[0, 1, 2, 3, 4, 5, 6, 7, 20, 100, 101, 102, 103], BadRanking::NewRacers),
    ] {
        let why = rejection(&result(&[end(order, "")]));
        assert_eq!(why, Some(InvalidResult::BadDetails(mistake)));
    }
    for racer in [Racer::Guest(seat(0), 0), Racer::Guest(seat(0), 3), Racer::Bot(200)] {
        assert_eq!(Racer::check(&[racer], &[seat(0)], 9), Err(BadRanking::NoSuchRacer(racer)));
    }
    assert_eq!(Racer::check(&[Racer::Bot(0); 49], &[], 49), Err(BadRanking::TooManyRacers(49)));
}

#[test]
fn a_removed_seat_takes_its_guests_behind_every_bot() {
    let field = Field::after(&[remove(1, 50), remove(0, 60)]);
    let record = (&field.log, &Roll::new(Seats::USUAL, Seats::USUAL));
    let by_game = (&[0, 1, 2].map(seat)[..], &Details::default());
    let (ranking, _) = final_ranking(by_game, record, |_| None);
    let order = racers(&[21, 0, 100, 1, 22, 41, 2, 20, 101]);
    let order = final_order((&order, &ranking), record, |_| None);
    assert_eq!(order, racers(&[100, 22, 2, 101, 0, 20, 21, 1, 41]));
}

#[test]
fn the_last_quorum_cannot_move_a_removed_seat_or_its_guest_up() {
    let why = |order: &[u8]| rejection(&result(&[remove(7, 50), end(order, "")]));
    assert_eq!(why(&[0, 1, 2, 3, 4, 5, 6, 100, 27, 7]), None);
    assert_eq!(why(&[0, 1, 2, 3, 4, 5, 6, 27, 100, 7]), Some(InvalidResult::MovedSeat));
    assert_eq!(why(&[0, 1, 2, 3, 4, 5, 6, 7, 100]), Some(InvalidResult::MovedSeat));
}

#[test]
fn the_number_of_extras_is_told_apart_from_every_setting() {
    use crate::replay::Conditions;
    use crate::{Config, Setting};
    let config = Config { checkpoint_interval: 300, ..Config::default() };
    let [ours, other] =
        ["", "other"].map(|it| Conditions::new(&config, it.into(), Hash::default()));
    let full = extras::allowing(ours.hash(), 47);
    assert_eq!([ours.hash(), full].map(extras::allowed_by), [0, 47]);
    let differences = [ours.hash(), other.hash(), full].map(|it| Conditions::difference(full, it));
    assert_eq!(differences, [Some(Setting::StartingState), Some(Setting::Rules), None]);
    let mut field = Field::lobby();
    field.rule(start("01234567", full));
    let interval = crate::Particulars::of(field.log.entries(), &[], Seats::USUAL).interval;
    assert_eq!((ours.began(&field.log), interval), (true, 300));
}

#[test]
#[should_panic(expected = "known issue")]
fn the_last_member_cannot_put_bots_ahead_of_a_winner_who_has_gone() {
    let mut rulings = vec![remove_finisher(0, 10, "", "")];
    rulings.extend((2..8).rev().map(|of| remove(of, 30 - of as i32)));
    let why =
        |order: &[u8]| rejection(&signed_by("1", &[&rulings[..], &[end(order, "")]].concat()));
    assert_eq!(why(&[0, 100, 1, 2, 3, 4, 5, 6, 7]), None);
    assert!(why(&[100, 0, 1, 2, 3, 4, 5, 6, 7]).is_some(), "known issue");
}
