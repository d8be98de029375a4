//! Screens behind a download, very far away, with slow physics, and ahead of the clock.

use skidline_lab::figures::{Felt, Figure};
use skidline_lab::plan::Plan;
use skidline_lab::scenario::{Scenario, Setting};
use skidline_lab::seed::Seed;

use crate::race::{Race, seat};

/// A race of a file in `scenarios/`, with these settings.
pub fn race(name: &str, settings: &[&str]) -> Race {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let settings = Vec::from_iter(settings.iter().map(|it| it.parse::<Setting>().unwrap()));
    Race::run(&Plan::new(Scenario::load_all_with(&[path], &settings).unwrap().remove(0), Seed(1)))
}

#[test]
fn a_download_stalls_its_player_once_and_leaves_no_lag_behind() {
    let race = race("more/download", &[]);
    let Felt { stall_percent, lag_frames, lost_inputs, .. } =
        race.report.figures.felt[seat(3)].unwrap();
    // The queue is 250 ms of the 20 s, and is there for 8 s of them.
    assert!(stall_percent < 1.25, "a stall of {stall_percent}%");
    assert!(lag_frames < 13.5 && lost_inputs == 0, "a lag of {lag_frames}, {lost_inputs} lost");
}

#[test]
fn round_trips_of_600_ms_cost_lag_and_no_stall() {
    let race = race("more/satellite", &["seconds=10"]);
    let [stall, lag] = [Figure::StallPercent, Figure::LagMedianFrames].map(|it| race.figure(it));
    assert!(stall < 0.55 && lag < 38.5, "a stall of {stall}%, at a lag of {lag}");
}

#[test]
fn physics_and_drawing_of_12_ms_trap_no_screen_at_half_its_rate() {
    for (step, draw) in [(12_000, 0), (6_000, 6_000)] {
        let costs = [format!("game.step_us={step}"), format!("game.draw_us={draw}")];
        let race = race("world", &["seconds=20", "game.display_hz=60", &costs[0], &costs[1]]);
        let stall = race.figure(Figure::StallPercent);
        assert!(stall < 1.5, "{costs:?}: a stall of {stall}%");
    }
}

#[test]
fn a_screen_that_runs_ahead_has_less_lag_on_any_schedule_and_costs_no_input() {
    for schedule in [
        &["game.display_hz=60"][..],
        &["game.display_hz=144"],
        &["game.display_hz=60", "game.one_thread=true"],
        &[],
    ] {
        let race = race("more/city", &[schedule, &["seconds=8", "config.max_lead=5"]].concat());
        let [stall, lag] =
            [Figure::StallPercent, Figure::LagMedianFrames].map(|it| race.figure(it));
        assert!(stall < 1.0 && lag < 4.5, "{schedule:?}: a stall of {stall}%, at a lag of {lag}");
        race.untouched(skidline_sync::Seats::USUAL);
    }
}
