//! What a liar can and can't put in a record.

use super::*;
use crate::RaceResult;
use crate::fixture::*;

fn account(by: usize) -> Account {
    let (race, silent_ms) = ("field".into(), vec![Some(30_000); 8]);
    Account {
        race,
        seat: seat(by),
        left: false,
        frame: Frame(130),
        in_touch: seats("12"),
        silent_ms,
        dropped_out: false,
    }
}

fn stood(frame: i32, ranking: [usize; 8]) -> Checkpoint {
    Checkpoint { standings: ranking.map(|it| Some(seat(it))), ..checkpoint(frame, 1) }
}

fn signed(
    field: &Field,
    certificate: Option<CheckpointCertificate>,
    proof: Option<Proof>,
) -> Abandonment {
    Abandonment::sign(account(0), &key(seat(0)), &field.log, certificate, proof, Vec::new())
}

fn verified(record: &Abandonment) -> Result<Abandoned, InvalidAbandonment> {
    Abandonment::from_json(&record.to_json()).unwrap().verify(&roster("field"))
}

const ORDER: [usize; 8] = [3, 0, 1, 2, 4, 5, 6, 7];

#[test]
fn it_proves_the_start_the_removals_the_standings_and_a_cheater() {
    let field = Field::after(&[remove(7, 9)]);
    let certificate = field.certificate("01345", stood(120, ORDER));
    let proved = verified(&signed(&field, Some(certificate), Some(field.equivocation(2)))).unwrap();
    let standings =
        Standings { frame: Frame(120), hash: Bytes([1; _]), ranking: ORDER.map(seat).into() };
    let expected = Abandoned {
        starters: Seats::ALL,
        admitted: Seats::ALL,
        rulings: 2,
        removed: vec![seat(7)],
        standings: Some(standings),
        certifiers: seats("01345"),
        ruled: None,
        cheater: Some(seat(2)),
        racers: Seats::NONE,
        account: account(0),
    };
    assert_eq!(proved, expected);
}

#[test]
fn a_seat_that_came_late_does_not_pass_for_one_that_never_came() {
    let mut field = Field::lobby();
    field.rule(start("012345", Hash::default()));
    field.rule(field.admission(7, life(seat(7)), Hash::default()));
    let proved = verified(&signed(&field, None, None)).unwrap();
    assert_eq!((proved.starters, proved.admitted), (seats("012345"), seats("0123457")));
}

#[test]
fn its_signer_cannot_make_up_evidence() {
    let field = Field::after(&[]);
    let why = |certificate, proof| verified(&signed(&field, certificate, proof)).unwrap_err();
    let mut reordered = field.certificate("01234", stood(120, ORDER));
    reordered.body.standings.swap(0, 1);
    let elsewhere = Field::of(roster("other")).certificate("01234", stood(120, ORDER));
    for certificate in [field.certificate("0123", stood(120, ORDER)), reordered, elsewhere] {
        assert_eq!(why(Some(certificate), None), InvalidAbandonment::UnprovedCheckpoint);
    }
    let twice = field.certificate("01234", stood(120, [0; 8]));
    assert_eq!(why(Some(twice), None), InvalidAbandonment::BadRanking);
    let honest = Proof::Inputs(field.claim(1, 5, &[(1, 1)]), field.claim(1, 5, &[(1, 2)]));
    assert_eq!(why(None, Some(honest)), InvalidAbandonment::UnprovedCheat(seat(1)));

    let mut forged = Field::after(&[]);
    forged.log.push(forged.entry("0123", remove(7, 9)), &mut forged.context);
    assert_eq!(verified(&signed(&forged, None, None)), Err(InvalidAbandonment::UnprovedRuling(1)));
}

