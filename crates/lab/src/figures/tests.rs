use super::*;
use crate::fixture::{Fixture, LAST, seat, time};
use crate::report::{Report, Summary};

#[track_caller]
fn near(value: f64, expected: f64) {
    assert!((value - expected).abs() < 0.002, "{value} is not {expected}");
}

fn three_shows_missed() -> Fixture {
    Fixture::calm().without(2, |entry| matches!(entry, Entry::Show { frame: Frame(100..=102), .. }))
}

#[test]
fn a_perfect_race() {
    let figures = Fixture::calm().figures();
    let seconds = f64::from(LAST) / 60.0;
    near(figures[Figure::StallPercent], 0.0);
    near(figures[Figure::FreezeMs], 16.667);
    near(figures[Figure::Pace], 60.0);
    near(figures[Figure::LagMedianFrames], 6.0);
    near(figures[Figure::UploadKbit], 16_000.0 / seconds);
    near(figures[Figure::ResultWaitMs], 300.0);
    near(figures[Figure::CpuPercent], 41.1 / (seconds + 1.3));
    assert_eq!(figures.stall_caveat(), None);
}

#[test]
fn the_worst_steady_seat_sets_the_figure() {
    let figures = three_shows_missed().figures();
    near(figures[Figure::StallPercent], 300.0 / f64::from(LAST));
    near(figures[Figure::SkipPercent], 300.0 / f64::from(LAST));
    near(figures[Figure::FreezeMs], 66.667);
}

#[test]
fn a_bought_stall_figure_does_not_stand() {
    let caveat = |retime: fn(&mut crate::trace::Line)| {
        let mut race = Fixture::calm();
        race.record.traces[seat(2)].iter_mut().for_each(retime);
        race.figures().stall_caveat()
    };
    let later = caveat(|line| line.t += u64::from(matches!(line.entry, Entry::Show { .. })) * 9000);
    assert_eq!(later, Some("median lag is over 6.5"));
    assert_eq!(caveat(|line| line.t += line.t / 100), Some("pace is too low"));
    assert_eq!(caveat(|line| line.t -= line.t / 100), Some("pace is over 60.3"));
}

#[test]
fn rejoins_and_dropped_inputs() {
    let fault = "kind='kill', seats=[3], at_s=5.0, for_s=9.5";
    let figures = Fixture::new(fault, &[(3, 306, Some(930)), (5, 1000, Some(1100))]).figures();
    near(figures[Figure::RejoinMs], (time(930) - time(870)) as f64 / 1e3);
    near(figures.dropped_percent, 100.0 * 100.0 / (7.0 * f64::from(LAST + 1)));
    assert_eq!((figures.rejoins, figures.failed_rejoins, figures.suspensions), (1, 0, 2));

    let figures = Fixture::new(fault, &[(3, 306, None)]).figures();
    assert_eq!((figures.rejoins, figures.failed_rejoins, figures.removals), (0, 1, 1));
}

#[test]
fn a_summary_names_the_worst_race_in_whatever_order_they_come() {
    let hung = Fixture::calm().without(1, |entry| matches!(entry, Entry::End(_)));
    let reports = [Fixture::calm(), three_shows_missed(), hung].map(|race| Report {
        scenario: "made up".into(),
        statement: None,
        verdict: race.verdict(),
        figures: race.figures(),
    });
    let summarise = |order: [usize; 3]| {
        let mut summary = Summary::default();
        order.into_iter().for_each(|race| summary.add(race, &reports[race]));
        summary
    };
    let summary = summarise([0, 1, 2]);
    assert_eq!(summary.to_json(), summarise([2, 0, 1]).to_json());
    assert!(!summary.all_held());
    assert!(summary.to_string().contains("race-0002: ending, seat 1"), "{summary}");

    let json: serde_json::Value = serde_json::from_str(&summary.to_json()).unwrap();
    let tally = &json["scenarios"]["made up"];
    assert_eq!(tally["figures"]["stall_percent"]["worst_race"], "race-0001");
    assert_eq!(tally["broken_promises"]["ending"], 1);
    assert_eq!(tally["stall_stands"], 2);
}

#[test]
fn a_dropped_input_counts_once_however_many_report_it() {
    let race = (0..8).fold(Fixture::calm(), |race, witness| race.with_drop(witness, 3, 500, 40));
    near(race.figures().dropped_percent, 100.0 * 40.0 / (8.0 * f64::from(LAST + 1)));
}

#[test]
fn a_seat_with_a_line_of_its_own_is_no_bystander() {
    for (key, missed) in [("clock_ppm = 9", 3.0), ("clump_ms = 9", 0.0)] {
        let figures =
            three_shows_missed().with_keys(&format!("seat = [{{ seat = 2, {key} }}]")).figures();
        near(figures[Figure::BystanderStallPercent], 100.0 * missed / f64::from(LAST));
        near(figures[Figure::BystanderFreezeMs], (1.0 + missed) * T / 1e3);
    }
}

