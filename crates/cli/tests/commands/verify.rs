//! What `verify` says of a valid result, beyond the outcome, and of two results.

use serde_json::{Value, json};
use skidline_net::RosterFile;
use skidline_sync::wire::{Ballot, Certificate, JoinRequest, Log, Ruling, SigningContext, Vote};
use skidline_sync::{Bytes, Frame, Hash, Outcome, PerSeat, Roster, Seat, Seats, SecretKey};

use crate::Bench;
use crate::replay::simulated;

/// What `verify` prints between its first line and the payload or the identity, and the statement.
fn verified(faults: &str) -> (Vec<String>, Value) {
    let (bench, result) = (simulated(8, faults), "out/race-0000/seat-0.result.json");
    let said = bench.ok(&format!("verify {result} --roster out/race-0000/roster.json"));
    let statement = serde_json::from_str(bench.lines(result)[0]["statement"].as_str().unwrap());
    let is_tally = |line: &&str| !line.starts_with("payload: ") && !line.starts_with("id: ");
    (said.lines().skip(1).take_while(is_tally).map(String::from).collect(), statement.unwrap())
}

#[test]
fn a_calm_race_charges_nobody() {
    assert_eq!(verified("").0, ["charged: nobody"]);
}

#[test]
fn it_says_how_few_keys_the_result_of_a_shrunken_race_rests_on() {
    let bench = Bench::new();
    let faults = "fault = [{ at_s = 1, kind = 'quit', seats = [1, 2] }]";
    bench.write("race.toml", &format!("seconds = 8\nplayers = 3\n{faults}"));
    bench.ok("sim race.toml --out out");
    let said =
        bench.ok("verify out/race-0000/seat-0.result.json --roster out/race-0000/roster.json");
    assert!(said.contains("rests on: 1 of 3 keys, with 1 still in the race"), "{said}");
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

#[test]
fn a_proof_that_came_after_the_finish_convicts_its_cheater_and_is_no_result() {
    let bench = Bench::new();
    let scenario =
        include_str!("../../../../scenarios/holes/fork-at-the-finish-and-a-long-cut.toml");
    bench.write("race.toml", scenario);
    bench.start("sim race.toml --seed 1 --out out").finish();
    let (proof, roster) = ("out/race-0000/seat-3.proof.json", "--roster out/race-0000/roster.json");
    let said = bench.ok(&format!("verify {proof} {roster} --proof"));
    assert!(said.starts_with("proved: seat 7, key ") && said.lines().count() == 1, "{said}");
    bench.write("framed", &bench.read(proof).replace(r#""run":{"seat":7"#, r#""run":{"seat":6"#));
    for files in [proof, "framed --proof"] {
        let output = bench.start(&format!("verify {files} {roster}")).finish();
        assert_eq!(output.status.code(), Some(1), "{files}");
    }
}

fn key(seat: Seat) -> SecretKey {
    SecretKey::from_seed([seat.into(); 32])
}

/// A result that `signers` voted for and endorsed, and in which `restarted` has a new life.
fn signed_result(roster: &Roster, signers: [usize; 5], restarted: Option<Seat>) -> String {
    let (mut log, mut context) = (Log::new(roster), SigningContext::new(roster.clone()));
    let signers = Seats::from_iter(signers.into_iter().filter_map(Seat::new));
    let mut rule = |context: &mut SigningContext, ruling, voters: Seats| {
        let body = Vote { height: log.height(), round: 0, ballot: Ballot::Precommit(ruling) };
        let sign = |seat| (seat, context.sign(&key(seat), seat, body.clone()).signature);
        log.push(Certificate { signatures: voters.iter().map(sign).collect(), body }, context);
    };
    let (lives, setup) = (PerSeat([Some(Bytes([1; _])); _]), Hash::default());
    rule(&mut context, Ruling::Start { lives, setup, teams: Vec::new() }, Seats::ALL);
    if let Some(seat) = restarted {
        let request = JoinRequest { life: Bytes([2; _]), term: 1, setup };
        let admission = Ruling::Admit(context.sign(&key(seat), seat, request));
        rule(&mut context, admission, signers.without(seat).with(Seat::new(2).unwrap()));
    }
    let ranking = signers.iter().chain(Seats::ALL - signers).collect();
    let outcome = Outcome::Finished { frame: Frame(9), hash: setup, ranking };
    rule(&mut context, Ruling::End(outcome, Default::default()), signers);

    let statement = skidline_sync::wire::statement_text(&log, roster).unwrap();
    let sign = |seat: Seat| (seat.to_string(), json!(key(seat).sign(statement.as_bytes())));
    let signatures = Value::from_iter(signers.iter().map(sign));
    json!({ "statement": statement, "signatures": signatures, "log": log.entries() }).to_string()
}

#[test]
fn two_results_that_conflict_name_the_keys_that_lied_and_not_one_that_restarted() {
    let (bench, keys) = (Bench::new(), PerSeat::from_fn(|seat| key(seat).public()).0);
    let roster = Roster::new("fork", &keys, &[Bytes([1; _]); 8]).unwrap();
    bench.write("a", &signed_result(&roster, [0, 1, 2, 3, 4], None));
    bench.write("b", &signed_result(&roster, [3, 4, 5, 6, 7], None));
    bench.write("restart", &signed_result(&roster, [3, 4, 5, 6, 7], Seat::new(4)));
    bench.write("forged", &bench.read("b").replace("[3,4,5", "[4,3,5"));
    RosterFile { roster, addresses: Vec::new() }.write(&bench.path("roster")).unwrap();

    let named = |files: &str| {
        let output = bench.start(&format!("verify {files} --roster roster")).finish();
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.code() == Some(1) && said.contains("\nconflict: "), "{said}");
        Vec::from_iter((0..8).filter(|&seat| said.contains(&keys[seat].to_string())))
    };
    assert_eq!(named("a b"), [3, 4]);
    assert_eq!(named("a restart"), [2, 3]);
    bench.fails("verify a forged --roster roster", 1, "invalid: forged");
    bench.fails("verify a missing --roster roster", 2, "missing");
}

#[test]
fn the_results_of_two_honest_peers_agree() {
    let results = "out/race-0000/seat-0.result.json out/race-0000/seat-7.result.json";
    let said = simulated(4, "").ok(&format!("verify {results} --roster out/race-0000/roster.json"));
    assert!(said.ends_with("valid: the two agree\n"), "{said}");
}
