//! The simulator itself: that it repeats, charges what it should, and does each fault to a race.

use std::cell::Cell;
use std::path::Path;
use std::time::Duration;

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::record::Record;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{self, Passage, Sim};
use skidline_lab::trace::{Entry, Outcome};
use skidline_sync::{Seat, Seats};

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

/// A short race on a good network, with these further keys.
fn plan(keys: &str) -> Plan {
    let text = format!("seconds = 5\nnetwork = {{ delay_ms = [[10]], jitter_ms = 5 }}\n{keys}");
    Plan::new(Scenario::parse(&text).unwrap(), Seed(1))
}

fn race(keys: &str) -> Record {
    let finished = sim::run(&plan(keys));
    assert_eq!(finished.hung, Seats::NONE);
    finished.record
}

fn times(record: &Record, index: usize, wanted: fn(&Entry) -> bool) -> Vec<u64> {
    let lines = record.traces[seat(index)].iter();
    lines.filter(|line| wanted(&line.entry)).map(|line| line.t).collect()
}

fn starts(record: &Record, index: usize) -> Vec<u64> {
    times(record, index, |entry| matches!(entry, Entry::Start { .. }))
}

fn first_show(record: &Record) -> u64 {
    let shows = |index| times(record, index, |entry| matches!(entry, Entry::Show { .. }));
    (0..8).flat_map(shows).min().unwrap()
}

#[test]
fn the_same_seed_gives_the_same_record_and_another_does_not() {
    let mut plan = plan("fault = [{ at_s = 1, kind = 'kill', seats = [3], for_s = 1 }]");
    plan.scenario.network = Scenario::built_in().network;
    let (first, again) = (sim::run(&plan).record, sim::run(&plan).record);
    assert!(first.traces == again.traces && first.results == again.results);
    assert_eq!(first.faults, again.faults);
    assert!(sim::run(&Plan::new(plan.scenario, Seed(2))).record.traces != first.traces);
}

#[test]
fn every_public_scenario_without_faults_finishes_with_all_promises_held() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> = files.filter(|path| path.is_file()).collect();
    let mut scenarios = Scenario::load_all(&files).unwrap();
    scenarios.retain(|scenario| scenario.faults.is_empty());
    assert!(scenarios.len() >= 6);
    let plan_of = |race: usize| Plan::new(scenarios[race].clone(), Seed(1));
    let mut reported = Vec::new();
    sim::run_many(scenarios.len(), plan_of, None, |race, report| {
        assert!(report.verdict.all_held(), "{}:\n{}", report.scenario, report.verdict);
        assert_eq!(report.outcome(), Outcome::Finished, "{}", report.scenario);
        reported.push(race);
    })
    .unwrap();
    assert_eq!(reported, Vec::from_iter(0..scenarios.len()));
}

#[test]
fn physics_is_charged_to_the_seat_that_does_it() {
    let record = race("seat = [{ seat = 2, step_us = 3000 }]");
    let least_work = |index| {
        let work = record.traces[seat(index)].iter().filter_map(|line| match line.entry {
            Entry::Show { work_us, .. } => Some(work_us),
            _ => None,
        });
        work.min().unwrap()
    };
    assert!(least_work(2) >= 3000 && least_work(1) < 3000);
}

#[test]
fn faults_begin_and_end_when_the_scenario_says() {
    let record = race(
        "fault = [
            { kind = 'absent', seats = [7] },
            { at_start = true, kind = 'delay', seats = [1], ms = 5 },
            { at_s = 2, kind = 'pause', seats = [2], for_s = 0.5 },
            { at_finish = true, kind = 'clock', seats = [3], ms = 1 },
        ]",
    );
    let last_start = (0..8).flat_map(|index| starts(&record, index)).max().unwrap();
    let paused = first_show(&record) + 2_000_000;
    let lines: Vec<_> = record.faults.iter().map(|line| (line.t, line.fault, line.on)).collect();
    let wanted = [(0, 0, true), (last_start + 100_000, 1, true), (paused, 2, true)];
    assert_eq!(lines[..3], wanted);
    assert_eq!(lines[3], (paused + 500_000, 2, false));

    let settles = |index| times(&record, index, |entry| matches!(entry, Entry::Settle { .. }));
    let finish = (0..7).filter_map(|index| settles(index).pop()).min().unwrap();
    assert!((finish..finish + 8000).contains(&lines[4].0));
    assert!(last_start <= 500_000 && record.traces[seat(7)].is_empty());
    let asleep = paused + 8000..paused + 500_000;
    assert!(!times(&record, 2, |_| true).iter().any(|t| asleep.contains(t)));
}