#[test]
fn it_cannot_speak_for_another_seat_or_race_or_say_more_than_its_evidence() {
    let field = Field::after(&[]);
    let says = |account| {
        verified(&Abandonment::sign(account, &key(seat(0)), &field.log, None, None, Vec::new()))
    };
    assert_eq!(says(account(1)), Err(InvalidAbandonment::BadSignature(seat(1))));
    assert_eq!(
        says(Account { race: "other".into(), ..account(0) }),
        Err(InvalidAbandonment::BadAccount)
    );
    assert_eq!(
        says(Account { silent_ms: Vec::new(), ..account(0) }),
        Err(InvalidAbandonment::BadAccount)
    );

    let mut record = signed(&field, None, None);
    record.abandonment = record.abandonment.replace(r#""removed":[]"#, r#""removed":[3]"#);
    record.signature = key(seat(0)).sign(record.abandonment.as_bytes());
    assert_eq!(verified(&record), Err(InvalidAbandonment::OtherText));
}

#[test]
fn whoever_passes_it_on_cannot_take_evidence_out() {
    let field = Field::after(&[]);
    let record = signed(&field, Some(field.certificate("01234", stood(120, ORDER))), None);
    let stripped = Abandonment { certificate: None, ..record };
    assert_eq!(verified(&stripped), Err(InvalidAbandonment::OtherText));
}

#[test]
fn a_stale_record_verifies_but_any_newer_one_outranks_it() {
    let progress = |field: &Field, frame: Option<i32>| {
        let certificate = frame.map(|it| field.certificate("01234", stood(it, ORDER)));
        verified(&signed(field, certificate, None)).unwrap().progress()
    };
    let (racing, longer) = (Field::after(&[]), Field::after(&[idle()]));
    let rising = [
        progress(&Field::lobby(), None),
        progress(&racing, None),
        progress(&Field::after(&[void(1)]), None),
        progress(&longer, Some(120)),
        progress(&racing, Some(240)),
        progress(&Field::after(&[void(1)]), Some(240)),
    ];
    assert!(rising.is_sorted_by(|a, b| a < b));
}

#[test]
fn neither_a_record_nor_a_result_passes_for_the_other() {
    let field = Field::after(&[void(1)]);
    let record = signed(&field, None, Some(field.equivocation(1)));
    assert!(RaceResult::from_json(&record.to_json()).is_err());
    let Abandonment { abandonment: statement, log, proof, .. } = record;
    let signatures = Seats::ALL.iter().map(|it| (it, key(it).sign(statement.as_bytes()))).collect();
    let dressed = RaceResult { statement, signatures, log, proof, old: None };
    assert!(dressed.verify(&roster("field")).is_err());
    assert!(Abandonment::from_json(&dressed.to_json()).is_err());
}

#[test]
fn a_racer_is_proved_only_by_its_own_signature_since_the_start() {
    let racers = |field: &Field, claims| {
        let record = Abandonment::sign(account(0), &key(seat(0)), &field.log, None, None, claims);
        verified(&record).map(|it| it.racers)
    };
    let field = Field::after(&[]);
    let [Proof::Inputs(one, again), Proof::Inputs(two, _)] =
        [1, 2].map(|it| field.equivocation(it));
    assert_eq!(racers(&field, vec![one.clone(), two.clone()]), Ok(seats("12")));

    let unproved = Err(InvalidAbandonment::UnprovedRacer(seat(1)));
    let mut forged = two;
    forged.run.seat = seat(1);
    assert_eq!(racers(&field, vec![forged]), unproved);
    assert_eq!(racers(&field, vec![one.clone(), again]), unproved);
    assert_eq!(racers(&Field::lobby(), vec![one]), unproved);
}

#[test]
fn it_has_standings_only_if_a_quorum_called_them_fair() {
    let (field, body) = (Field::after(&[]), stood(120, ORDER));
    let has_standings = |fair: &str| {
        let vote = |by: Seat| {
            let fair = seats(fair).contains(by);
            field.sign(by.index(), CheckpointVote { checkpoint: body, height: 1, fair })
        };
        let certificate = CheckpointCertificate::of(body, Seats::ALL.iter().map(vote));
        let proved = verified(&signed(&field, Some(certificate.clone()), None)).unwrap();
        assert_eq!(proved.certifiers, Seats::ALL);
        let mut forged = certificate;
        forged.signatures[7].1.1 = true;
        assert!(verified(&signed(&field, Some(forged), None)).is_err());
        proved.standings.is_some()
    };
    assert_eq!(["", "0123", "01234"].map(has_standings), [false, false, true]);
}

#[test]
fn whoever_passes_it_on_cannot_swap_an_input_for_another_of_the_same_seat() {
    let field = Field::after(&[]);
    let [late, early] = [730, 130].map(|last| vec![field.claim(1, last, &[(1, 1)])]);
    let record = Abandonment::sign(account(0), &key(seat(0)), &field.log, None, None, late);
    assert!(verified(&record).is_ok());
    let swapped = Abandonment { claims: early, ..record };
    assert_eq!(verified(&swapped), Err(InvalidAbandonment::OtherText));
}
