//! `verify` trusts the roster alone. The forgeries here are signed with the real keys.

use serde_json::{Value, json};
use skidline_lab::plan::Plan;
use skidline_lab::seed::Seed;
use skidline_sync::{InvalidResult, RaceResult, Roster};

use crate::race::{Race, plan, seat};

/// A race that seat 7 left, and its result.
fn genuine() -> (Plan, Value) {
    let plan = plan(3, "{ at_s = 1, kind = 'quit', seats = [7] }");
    let text = Race::run(&plan).record.results[seat(0)].clone().unwrap();
    (plan, serde_json::from_str(&text).unwrap())
}

fn rejection(text: &str, roster: &Roster) -> Option<InvalidResult> {
    RaceResult::from_json(text).unwrap().verify(roster).err()
}

/// The result with `change` made to its statement, which these seats then sign.
fn resigned(
    plan: &Plan,
    result: &Value,
    change: impl Fn(&str) -> String,
    signers: &[usize],
) -> Value {
    let statement = change(result["statement"].as_str().unwrap());
    let sign = |&index: &usize| {
        (index.to_string(), json!(plan.keys[seat(index)].sign(statement.as_bytes())))
    };
    let mut forged = result.clone();
    forged["signatures"] = signers.iter().map(sign).collect();
    forged["statement"] = statement.into();
    forged
}

#[test]
fn removals_that_are_not_proved_are_rejected() {
    let (plan, result) = genuine();
    let rest_removed = |text: &str| text.replace(r#""removed":[7]"#, r#""removed":[7,6,5,4,3,2]"#);
    let claimed = resigned(&plan, &result, rest_removed, &[0, 1]);
    assert_eq!(rejection(&claimed.to_string(), &plan.roster), Some(InvalidResult::OtherStatement));

    let log = result["log"].as_array().unwrap();
    let removal = log.iter().position(|entry| entry.to_string().contains("remove")).unwrap();
    let spoilers: [fn(&mut Vec<Value>, usize); 3] = [
        |log, at| drop(log.remove(at)),
        |log, at| log[at]["signatures"].as_array_mut().unwrap().truncate(4),
        |log, at| {
            log[at] = log[at].to_string().replace(r#""seat":7"#, r#""seat":6"#).parse().unwrap()
        },
    ];
    for spoil in spoilers {
        let mut forged = result.clone();
        spoil(forged["log"].as_array_mut().unwrap(), removal);
        let why = rejection(&forged.to_string(), &plan.roster);
        assert_eq!(why, Some(InvalidResult::UnprovedRuling(removal)));
    }
}

#[test]
fn a_changed_ranking_is_rejected_whoever_signs_it() {
    let (plan, result) = genuine();
    let last_first =
        |text: &str| text.replace(",7]", "]").replace(r#""ranking":["#, r#""ranking":[7,"#);
    let forged = resigned(&plan, &result, last_first, &[0, 1, 2, 3, 4, 5, 6]);
    assert_eq!(rejection(&forged.to_string(), &plan.roster), Some(InvalidResult::OtherStatement));
}

#[test]
fn it_takes_a_quorum_of_different_remaining_seats() {
    let (plan, result) = genuine();
    let signed_by = |signers: &[usize]| resigned(&plan, &result, str::to_owned, signers);
    let why = |signers: &[usize]| rejection(&signed_by(signers).to_string(), &plan.roster);
    assert_eq!(why(&[0, 1, 2, 3, 4]), None);
    assert_eq!(why(&[0, 1, 2, 3]), Some(InvalidResult::TooFewSigners { signed: 4, needed: 5 }));
    assert_eq!(why(&[0, 1, 2, 3, 7]), Some(InvalidResult::Outsider(seat(7))));

    let mut four = signed_by(&[0, 1, 2, 3]);
    let signature = four["signatures"]["3"].clone();
    let once = format!(r#""3":{signature}"#);
    let twice = four.to_string().replace(&once, &format!("{once},{once}"));
    assert_eq!(rejection(&twice, &plan.roster), Some(InvalidResult::RepeatedSigner(seat(3))));
    four["signatures"]["4"] = signature;
    assert_eq!(
        rejection(&four.to_string(), &plan.roster),
        Some(InvalidResult::BadSignature(seat(4)))
    );
}

#[test]
fn another_races_roster_proves_nothing() {
    let (plan, result) = genuine();
    let other_players = Plan::new(plan.scenario.clone(), Seed(2)).roster;
    let lives = skidline_sync::PerSeat::from_fn(|seat| plan.life(seat, 0));
    let rematch =
        Roster::new("rematch", &plan.keys.0.each_ref().map(|key| key.public()), &lives.0).unwrap();
    for roster in [other_players, rematch] {
        assert_eq!(rejection(&result.to_string(), &roster), Some(InvalidResult::UnprovedRuling(0)));
    }
}
