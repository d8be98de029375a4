//! A thin or full uplink costs its owner some lag and the others nothing, and a player who is back has its usual lag.

use skidline_lab::cores::on_all_cores;
use skidline_lab::figures::{Felt, Figure};
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::trace::Entry;
use skidline_sync::{Change, Seats};

use crate::race::{Race, plans, seat, seats};

const SEEDS: u64 = 8;

/// Races on displays and the network of a public scenario, with the seats, faults and length that `keys` give.
fn races(network: &str, keys: &str) -> impl Iterator<Item = Race> + use<> {
    let own = Scenario::parse(&format!("game.display_hz = 60\n{keys}")).unwrap();
    let races = on_all_cores(
        plans(network, SEEDS),
        |Plan { scenario: Scenario { network, .. }, seed, .. }| {
            Race::run(&Plan::new(Scenario { network, ..own.clone() }, seed))
        },
    );
    races.into_iter()
}

fn upload(queue_ms: u32) -> String {
    format!(
        "seconds = 12
        seat = [{{ seat = 3, uplink_kbit = 10000, queue_ms = {queue_ms} }}]
        fault = [{{ at_s = 2.5, for_s = 4, kind = 'transfer', direction = 'out', seats = [3] }}]"
    )
}

fn felt(race: &Race, index: usize) -> Felt {
    race.report.figures.felt[seat(index)].unwrap()
}

/// The input delay of seat 3, two seconds after its only return.
fn delay_after_its_return(race: &Race) -> u32 {
    assert_eq!(race.changes(0, 3), [Change::Suspend, Change::Readmit]);
    let due = race.rulings(0, 3)[1].1.frame + 120;
    let is_due = |it: &Entry| matches!(*it, Entry::Input { frame, .. } if frame >= due);
    let entries = race.record.traces[seat(3)].iter().map(|it| &it.entry);
    entries
        .take_while(|it| !is_due(it))
        .fold(6, |last, it| if let Entry::Delay { frames } = *it { frames } else { last })
}

fn races_on_behind_250_ms(network: &str, most_stall: f64) {
    for race in races(network, &upload(250)) {
        race.untouched(Seats::USUAL.without(seat(3)));
        let (out, stall) = (felt(&race, 3).lost_inputs, race.figure(Figure::StallPercent));
        assert!(out < 120 && stall < most_stall, "out for {out} frames, and a stall of {stall}%");
    }
}

#[test]
fn a_player_races_on_behind_a_queue_of_250_ms_on_one_continent() {
    races_on_behind_250_ms("metro", 2.0);
}

#[test]
fn a_player_races_on_behind_a_queue_of_250_ms_across_the_world() {
    races_on_behind_250_ms("world", 4.0);
}

#[test]
fn behind_a_longer_queue_it_is_back_within_a_second_of_the_end_with_its_usual_delay() {
    for race in races("metro", &upload(450)) {
        race.untouched(Seats::USUAL.without(seat(3)));
        assert_eq!(delay_after_its_return(&race), 6);
        let (out, stall) = (felt(&race, 3).lost_inputs, race.figure(Figure::StallPercent));
        assert!(out < 5 * 60 && stall < 2.0, "out for {out} frames, and a stall of {stall}%");
    }
}

#[test]
fn two_seconds_after_a_cut_a_player_has_its_usual_delay() {
    let cut = "seconds = 10\nfault = [{ at_s = 2.5, for_s = 3, kind = 'cut', seats = [3] }]";
    let one_way = cut.replace("for_s = 3", "for_s = 1, direction = 'out'");
    for race in races("metro", cut).chain(races("world", cut)).chain(races("metro", &one_way)) {
        assert!(delay_after_its_return(&race) <= 7);
    }
}

/// The checker demands it. In the first seconds of a race the cushion is set at once in any case.
#[test]
fn so_it_has_its_usual_lag_after_a_later_and_longer_absence() {
    for kind in ["cut", "pause"] {
        let fault = format!("{{ at_s = 7, for_s = 5, kind = '{kind}', seats = [3] }}");
        let races = races("metro", &format!("seconds = 17\nfault = [{fault}]"));
        races.take(4).for_each(|race| race.all_raced_on());
    }
}

#[test]
fn an_uplink_of_400_kbit_carries_a_race_across_the_world() {
    let thin = "seconds = 20\nseat = [{ seat = 4, uplink_kbit = 400, queue_ms = 250 }]";
    let stalls = races("world", thin).map(|race| {
        assert_eq!(race.report.figures.suspensions, 0);
        race.figure(Figure::StallPercent)
    });
    let stalls = Vec::from_iter(stalls);
    assert!(stalls.iter().sum::<f64>() < 0.5 * SEEDS as f64, "{stalls:?}");
}

#[test]
fn a_line_that_is_too_thin_does_not_take_its_own_queue_for_an_upload() {
    for race in on_all_cores(plans("findings/two-uplinks-of-300", SEEDS), |plan| Race::run(&plan)) {
        for Felt { lost_inputs, lag_frames, .. } in [0, 1].map(|it| felt(&race, it)) {
            assert!(lost_inputs < 300, "out for {lost_inputs} frames");
            assert!(lag_frames < 22.0, "a lag of {lag_frames} frames");
        }
    }
}

#[test]
fn a_line_that_is_enough_for_one_player_is_too_thin_for_three() {
    let is_enough = |line: &str, more: &str| {
        let keys = format!("seconds = 6\nseat = [{{ seat = 3, queue_ms = 900, {line} }}, {more}]");
        let felt = races("metro", &keys).next().unwrap().report.figures.felt[seat(3)];
        felt.is_some_and(|it| it.stall_percent < 1.0 && it.lost_inputs == 0 && it.lag_frames < 8.5)
    };
    for line in ["uplink_kbit = 650", "downlink_kbit = 650"] {
        let shared = is_enough(line, "{ seat = 4, line_of = 3 }, { seat = 5, line_of = 3 }");
        assert!(is_enough(line, "") && !shared, "{line}");
    }
}

#[test]
fn two_players_race_on_behind_one_upload() {
    let house = "seconds = 12
        seat = [{ seat = 3, uplink_kbit = 10000, queue_ms = 250 }, { seat = 4, line_of = 3 }]
        fault = [{ at_s = 2.5, for_s = 6, kind = 'transfer', direction = 'out', seats = [3, 4] }]";
    for race in races("metro", house) {
        race.untouched(Seats::USUAL - seats(&[3, 4]));
        let out = [3, 4].map(|it| felt(&race, it).lost_inputs);
        assert!(out.iter().all(|&it| it < 120), "{out:?}");
    }
}

/// It is 10 kbit/s more if no link is `Redundancy::Light`.
#[test]
fn links_with_time_to_spare_carry_less_of_a_moving_stick() {
    let races = races("metro", "seconds = 15\ngame.stick_bits = 16").take(4);
    let upload = races.map(|race| race.figure(Figure::UploadKbit)).sum::<f64>() / 4.0;
    assert!(upload < 530.0, "{upload} kbit/s");
}
