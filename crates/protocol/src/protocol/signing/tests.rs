//! Rosters, signatures and certificates.

use crate::RosterError;
use crate::fixture::*;

const GIVE_UP: Vote = Vote { height: 1, round: 7, ballot: Ballot::GiveUp };

#[test]
fn a_roster_takes_two_to_twelve_different_usable_keys() {
    let keys: Vec<_> = (0..13).map(|seed| SecretKey::from_seed([seed; 32]).public()).collect();
    let problem = |keys: &[_]| Roster::new("race", keys, &vec![Life::default(); keys.len()]).err();
    assert_eq!([problem(&keys[..2]), problem(&keys[..12])], [None, None]);
    assert_eq!(problem(&keys[..1]), Some(RosterError::Size(1)));
    assert_eq!(problem(&keys), Some(RosterError::Size(13)));
    assert_eq!(problem(&[keys[0], keys[1], keys[0]]), Some(RosterError::RepeatedKey(2)));
    let (mut identity, mut off_curve) = (Hash::default(), Hash::default());
    (identity.0[0], off_curve.0[0]) = (1, 2);
    for bad in [identity, off_curve] {
        assert_eq!(problem(&[keys[0], bad]), Some(RosterError::BadKey(1)));
    }
}

#[test]
fn a_roster_knows_only_its_own_seats() {
    let roster = roster_of("pair", 2);
    let roster: Roster = serde_json::from_str(&serde_json::to_string(&roster).unwrap()).unwrap();
    assert_eq!((roster.race(), roster.seats()), ("pair", seats("01")));
    assert_eq!(roster.seat_of(&key(seat(1)).public()), Some(seat(1)));
    assert_eq!(roster.seat_of(&key(seat(2)).public()), None);
    let signature = |by| key(seat(by)).sign(b"word");
    assert!(roster.signed(seat(1), b"word", &signature(1)));
    assert!(!roster.signed(seat(1), b"ward", &signature(1)));
    assert!(!roster.signed(seat(0), b"word", &signature(1)));
    assert!(!roster.signed(seat(2), b"word", &signature(2)));
}

#[test]
fn a_secret_key_is_stored_by_its_seed_and_prints_only_its_public_half() {
    let key = SecretKey::from_seed([0xab; 32]);
    assert_eq!(key.expose_seed(), [0xab; 32]);
    assert_eq!(format!("{key:?}"), format!("SecretKey(of {:?})", key.public()));
}

#[test]
fn a_signature_is_bound_to_its_seat_body_race_and_start() {
    let field = Field::after(&[]);
    let signed = field.sign(1, GIVE_UP);
    assert!(field.context.check(&signed));
    assert!(!field.context.check(&forged(signed.clone())));
    assert!(!field.context.check(&Signed { seat: seat(2), ..signed.clone() }));
    assert!(!field.context.check(&Signed { body: Vote { round: 8, ..GIVE_UP }, ..signed.clone() }));

    let mut rerun = Field::lobby();
    assert!(!SigningContext::new(roster("other")).check(&rerun.sign(1, GIVE_UP)));
    rerun.rule(start("0123456", Hash::default()));
    assert!(!rerun.context.check(&signed));
}

#[test]
fn only_join_requests_are_good_both_before_and_after_it() {
    let (before, after) = (Field::lobby(), Field::after(&[]));
    let setup = Hash::default();
    let request = JoinRequest { life: life(seat(1)), term: 0, setup };
    assert!(before.context.check(&after.sign(1, request)));
    let vote = |height| after.sign(1, Vote { height, round: 0, ballot: Ballot::GiveUp });
    assert_eq!([0, 1, 2].map(|height| before.context.check(&vote(height))), [false; 3]);
}

#[test]
fn a_certificate_needs_enough_voters_each_once_and_nobody_else() {
    let field = Field::after(&[]);
    let holds = |certificate: &_| field.context.check_quorum(certificate, seats("0123"), 3);
    let by = |signers| field.certify(seats(signers), GIVE_UP);
    assert_eq!(["012", "0123", "01", "0124"].map(|it| holds(&by(it))), [true, true, false, false]);

    let mut repeated = by("012");
    repeated.signatures.push(repeated.signatures[0]);
    assert!(!holds(&repeated));
    let mut one_bad = by("0123");
    one_bad.signatures[3].1 = one_bad.signatures[2].1;
    assert!(!holds(&one_bad));
}

#[test]
fn shared_checks_remember_only_what_was_good_in_that_race() {
    let checked = CheckedSignatures::default();
    let sharing = |roster, checked| {
        let mut context = SigningContext::new(roster);
        context.share_checks(checked);
        context
    };
    let context = sharing(roster("field"), checked.clone());
    let signed = context.sign(&key(seat(1)), seat(1), GIVE_UP);
    for _ in 0..2 {
        assert!(context.check(&signed));
        assert!(!context.check(&forged(signed.clone())));
        assert!(!context.check(&Signed { seat: seat(2), ..signed.clone() }));
    }
    assert!(!sharing(roster("other"), checked).check(&signed));
    assert_eq!(context.operations(), 7);
}

#[test]
fn a_shared_secret_is_the_same_at_both_ends_and_nobody_elses() {
    let shared = |own, other| key(seat(own)).shared_with(&key(seat(other)).public());
    assert_eq!(shared(1, 2), shared(2, 1));
    assert_ne!(shared(1, 2), shared(3, 2));
}

#[test]
fn a_run_of_one_start_is_no_run_of_another() {
    let (claim, mut again) = (Field::after(&[]).claim(1, 10, &[(1, 8)]), Field::lobby());
    again.rule(start("0123456", Hash::default()));
    assert!(claim.verify(&Field::after(&[]).context) && !claim.verify(&again.context));
}

#[test]
fn a_presence_does_not_pass_for_a_complaint_that_begins_with_the_same_bytes() {
    let (field, presence) = (
        Field::after(&[]),
        Presence { term: 0, count: 2, due: Frame(1), decided: None, holds: None, height: 0 },
    );
    let body = Complaint { turn: 0, checkpoint: Frame(1), seat: seat(2) };
    let Signed { seat, signature, .. } = field.sign(1, presence);
    assert!(encode(&presence).starts_with(&encode(&body)));
    assert!(!field.context.check(&Signed { seat, body, signature }));
}

#[test]
fn a_vote_counts_only_after_the_rulings_that_its_signer_knew() {
    let [one, other] = ["6", "7"].map(|out| Field::after(&[strike(out, 9), idle()]));
    let vote = one.sign(1, one.vote(Ballot::GiveUp));
    assert!(one.context.check(&vote) && !other.context.check(&vote));
}
