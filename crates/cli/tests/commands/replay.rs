//! `replay`, on simulated races: what it confirms, and each change that it must catch.

use serde_json::Value;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_sync::wire::{Claim, Log, SigningContext};
use skidline_sync::{Frame, Seat};

use crate::Bench;

const FIRST: &str = "out/race-0000/seat-0.replay";
const ALONE: &str = "replay out/race-0000/seat-0.replay";

pub fn simulated(seconds: u32, faults: &str) -> Bench {
    let bench = Bench::new();
    let network = "network = { delay_ms = [[20]], jitter_ms = 10, loss = 0.02 }";
    bench.write("race.toml", &format!("seconds = {seconds}\n{network}\nfault = [{faults}]"));
    bench.ok("sim race.toml --out out");
    bench
}

fn claim(line: &Value) -> Option<Claim> {
    serde_json::from_value(line["claim"].clone()).ok()
}

/// Rewrites the replay of seat 0, given the index of its first claim by seat 3 after frame 100.
fn tamper<T>(bench: &Bench, change: impl FnOnce(&mut Vec<Value>, usize) -> T) -> T {
    let mut lines = bench.lines(FIRST);
    let wanted = |claim: Claim| claim.seat().index() == 3 && claim.first() > Frame(100);
    let at = lines.iter().position(|line| claim(line).is_some_and(wanted)).unwrap();
    let changed = change(&mut lines, at);
    bench.write(FIRST, &lines.iter().map(|line| format!("{line}\n")).collect::<String>());
    changed
}

/// Flips the newest span of a claim, and gives its first frame.
fn flip(line: &mut Value) -> Frame {
    let mut claim = claim(line).unwrap();
    claim.run.body.spans[0].value ^= 1;
    line["claim"] = serde_json::to_value(&claim).unwrap();
    claim.run.body.last - (i32::from(claim.run.body.spans[0].frames) - 1)
}

#[test]
fn any_one_file_confirms_a_race_that_is_longer_than_the_backlog() {
    let bench = simulated(20, "");
    let verified =
        bench.ok("verify out/race-0000/seat-0.result.json --roster out/race-0000/roster.json");
    let said = bench.ok("replay out");
    let result = said.lines().next().unwrap().strip_prefix("confirmed: ").unwrap();
    assert!(verified.contains(result), "{said}");
    (0..8)
        .for_each(|n| assert_eq!(bench.ok(&format!("replay out/race-0000/seat-{n}.replay")), said));
}

#[test]
fn a_flipped_input_is_rejected_with_its_frame_and_seat() {
    let bench = simulated(6, "");
    let frame = tamper(&bench, |lines, at| flip(&mut lines[at]));
    bench.fails(
        "replay out",
        1,
        &format!("seat-0.replay: frame {frame}, seat 3: the seat did not"),
    );
    bench.fails(ALONE, 1, "seat 3: the seat did not sign");
}

#[test]
fn a_stretched_chain_is_rejected() {
    let bench = simulated(6, "");
    let seat = tamper(&bench, |lines, _| {
        let line = lines.iter_mut().find(|line| line["claim"]["same"].is_array()).unwrap();
        line["claim"]["same"][0] = (line["claim"]["same"][0].as_u64().unwrap() + 1).into();
        claim(line).unwrap().seat()
    });
    bench.fails(ALONE, 1, &format!("seat {seat}: the seat did not sign"));
}

#[test]
fn dropped_claims_are_missed_unless_another_file_has_them() {
    let bench = simulated(6, "");
    let frame = tamper(&bench, |lines, at| {
        let own = |line: &Value| claim(line).filter(|claim| claim.seat().index() == 3);
        let before = lines[..at].iter().rev().find_map(own).unwrap();
        let hole = before.last() + 1;
        lines.retain(|line| {
            own(line).is_none_or(|claim| !(claim.first()..=claim.last()).contains(&hole))
        });
        hole
    });
    bench.fails(ALONE, 1, &format!("frame {frame}, seat 3: its inputs are missing"));
    bench.ok("replay out");
}

#[test]
fn nothing_can_be_spliced_in_from_another_race() {
    let bench = simulated(6, "");
    bench.ok("sim race.toml --out other --seed 2");
    bench.fails(
        "replay out other/race-0000/seat-1.replay",
        1,
        "seat-1.replay: it is of another race",
    );
    bench.fails("replay out --result other/race-0000/seat-1.result.json", 1, "result is invalid");
    let foreign = bench.lines("other/race-0000/seat-0.replay");
    let foreign = foreign.into_iter().rfind(|line| line["claim"]["run"]["seat"] == 3).unwrap();
    tamper(&bench, |lines, at| lines[at] = foreign);
    bench.fails(ALONE, 1, "seat 3: the seat did not sign");
}

