//! Half pace, and machines that wake their peers late.

use skidline_lab::figures::Figure::{
    CpuPercent, LagMedianFrames, RejoinMs, StallPercent, UploadKbit,
};
use skidline_sync::Seats;

use crate::screens::race;

#[test]
fn half_pace_saves_a_third_of_a_sticks_upload_and_shows_every_frame() {
    for display in ["game.display_hz=0", "game.display_hz=60", "game.display_hz=144"] {
        let [full, half] = ["config.pace='full'", "config.pace='half'"]
            .map(|pace| race("metro", &["seconds=8", "game.stick_bits=16", display, pace]));
        let upload = half.figure(UploadKbit) / full.figure(UploadKbit);
        let lag = half.figure(LagMedianFrames) - full.figure(LagMedianFrames);
        let stall = half.figure(StallPercent);
        assert!(upload < 0.7 && lag < 3.5 && stall < 1.0, "{display}: {upload}, {lag}, {stall}");
        half.untouched(Seats::USUAL);
    }
}

#[test]
fn half_pace_costs_no_input_in_heavy_jitter() {
    race("jitter", &["seconds=15", "game.display_hz=60", "config.pace='half'"])
        .untouched(Seats::USUAL);
}

#[test]
fn a_seat_at_half_pace_is_back_within_a_second_of_a_cut() {
    let cut = "fault=[{ at_s = 2.3, kind = 'cut', seats = [0], for_s = 3.4 }]";
    let race = race("metro", &["seconds=15", "game.display_hz=60", "config.pace='half'", cut]);
    assert!(race.figure(RejoinMs) < 1_000.0, "{} ms", race.figure(RejoinMs));
}

#[test]
fn a_peer_keeps_to_full_pace_where_half_would_not_do() {
    let cases: [(&str, &[&str]); 4] = [
        ("half", &["game.display_hz=60", "game.one_thread=true"]),
        ("half", &["config.max_extra_delay=0"]),
        ("half", &["players=2", "network.region=[0, 1]"]),
        ("adaptive", &["machine.wake_late_ms=3"]),
    ];
    for (pace, case) in cases {
        let [full, other] = ["full", pace].map(|pace| {
            let race =
                race("metro", &[case, &["seconds=3", &format!("config.pace='{pace}'")]].concat());
            [UploadKbit, LagMedianFrames].map(|it| race.figure(it))
        });
        assert_eq!(full, other, "{pace}, {case:?}");
    }
}

/// The simulator charges only for signatures and their checks.
#[test]
fn peers_that_are_woken_late_sign_little_more_and_send_less_if_they_may() {
    let figures = |settings: &[&str]| {
        let race = race("metro", &[settings, &["seconds=12"]].concat());
        [CpuPercent, UploadKbit].map(|it| race.figure(it))
    };
    let (quiet, late) = (figures(&[]), figures(&["machine.wake_late_ms=40"]));
    let adaptive = figures(&["machine.wake_late_ms=40", "config.pace='adaptive'"]);
    assert!(late[0].max(adaptive[0]) < 1.65 * quiet[0], "{quiet:?}, {late:?}, {adaptive:?}");
    assert!(adaptive[1] < 0.8 * quiet[1], "{quiet:?}, {adaptive:?}");
}