#[test]
fn out_is_of_the_worst_honest_seat_whether_a_fault_names_it_or_not() {
    let out = |fault| {
        let race = Fixture::new(fault, &[(3, 306, Some(930)), (5, 1000, Some(1100))]);
        (0..8).fold(race, |race, it| race.with_drop(it, 3, 1500, 6)).figures()[Figure::OutPercent]
    };
    near(out("kind='kill', seats=[3], at_s=5.0, for_s=9.5"), 63_000.0 / f64::from(LAST + 1));
    near(out("kind='lie', lie='yo_yo', seats=[3], at_s=5.0"), 10_000.0 / f64::from(LAST + 1));
    near(Fixture::calm().figures()[Figure::OutPercent], 0.0);
}

#[test]
fn undone_counts_the_frames_shown_from_a_wrong_one_up_to_the_next_load() {
    let undone = |fault: &str| {
        let show = |frame| Entry::Show { frame: Frame(frame), rollback: 0, work_us: 0 };
        let ran_on = (306..311).flat_map(|frame| [crate::fixture::settle(frame, &[]), show(frame)]);
        let race = Fixture::new(fault, &[(3, 306, Some(930))]);
        race.insert(3, 305, ran_on.collect()).figures()[Figure::UndoneFrames]
    };
    near(undone("kind='kill', seats=[3], at_s=5.0, for_s=9.5"), 5.0);
    near(undone("kind='glitch', seats=[3], at_s=5.0"), 5.0);
    near(Fixture::calm().figures()[Figure::UndoneFrames], 0.0);
}

#[test]
fn only_a_seat_that_is_not_on_a_good_line_may_lag_by_up_to_twenty_frames() {
    let lagging = |keys: &str, frames: u64| {
        let mut race = Fixture::calm().with_keys(keys);
        for line in &mut race.record.traces[seat(2)] {
            let is_show = matches!(line.entry, Entry::Show { .. });
            line.t += u64::from(is_show) * (frames - 6) * 16_600;
        }
        race.figures()
    };
    let far = |ms| {
        format!(
            "network = {{ region = [0,0,1,0,0,0,0,0], delay_ms = [[0,{ms}],[{ms},0]], jitter_ms = 20 }}"
        )
    };
    for poor in ["seat = [{ seat = 2, clump_ms = 9 }]", &far(114)] {
        let figures = lagging(poor, 20);
        assert_eq!(figures.stall_caveat(), None);
        assert_eq!(figures[Figure::PoorLineLagFrames].round(), 20.0);
        near(figures[Figure::GoodLineLagFrames], 6.0);
        assert!(lagging(poor, 21).stall_caveat().is_some_and(|why| why.contains("poor line")));
    }
    assert_eq!(lagging(&far(113), 7).stall_caveat(), Some("median lag is over 6.5"));
}

#[test]
fn a_perfect_network_has_no_stall_and_no_skip_on_any_display() {
    for hz in [30.0, 50.0, 59.94, 60.0, 75.0, 90.0, 144.0] {
        let (display, period) = (Display::at(hz), 1e6 / hz);
        let mut shown =
            Vec::from_iter((0..600).map(|nth| (nth, (f64::from(nth) * period / T + 0.1) as i32)));
        shown.dedup_by_key(|it| it.1);
        let gaps = shown.windows(2).map(|it| (f64::from(it[1].0 - it[0].0), it[1].1 - it[0].1));
        for (refreshes, advanced) in gaps {
            assert_eq!((display.missed(refreshes * period), display.skipped(advanced)), (0.0, 0.0));
        }
        // A freeze of 200 ms still counts in full, but for the wait that any frame has.
        assert!((display.missed(200e3) - 200e3 + period.max(T)).abs() < 300.0, "{hz} Hz");
    }
}

#[test]
fn a_seat_that_a_fault_names_has_figures_of_its_own() {
    let race = Fixture::new("kind='kill', seats=[3], at_s=5.0, for_s=9.5", &[(3, 306, Some(930))]);
    let missing = |entry: &Entry| matches!(entry, Entry::Show { frame: Frame(1000..=1002), .. });
    let figures = race.without(3, missing).figures();
    let felt = figures.felt[seat(3)].unwrap();
    assert_eq!((felt.lost_inputs, felt.was_put_out), (930 - 306, true));
    near(felt.freeze_ms, 66.667);
    near(figures[Figure::StallPercent], 0.0);
    assert!(figures[Figure::FaultedStallPercent] > 0.1);
    near(figures[Figure::ReturnedLagFrames], 6.0);
}
