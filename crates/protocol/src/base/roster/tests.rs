use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::*;
use crate::protocol::signing::SigningContext;

/// As an earlier version's file may be.
fn plain() -> Roster {
    let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
    Roster::of_keys("race".into(), &keys, false).unwrap()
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

/// A signature of "word" for the `key` of this `secret`, with a nonce that is written as `r`.
fn signed_as(secret: Scalar, key: PublicKey, (nonce, r): (Scalar, [u8; 32])) -> Signature {
    let hash = Sha512::new().chain_update(r).chain_update(key.0).chain_update(b"word");
    let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.finalize().into()) * secret;
    with_s(Bytes(std::array::from_fn(|at| r[at % 32])), s.to_bytes())
}

fn with_s(mut signature: Signature, s: [u8; 32]) -> Signature {
    signature.0[32..].copy_from_slice(&s);
    signature
}

fn s_of(signature: Signature) -> Scalar {
    Scalar::from_bytes_mod_order(*signature.0.last_chunk().unwrap())
}

/// Verifiers differ on points with a part of small order, and on numbers that are not written in the usual way.
#[test]
fn a_batch_takes_just_the_signatures_that_a_single_check_does() {
    let (honest, secret) = (SecretKey::from_seed([1; 32]), Scalar::from(77u8));
    let mut taken = [0, 0];
    for in_key in EIGHT_TORSION {
        let key = Bytes((EdwardsPoint::mul_base(&secret) + in_key).compress().0);
        let roster = Roster::of_keys("race".into(), &[honest.public(), key], false).unwrap();
        let written = |nonce| {
            EIGHT_TORSION.map(|it| (nonce, (EdwardsPoint::mul_base(&nonce) + it).compress().0))
        };
        // The neutral point with a sign that it hasn't, the same with y = p + 1, and no point at all.
        let odd = [[1, 0, 0x80], [0xee, 0xff, 0x7f], [2, 0, 0]].map(|[low, middle, high]| {
            let mut r = [middle; 32];
            (r[0], r[31]) = (low, high);
            (Scalar::ZERO, r)
        });
        for nonce in [Scalar::ZERO, Scalar::from(5u8)].into_iter().flat_map(written).chain(odd) {
            let sound = signed_as(secret, key, nonce);
            let (s, below_order, mut carry) = (s_of(sound), -Scalar::ONE, 256);
            let unreduced = std::array::from_fn(|at| {
                carry = (carry >> 8) + u16::from(s[at]) + u16::from(below_order[at]);
                carry as u8
            });
            for s in [s.to_bytes(), unreduced, (s + Scalar::ONE).to_bytes()] {
                let both = roster.seats().iter().zip([honest.sign(b"word"), with_s(sound, s)]);
                let alone = roster.signed(Seat::new(1).unwrap(), b"word", &with_s(sound, s));
                assert_eq!(roster.signed_all(both.map(|it| (it.0, b"word".into(), it.1))), alone);
                taken[usize::from(alone)] += 1;
            }
        }
    }
    assert_eq!(taken, [8 * (2 * 19 + 1), 8 * 18]);
}

#[test]
fn two_forgeries_that_would_cancel_in_a_plain_sum_fail_a_batch() {
    let forge = |(seat, (seed, error)): (Seat, (u8, Scalar))| {
        let signature = SecretKey::from_seed([seed; 32]).sign(b"word");
        (seat, b"word".into(), with_s(signature, (s_of(signature) + error).to_bytes()))
    };
    let passes = |error: Scalar| {
        plain().signed_all(plain().seats().iter().zip([(1, error), (2, -error)]).map(forge))
    };
    assert_eq!([Scalar::ZERO, Scalar::ONE].map(passes), [true, false]);
}
