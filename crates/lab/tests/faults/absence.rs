//! The rejoin window: away for 9.5 s a peer races on, and away for 12 s it is refused.

use std::time::Duration;

use skidline_lab::trace::Outcome;
use skidline_sync::{Change, Why};

use crate::race::{race, seats};

const WAYS: [&str; 7] = [
    "kind = 'pause'",
    "kind = 'cut'",
    "kind = 'cut', direction = 'out'",
    "kind = 'kill', disk = 'keep'",
    "kind = 'kill', disk = 'old'",
    "kind = 'kill', disk = 'empty'",
    "kind = 'kill', new_address = true",
];

#[test]
fn a_peer_away_for_nine_and_a_half_seconds_races_on() {
    for way in WAYS.into_iter().chain(["kind = 'cut', direction = 'in'"]) {
        let race = race(16, &format!("{{ at_s = 2, seats = [3], for_s = 9.5, {way} }}"));
        assert_eq!(race.changes(0, 3), [Change::Suspend, Change::Readmit]);
        race.all_raced_on();
        let back = race.rulings(0, 3)[1].0 - race.switched(0, false);
        assert!(Duration::from_micros(back) < Duration::from_secs(2), "back after {back} µs");
    }
}

#[test]
fn a_peer_away_for_twelve_seconds_is_refused_told_why_and_ranked_last() {
    for way in WAYS {
        let race = race(16, &format!("{{ at_s = 2, seats = [3], for_s = 12, {way} }}"));
        assert_eq!(race.changes(0, 3), [Change::Suspend, Change::Remove]);
        assert_eq!(race.ended(Outcome::Removed), seats(&[3]));
        assert_eq!(race.rulings(3, 3).last().unwrap().1.why, Some(Why::TimedOut));
        assert_eq!(race.ranked_last(1), [3]);
    }
}

#[test]
fn no_shows_are_suspended_from_the_first_frame_and_ranked_last() {
    let race = race(5, "{ kind = 'absent', seats = [2, 5] }");
    for no_show in [2, 5] {
        let (_, first) = race.rulings(0, no_show)[0];
        assert_eq!((first.kind, first.frame.0, first.why), (Change::Suspend, 0, Some(Why::NoShow)));
    }
    assert_eq!((race.removed(), seats(&race.ranked_last(2))), (seats(&[2, 5]), seats(&[2, 5])));
}

#[test]
fn a_peer_that_misses_the_start_joins_late() {
    let race = race(8, "{ at_start = true, kind = 'kill', seats = [4], for_s = 6 }");
    assert_eq!(race.changes(0, 4), [Change::Suspend, Change::Readmit]);
    race.all_raced_on();
}

#[test]
fn a_player_who_quits_holds_nobody_up() {
    let race = race(5, "{ at_s = 2, kind = 'quit', seats = [6] }");
    assert_eq!(race.changes(0, 6), [Change::Remove]);
    assert_eq!(race.rulings(0, 6)[0].1.why, Some(Why::Left));
    assert_eq!((race.ended(Outcome::Left), race.ranked_last(1)), (seats(&[6]), vec![6]));
    assert!(race.freeze() < Duration::from_millis(100), "{:?}", race.freeze());
}

#[test]
fn three_players_quit_at_once_and_nobody_else_is_put_out() {
    let race = race(6, "{ at_s = 2, kind = 'quit', seats = [1, 5, 6] }");
    assert_eq!((race.ended(Outcome::Left), race.removed()), (seats(&[1, 5, 6]), seats(&[1, 5, 6])));
    assert!([0, 2, 3, 4, 7].iter().all(|&stays| race.changes(0, stays).is_empty()));
    assert!(race.freeze() < Duration::from_secs(1), "{:?}", race.freeze());
}
