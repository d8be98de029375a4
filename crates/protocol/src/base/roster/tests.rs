use super::*;
use crate::protocol::signing::SigningContext;

/// As an earlier version's file may be.
fn plain() -> Roster {
    let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
    Roster::of_keys("race".into(), &keys).unwrap()
}

fn with_lives(second: u8) -> Roster {
    plain().with_first_lives(&[Bytes([1; 8]), Bytes([second; 8])]).unwrap()
}

#[test]
fn first_lives_are_part_of_the_race_and_the_deadline_is_not() {
    let hash = |roster| SigningContext::new(roster).race().to_owned();
    let keys = Vec::from_iter(plain().seats().iter().filter_map(|seat| plain().key(seat)));
    assert_eq!(
        hash(plain()),
        crate::Hash::of(&postcard::to_extend(&("race", keys), Vec::new()).unwrap())
    );
    assert_eq!(hash(plain()), hash(plain().with_start_by(5)));
    assert_ne!(hash(plain()), hash(with_lives(2)));
    assert_ne!(hash(with_lives(2)), hash(with_lives(3)));
}

#[test]
fn both_come_back_from_json_and_every_seat_needs_a_life() {
    let json = serde_json::to_string(&with_lives(2).with_start_by(5)).unwrap();
    assert!(
        json.ends_with(r#""first_lives":["0101010101010101","0202020202020202"],"start_by":5}"#)
    );
    let read: Roster = serde_json::from_str(&json).unwrap();
    assert_eq!(read.first_life(Seat::new(1).unwrap()), Some(Bytes([2; 8])));
    assert_eq!(read.start_by(), Some(5));
    assert!(serde_json::from_str::<Roster>(&json.replace(r#""0101010101010101","#, "")).is_err());
}

#[test]
fn the_build_and_the_protocol_come_back_from_json_and_are_not_part_of_the_race() {
    let json = serde_json::to_string(&plain().with_build("1.2")).unwrap();
    let named = format!(r#","protocol":{PROTOCOL_VERSION},"build":"1.2""#);
    let read = |json: &str| serde_json::from_str::<Roster>(json).unwrap();
    let (full, bare) = (read(&json), read(&json.replace(&named, "")));
    assert_eq!((full.protocol(), full.build()), (Some(PROTOCOL_VERSION), Some("1.2")));
    assert_eq!((bare.protocol(), bare.build(), bare.check_build("any")), (None, None, Ok(())));
    assert_eq!(SigningContext::new(full).race(), SigningContext::new(bare).race());
}

#[test]
fn a_file_with_no_first_lives_is_read_and_lets_no_life_start() {
    let [bare, named] = [plain(), with_lives(2)].map(|it| serde_json::to_string(&it).unwrap());
    let asked = bare.replace('}', r#","can_run_twice":true}"#);
    let kinds = [named, asked, bare].map(|it| serde_json::from_str::<Roster>(&it).unwrap());
    assert_eq!(kinds.each_ref().map(Roster::starts_once), [true, false, false]);
    let may_start = |it: &Roster| it.may_start(Seat::new(0).unwrap(), Bytes([1; 8]));
    assert_eq!(kinds.each_ref().map(may_start), [true, false, false]);
}