#[test]
fn a_restarted_process_reports_a_result_only_if_its_disk_still_has_one() {
    let ended = race("");
    let end = times(&ended, 0, |entry| matches!(entry, Entry::End(_)))[0];
    let at_s = (end - first_show(&ended)) as f64 / 1e6;
    let cases =
        [("keep", 1.0, true), ("old", 1.0, false), ("old", 6.0, true), ("empty", 6.0, false)];
    for (disk, after_s, reported) in cases {
        // The first kill keeps the race open until the second, however soon the others go home.
        let record = race(&format!(
            "fault = [
                {{ at_s = {}, kind = 'kill', seats = [0], for_s = 20 }},
                {{ at_s = {}, kind = 'kill', seats = [0], for_s = 1, disk = '{disk}' }},
            ]",
            at_s + 0.01,
            at_s + after_s,
        ));
        assert_eq!(starts(&record, 0).len(), 2);
        let Entry::End(last) = record.traces[seat(0)].last().unwrap().entry else { panic!() };
        let found = last.outcome == Outcome::Finished && last.sent_bytes == 0;
        assert_eq!(found, reported, "{disk} after {after_s} s");
    }
}

#[test]
fn a_tap_sees_every_datagram_and_can_drop_them() {
    let (plan, bytes) = (plan(""), Cell::new(0));
    let mut sim = Sim::new(&plan);
    sim.tap(|packet| {
        if packet.from == seat(0) {
            bytes.set(bytes.get() + packet.bytes.len() as u64 + 28);
        }
        let late = packet.racing_for > Some(Duration::from_secs(1));
        if late { Passage::Drop } else { Passage::Pass }
    });
    let record = sim.finish().record;
    let Entry::End(end) = record.traces[seat(0)].last().unwrap().entry else { panic!() };
    assert_eq!(end.outcome, Outcome::NoQuorum);
    assert!((end.sent_bytes..end.sent_bytes * 3 / 2).contains(&bytes.get()));
}

#[test]
fn a_busy_machine_wakes_its_peer_late() {
    let widest_gap = |keys| {
        let reads = times(&race(keys), 0, |entry| matches!(entry, Entry::Input { .. }));
        reads.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    };
    assert!(widest_gap("") < 18_000);
    assert!((22_000..45_000).contains(&widest_gap("machine = { wake_late_ms = 10 }")));
}

#[test]
fn a_race_of_any_size_keeps_the_promises_of_its_own_config() {
    for players in 2..=8 {
        let text = format!(
            "seconds = 8\nplayers = {players}\nnetwork.delay_ms = [[60]]
            config = {{ input_delay = 2, max_rollback = 5, checkpoint_interval = 150 }}"
        );
        let plan = Plan::new(Scenario::parse(&text).unwrap(), Seed(1));
        let report = sim::run_one(0, &plan, None).unwrap();
        assert_eq!(plan.roster.seats().len(), players);
        assert!(report.verdict.all_held(), "{}", report.verdict);
        assert_eq!(report.outcome(), Outcome::Finished);
        // A frame stands only after three trips of 60 ms, less the rollback.
        let figures = [Figure::LagMedianFrames, Figure::SkipPercent].map(|it| report.figures[it]);
        assert!(figures[0] <= 8.5 && figures[1] <= 0.1, "{players}: {figures:?}");
    }
}

#[test]
fn all_senders_share_one_downlink() {
    let stall = |kbit: u32| {
        let text = format!("seconds = 5\nseat = [{{ seat = 0, downlink_kbit = {kbit} }}]");
        let report = sim::run_one(0, &Plan::new(Scenario::parse(&text).unwrap(), Seed(1)), None);
        let figures = report.unwrap().figures;
        figures[Figure::StallPercent] + figures.dropped_percent
    };
    // The narrow one has room for any one sender's datagrams.
    assert!(stall(5000) < 1.0 && stall(80) > 1.0);
}
