use super::*;
use crate::PROTOCOL_VERSION;
use crate::fixture::*;

fn verified(field: &Field, forks: Vec<Proof>, race: &str) -> Result<Seats, InvalidLateProof> {
    let file = LateProof::new(&field.log, forks).to_json();
    LateProof::from_json(&file).unwrap().verify(&roster(race))
}

#[test]
fn it_convicts_just_those_who_signed_two_inputs_in_this_race() {
    use InvalidLateProof::*;
    let field = Field::after(&[]);
    let [one, two] = [1, 2].map(|it| field.equivocation(it));
    let honest = Proof::Inputs(field.claim(3, 5, &[(1, 1)]), field.claim(3, 5, &[(1, 2)]));
    assert_eq!(verified(&field, vec![one.clone(), two], "field"), Ok(seats("12")));
    assert_eq!(verified(&field, vec![one.clone(), honest], "field"), Err(UnprovedCheat(seat(3))));
    assert_eq!(verified(&field, vec![one.clone(); 2], "field"), Err(Repeated(seat(1))));
    assert_eq!(verified(&field, vec![], "field"), Err(Empty));
    assert_eq!(verified(&field, vec![one.clone()], "other"), Err(UnprovedRuling(0)));
    assert_eq!(verified(&Field::lobby(), vec![one], "field"), Err(UnprovedCheat(seat(1))));
}

#[test]
fn one_of_a_later_version_is_unreadable_and_not_malformed() {
    let read = |version: u32| {
        let file = format!(r#"{{"protocol":{version},"log":[7],"forks":null}}"#);
        LateProof::from_json(&file).unwrap_err().unreadable().is_some()
    };
    assert_eq!([4, PROTOCOL_VERSION, PROTOCOL_VERSION + 1].map(read), [false, false, true]);
}
