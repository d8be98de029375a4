//! What a seat had signed as it went decides when its window began, and whether it must be removed.

use super::*;
use crate::trace::Ruling;

/// Seat 3 dies a second before the last frame, when frame 2346 is being signed. The result comes over a window later.
#[test]
fn a_late_result_need_not_remove_a_seat_whose_last_frame_to_the_line_was_signed() {
    let is_flagged = |crossed| {
        let mut race =
            Fixture::new("kind='kill', seats=[3], at_s=39.0", &[(3, 2347, Some(LAST + 100))]);
        let lines = race.record.traces.0.iter_mut().flatten();
        lines.filter(|it| matches!(it.entry, End(_))).for_each(|it| it.t += 16_000_000);
        race.crossed = Some(PerSeat::from_fn(|_| Some(Frame(crossed))));
        race.verdict().to_string().contains("yet not removed")
    };
    assert_eq!([2346, 2347].map(is_flagged), [false, true]);
}

/// Seat 3 dies as frame 300 is shown and 306 signed. The race stands for 4 s after some frame, and the time-out is told late.
#[test]
fn a_window_runs_from_when_the_seat_went_though_a_standstill_kept_that_frame_from_the_screens() {
    let is_owed_a_return = |(away_ms, stood_after): (u64, i32)| {
        let kill = format!("kind='kill', seats=[3], at_s=5.0, for_s={:.1}", away_ms as f64 / 1e3);
        let why = Some(Why::TimedOut);
        let removal = Ruling { kind: Change::Remove, seat: seat(3), frame: Frame(306), why };
        let mut race = (0..8).fold(Fixture::new(&kill, &[(3, 306, None)]), |race, index| {
            race.without(index, is_removal).insert(index, 1500, vec![Entry::Ruling(removal)])
        });
        let trace = &mut race.record.traces[seat(3)];
        trace.retain(|it| it.t <= time(stood_after) || is_removal(&it.entry));
        trace.push(Line { t: time(1500), entry: fixture::end(Removed) });
        let lines = race.record.traces.0.iter_mut().flatten();
        lines.filter(|it| it.t > time(stood_after)).for_each(|it| it.t += 4_000_000);
        let trace = &mut race.record.traces[seat(3)];
        trace.push(Line { t: time(300) + away_ms * 1000, entry: Entry::Start { clock: None } });
        trace.sort_by_key(|it| it.t);
        race.verdict().to_string().contains("is still out")
    };
    assert!(!is_owed_a_return((10_500, 300)));
    assert!(is_owed_a_return((9_500, 300)), "it was back in time");
    assert!(is_owed_a_return((10_500, 299)), "that frame was signed only after the standstill");
}
