//! A game that loads for longer than the rest is owed its window.

use super::*;

/// All games hang for 12 s from `at_s`, and that of seat 3 for `own_s`. It is removed 10 s later, or at the finish.
fn slow_loader(at_s: i32, own_s: i32, why: Why) -> Fixture {
    let hitch = |seats, s| format!("kind='hitch', seats={seats}, at_s={at_s}.0, for_s={s}.0\n");
    let faults = hitch("[0,1,2,4,5,6,7]", 12) + &hitch("[3]", own_s);
    let mut race = Fixture::new(&faults, &[(3, 60 * at_s + 6, None)]);
    let lines = race.record.traces.0.iter_mut().flatten();
    lines.filter(|it| it.t > time(60 * at_s)).for_each(|it| it.t += 12_000_000);
    let end = fixture::end(if why == Why::Left { Left } else { Removed });
    race.insert(3, 60 * (at_s + own_s), vec![end]).edit_all(|entry| match entry {
        Entry::Ruling(it) if it.kind == Change::Remove => it.why = Some(why),
        _ => {}
    })
}

#[test]
fn the_result_waits_for_a_slow_loader() {
    for why in [Why::Left, Why::TimedOut] {
        holds(slow_loader(25, 24, why));
        breaks(slow_loader(36, 18, why), "had gone on for only 4.3 s without its game");
    }
}

#[test]
fn the_wait_at_the_finish_counts_toward_its_window() {
    let waited = |seconds: i32| {
        let mut race = slow_loader(36, 24, Why::TimedOut);
        let finish = time(LAST + 12 * 60);
        for trace in race.record.traces.0[..8].iter_mut() {
            let Some(at) = trace.iter().position(|it| is_removal(&it.entry)) else { continue };
            let told = finish + seconds as u64 * 1_000_000;
            let removal = Line { t: told, ..trace.remove(at) };
            let end = Line { t: told, ..trace.pop().unwrap() };
            trace.extend((1..=60 * seconds).map(|more| Line {
                t: time(LAST + 12 * 60 + more),
                entry: Input { frame: Frame(LAST + 6 + more), value: false },
            }));
            trace.extend([removal, end]);
        }
        race
    };
    holds(waited(6));
    breaks(waited(4), "had gone on for only 8.3 s without its game");
}

#[test]
fn a_game_may_not_leave_a_race_that_stands_still() {
    let mut race = Fixture::new("kind='hitch', seats=[0,1,2,3,4,5,6,7], at_s=5.0, for_s=12.0", &[]);
    for trace in race.record.traces.0[..8].iter_mut() {
        trace.retain(|it| it.t <= time(300));
        trace.push(Line { t: time(17 * 60), entry: fixture::end(Left) });
    }
    breaks(Fixture { results: Default::default(), ..race }, "only 0.1 s without its game");
}
