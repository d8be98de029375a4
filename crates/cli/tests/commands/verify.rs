//! What `verify` says of a valid result, beyond the outcome.

use serde_json::Value;

use crate::replay::simulated;

/// What `verify` prints after its first line, and the statement.
fn verified(faults: &str) -> (Vec<String>, Value) {
    let (bench, result) = (simulated(8, faults), "out/race-0000/seat-0.result.json");
    let said = bench.ok(&format!("verify {result} --roster out/race-0000/roster.json"));
    let statement = serde_json::from_str(bench.lines(result)[0]["statement"].as_str().unwrap());
    (said.lines().skip(1).map(String::from).collect(), statement.unwrap())
}

#[test]
fn a_calm_race_charges_nobody() {
    assert_eq!(verified("").0, ["charged: nobody"]);
}

#[test]
fn a_seat_that_made_the_others_wait_is_named_with_its_charge() {
    for frames in [7, 8] {
        let lie =
            format!("{{ at_s = 1, kind = 'lie', lie = 'burst', frames = {frames}, seats = [6] }}");
        let (said, statement) = verified(&lie);
        let missed = &statement["charged"][6];
        assert_eq!(
            said,
            [format!("charged: refreshes that the others missed, {missed} to seat 6")]
        );
    }
}

#[test]
fn a_void_result_has_the_last_certified_standings_if_there_were_any() {
    let void = |at_s| {
        verified(&format!("{{ at_s = {at_s}, kind = 'lie', lie = 'equivocate', seats = [6] }}"))
    };
    let (said, statement) = void(5);
    let ranking = statement["standings"]["ranking"].as_array().unwrap();
    assert_eq!(ranking.len(), 8);
    let ranking = Vec::from_iter(ranking.iter().map(Value::to_string)).join(" ");
    assert_eq!(said[1], format!("standings: {ranking}, as certified at frame 240"));
    assert_eq!(void(1).0[1], "standings: none were certified");
}
