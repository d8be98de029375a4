//! A poor line costs its owner some lag, and nobody the race.

use skidline_lab::cores::on_all_cores;
use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::trace::Entry;

use crate::race::{Race, plans};

fn longest_delay(race: &Race, index: usize) -> Option<u32> {
    let delays = race.find(index, |entry| match *entry {
        Entry::Delay { frames } => Some(frames),
        _ => None,
    });
    delays.into_iter().map(|(_, frames)| frames).max()
}

fn race(scenario: &str, seed: u64) -> Race {
    Race::run(&Plan::new(Scenario::parse(scenario).unwrap(), Seed(seed)))
}

#[test]
fn only_the_poor_seat_takes_a_delay_and_it_is_never_put_out() {
    for plan in ["poor-wifi", "poor-wifi-world", "blips-world"]
        .iter()
        .flat_map(|it| plans(&format!("findings/{it}"), 1))
    {
        let race = Race::run(&plan);
        assert_eq!(Vec::from_iter((0..8).filter(|&it| longest_delay(&race, it).is_some())), [4]);
        assert!(race.changes(0, 4).is_empty() && race.loads(4).is_empty());
        assert!(race.figure(Figure::OutPercent) < 3.5);
    }
}

#[test]
fn a_cap_of_0_keeps_the_fixed_delay_and_every_promise() {
    for mut plan in
        ["poor-wifi", "poor-wifi-world"].iter().flat_map(|it| plans(&format!("findings/{it}"), 1))
    {
        plan.config.max_extra_delay = 0;
        let race = Race::run(&plan);
        assert_eq!((longest_delay(&race, 4), race.figure(Figure::UndoneFrames)), (None, 0.0));
    }
}

#[test]
fn seats_that_have_a_neighbour_but_are_far_from_most_race_on() {
    let scenario = "seconds = 14
        network.region = [0, 1, 0, 2, 2, 2, 3, 1]
        network.delay_ms = [[44, 189, 91, 167], [189, 37, 200, 85], [91, 200, 46, 193], [167, 85, 193, 26]]";
    let out = race(scenario, 1).figure(Figure::OutPercent);
    assert!(out < 20.0, "{out}");
}

#[test]
fn a_seat_with_no_way_out_does_not_believe_a_lenient_juror() {
    let scenario = "seconds = 15
        fault = [{ at_s = 5.924, kind = 'cut', seats = [0], direction = 'out' },
            { at_s = 4.7, kind = 'clock', seats = [4], ms = 410 }]";
    assert!(race(scenario, 2120054204858910694).figure(Figure::UndoneFrames) <= 2.0);
}

/// Half of a round trip with a queue of 950 ms on the way out would put it 28 frames ahead.
#[test]
fn a_seat_that_is_out_behind_a_full_uplink_keeps_the_others_time() {
    let race = Race::run(&plans("holes/back-with-an-early-clock", 1).next().unwrap());
    let back = race.rulings(1, 2)[1].1.frame;
    let signs = |index| {
        race.find(index, |it| {
            matches!(*it, Entry::Input { frame, .. } if frame >= back + 20).then_some(())
        })[0]
            .0
    };
    let early_ms = signs(1).saturating_sub(signs(2)) / 1000;
    assert!(early_ms < 250, "it signed {early_ms} ms sooner, which no extra delay explains");
}

#[test]
fn a_line_that_was_spiky_in_earlier_races_stalls_the_others_less() {
    let stall = |is_known: bool| {
        let text = format!(
            "seconds = 10
            game.display_hz = 60
            network = {{ delay_ms = [[20]], jitter_ms = 10 }}
            seat = [{{ seat = 4, loss = 0.01, spiky_line = {is_known} }}]
            fault = [{{ at_s = 5, kind = 'cut', seats = [4], for_s = 0.25 }}]"
        );
        race(&text, 1).figure(Figure::BystanderStallPercent)
    };
    let [unknown, known] = [false, true].map(stall);
    assert!(known < unknown, "{known} and {unknown}");
}

#[test]
fn a_seat_whose_route_grows_longer_takes_a_delay_before_it_is_put_out() {
    let scenario = "seconds = 10
        game.display_hz = 60
        network = { delay_ms = [[20]], jitter_ms = 5 }
        fault = [{ at_s = 3, kind = 'delay', seats = [3], for_s = 5, ms = 120 }]";
    for seed in 1..=4 {
        assert!(race(scenario, seed).changes(0, 3).is_empty(), "{seed}");
    }
}

#[test]
fn an_eager_screen_has_less_lag_across_an_ocean_and_settles_nothing_that_is_undone() {
    let ocean = "seconds = 10
        network = { region = [0, 0, 0, 0, 1, 1, 1, 1], delay_ms = [[9, 110], [110, 9]] }";
    let far = |more: &str| race(&format!("{ocean}\n{more}"), 1);
    let eager = "config.finality = 'eager'\n";
    let [strict, shown] = ["", eager].map(|it| far(it).figure(Figure::LagMedianFrames));
    assert!(shown < strict - 1.0, "{shown} against {strict}");
    let unheard = "fault = [{ at_s = 3, for_s = 2, kind = 'cut', seats = [0], direction = 'out' }]";
    assert_eq!(far(&format!("{eager}{unheard}")).figure(Figure::UndoneFrames), 0.0);
}

#[test]
fn a_seat_whose_only_neighbour_restarts_takes_no_delay() {
    on_all_cores(plans("holes/a-neighbour-restarts", 10), |plan| {
        assert!(longest_delay(&Race::run(&plan), 0) <= Some(6), "seed {}", plan.seed.0);
    });
}