#[test]
fn the_rules_are_bound_by_the_start() {
    let bench = simulated(6, "");
    bench.write(FIRST, &bench.read(FIRST).replace(r#"seconds\":6"#, r#"seconds\":7"#));
    bench.fails(ALONE, 1, "its rules were changed");
}

#[test]
fn a_seat_cannot_rewrite_its_own_inputs_with_its_own_key() {
    let bench = simulated(6, "");
    let plan = Plan::draw(&[Scenario::parse(&bench.read("race.toml")).unwrap()], Seed(1), 0);
    let start = bench.lines("out/race-0000/seat-0.result.json")[0]["log"][0].clone();
    let mut context = SigningContext::new(plan.roster.clone());
    Log::new(&plan.roster).push(serde_json::from_value(start).unwrap(), &mut context);
    let seat = Seat::new(3).unwrap();
    tamper(&bench, |lines, _| {
        for line in lines.iter_mut().filter(|line| line["claim"]["run"]["seat"] == 3) {
            let mut claim = claim(line).unwrap();
            claim.run.body.spans.iter_mut().for_each(|span| span.value ^= 1);
            claim.run = context.sign(&plan.keys[seat], seat, claim.run.body);
            line["claim"] = serde_json::to_value(claim).unwrap();
        }
    });
    bench.fails(ALONE, 1, "the inputs are all signed, but lead to another");
    // A stream begins with the countdown.
    // The other files have the input that counted, so it is named, and the result stands.
    assert!(bench.ok("replay out").contains("confirmed: "));
    bench.fails("replay out", 0, "frame -90, seat 3: the seat signed two different inputs");
}

#[test]
fn only_the_last_line_of_a_process_may_be_torn() {
    let bench = simulated(6, "");
    let (whole, torn) = (bench.read(FIRST), r#"{"claim":{"run"#);
    bench.write(FIRST, &format!("{whole}{torn}{whole}{torn}"));
    bench.ok(ALONE);
    bench.write(FIRST, &format!("{whole}{torn}\n{}", whole.lines().last().unwrap()));
    bench.fails(ALONE, 2, "cut short");
    bench.write(FIRST, "nonsense\n");
    bench.fails(ALONE, 2, "not a replay: line 1");
}

#[test]
fn a_wrong_file_is_blamed_and_not_the_roster_that_is_missing_beside_it() {
    let bench = simulated(3, "");
    bench.fails("replay race.toml", 2, "race.toml: not a replay");
    bench.fails("replay nowhere.replay", 2, "nowhere.replay");
    bench.write("copy.replay", &bench.read(FIRST));
    bench.fails("replay copy.replay", 2, "roster.json");
    bench.fails("replay copy.replay --roster out/race-0000/roster.json", 2, "holds no result");
}

#[test]
fn the_gap_of_a_peer_that_was_away_is_filled_by_any_other() {
    let bench = simulated(12, "{ at_s = 3, kind = 'kill', seats = [0], for_s = 4 }");
    bench.fails(ALONE, 1, "its inputs are missing");
    assert!(!bench.ok(&format!("{ALONE} out/race-0000/seat-5.replay")).contains("removed"));
}

#[test]
fn removed_seats_rank_as_the_result_has_them() {
    let faults = "{ at_s = 1, kind = 'quit', seats = [2] }, { at_s = 2, kind = 'kill', seats = [5] }, \
        { kind = 'absent', seats = [7] }";
    let said = simulated(15, faults).ok("replay out");
    assert!(said.contains("; removed ") && said.contains(" 2"), "{said}");
}

#[test]
fn a_void_race_is_confirmed_up_to_the_equivocation() {
    let bench = simulated(8, "{ at_s = 4, kind = 'lie', lie = 'equivocate', seats = [6] }");
    let said = bench.ok("replay out");
    let frames: i32 = said.split_whitespace().rev().nth(5).unwrap().parse().unwrap();
    assert!(said.contains("void; seat 6 equivocated") && (230..300).contains(&frames), "{said}");
    tamper(&bench, |lines, at| flip(&mut lines[at]));
    bench.fails("replay out", 1, "seat 3: the seat did not sign");
}

#[test]
fn a_race_of_twelve_is_checked_verified_and_replayed() {
    let bench = Bench::new();
    bench.write("race.toml", "seconds = 6\nfault = [{ at_s = 2, kind = 'kill', seats = [11] }]");
    bench.ok("sim race.toml --set players=12 --out out");
    assert!(bench.ok("check out").contains("every promise held"));
    bench.ok("report out");
    let said =
        bench.ok("verify out/race-0000/seat-9.result.json --roster out/race-0000/roster.json");
    assert!(said.contains("removed 11") && said.contains("of 12 keys"), "{said}");
    assert!(bench.ok("replay out/race-0000").contains("confirmed: finished"));
    let settled = bench.events("out/race-0000/seat-9.jsonl", "settle");
    assert!(settled.iter().all(|it| it["inputs"].as_array().unwrap().len() == 12));
}
