//! The answers, on simulated races whose faults are known.

use skidline_sync::Seat;

use super::story::Story;
use super::*;
use crate::plan::Plan;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::seed::Seed;
use crate::sim;

fn race(keys: &str) -> (Scenario, Record) {
    let network = if keys.contains("network") { "" } else { "network = { delay_ms = [[20]] }" };
    let text = format!("seconds = 10\n{network}\n{keys}");
    let scenario = Scenario::parse(&text).unwrap();
    (scenario.clone(), sim::run(&Plan::new(scenario, Seed(1))).record)
}

/// Nobody is near this seat, and verdicts take so long to cross that the others have to wait for it.
fn far_from_all(seat: usize) -> String {
    let region = Vec::from_iter((0..8).map(|it| if it == seat { 2 } else { it / 4 }));
    let delay_ms = [[20, 95, 95], [95, 20, 95], [95, 95, 20]];
    format!("network = {{ region = {region:?}, delay_ms = {delay_ms:?} }}\n")
}

/// Checks the answer for the longest freeze of each of the `cases`' seats.
fn answers(keys: &str, cases: &[(usize, &[&str])]) {
    let (scenario, record) = race(keys);
    let story = Story::new(&record, Some(&scenario));
    let incidents = freeze::incidents(&story);
    for &(seat, phrases) in cases {
        let own = incidents.iter().filter(|it| it.seats().contains(Seat::new(seat).unwrap()));
        let why =
            &own.max_by(|a, b| a.worst().length().total_cmp(&b.worst().length())).unwrap().why;
        assert!(phrases.iter().all(|phrase| why.contains(phrase)), "seat {seat}: {why}");
    }
}

#[test]
fn a_kill_is_told_from_both_sides() {
    let killed = "Seat 3 was killed at 3.0 s, for 2.0 s.";
    let others = ["Waited for the input of seat 3.", killed, "suspended seat 3 from frame"];
    let own = ["Its own process was not running.", killed, "loaded the snapshot"];
    let fault = "fault = [{ at_s = 3, kind = 'kill', seats = [3], for_s = 2 }]";
    answers(&(far_from_all(3) + fault), &[(0, &others), (3, &own)]);
}

#[test]
fn a_seat_that_is_cut_off_waits_to_hear_of_its_own_input() {
    let own = [
        "its own input had arrived, which points to its own connection.",
        "Seat 5 was cut off from the rest",
    ];
    let cases: [(_, &[_]); 2] = [(5, &own), (1, &["input of seat 5.", own[1]])];
    let fault = "fault = [{ at_s = 3, kind = 'cut', seats = [5], for_s = 2 }]";
    answers(&(far_from_all(5) + fault), &cases);
    answers(fault, &[(5, &["points to its own connection", own[1], "were dropped"])]);
}

#[test]
fn bad_wifi_is_put_down_to_the_network_and_not_to_a_fault_elsewhere() {
    let keys = "seat = [{ seat = 2, spike_every_s = 3, spike_ms = 150 }]\n\
        fault = [{ at_s = 0, kind = 'lie', lie = 'bad_snapshot', seats = [2] }]";
    let others = ["input of seat 2. That was signed in time, and lost or delayed"];
    answers(&(far_from_all(2) + keys), &[(0, &others), (2, &["points to its own connection"])]);
    answers(keys, &[(2, &["points to its own connection"])]);
}

#[test]
fn the_timeline_puts_dropped_inputs_and_waits_in_the_lane_of_the_bad_connection() {
    let (_, record) = race("seat = [{ seat = 2, spike_every_s = 3, spike_ms = 150 }]");
    let page = race::section(None, None, &record).unwrap().into_string();
    for (seat, lane) in page.split(r#"<g class="lane""#).skip(1).enumerate() {
        let lane = &lane[..lane.find("</g>").unwrap()];
        for class in ["dropped", "awaited"] {
            assert_eq!(lane.contains(&format!(r#"class="{class}""#)), seat == 2, "{class}, {seat}");
        }
    }
    assert!(page.contains("the connection of seat 2 was late, so"));
}

#[test]
fn the_page_says_whose_line_was_poor_and_what_delay_it_took() {
    let (_, record) = race("seat = [{ seat = 2, spike_every_s = 0.7, spike_ms = 150 }]");
    let page = race::section(None, None, &record).unwrap().into_string();
    assert_eq!(page.matches("<td>good</td><td>fixed</td>").count(), 7);
    assert_eq!(page.matches("</td><td>up to 1").count(), 1);
}

#[test]
fn a_void_race_names_the_cheat() {
    let keys = "fault = [{ at_s = 3, kind = 'lie', lie = 'equivocate', seats = [6] }]";
    answers(keys, &[(0, &["Seat 6 cheated (two inputs for one frame)", "the race was void"])]);
}

#[test]
fn a_calm_race_has_nothing_to_explain() {
    let page = race::section(None, None, &race("").1).unwrap().into_string();
    assert!(page.contains("Nobody did") && !page.contains("broken"));
}

#[test]
fn thousands_of_races_and_scenarios_make_a_small_page_with_no_foreign_markup() {
    let mut report = Report::of(&race("").1).unwrap();
    let mut summary = Summary::default();
    for race in 0..20_000 {
        report.scenario = format!("<script>{}{}", race % 500, "x".repeat(1000));
        report.figures.worst.values_mut().for_each(|value| *value += 0.01);
        summary.add(race, &report);
    }
    let page = document("<script>", run::overview(&summary, &run::worst_races(&summary)));
    assert!(page.contains("in all 20000 races") && page.contains("488 more scenarios"));
    assert!(page.len() < 200_000 && !page.contains("<script"), "{} bytes", page.len());
}
