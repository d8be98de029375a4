//! The wide search: up to twelve seats, sticks, busy buttons, leaves, hung games and lies of one word.
//!
//! It has seeds of its own, so the usual search draws what it always has.

use skidline_sync::Seats;

use super::draw::{Draw, rounded};
use super::{conditions, one_word, trouble};
use crate::plan::Plan;
use crate::scenario::{Direction, Disk, Fault, FaultKind, Lie, Scenario};
use crate::seed::Seed;

/// Small races are cheap, and there a single seat matters most.
const SIZES: [usize; 16] = [2, 2, 3, 3, 3, 4, 4, 5, 6, 7, 8, 9, 10, 11, 12, 12];

/// Race `index` of the wide search with this seed, with this many seats unless that too is to be drawn.
pub fn wide_plan(seats: Option<usize>, search_seed: Seed, index: usize) -> Plan {
    let seed = search_seed.derive("wide", 0).of_race(index);
    let draw = &mut Draw::new(seed);
    let players = seats.unwrap_or(draw.one_of(&SIZES));
    let network = conditions::network(draw, players);
    let mut scenario = Scenario { players, network, ..Scenario::default() };
    // Most are plain, so that what they find is what most players would meet.
    if draw.chance(0.3) {
        scenario.config = conditions::config(draw);
        scenario.game = conditions::game(draw);
        scenario.seats = conditions::seats(draw, players);
    }
    scenario.game.stick_bits = draw.one_of(&[0, 0, 0, 8, 16, 32]);
    scenario.game.presses_per_s = draw.one_of(&[0.0, 3.0, 3.0, 12.0, 30.0]);
    scenario.seconds = draw.between(6.0, 16.0).round();
    match draw.count(0, 9) {
        0..=2 => leaves(draw, &mut scenario),
        3 => hung_games(draw, &mut scenario),
        4 | 5 if players > 2 => one_word(draw, &mut scenario),
        _ => trouble::add(draw, &mut scenario),
    }
    conditions::narrow_downloads(draw, &mut scenario);
    conditions::displays(draw, &mut scenario);
    scenario.widen_lines();
    Plan::new(scenario, seed)
}

/// Seats leave politely just before another fault, during it or as it ends.
fn leaves(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.name = "leaves".into();
    let (everyone, at_s) = (scenario.everyone(), moment(draw, scenario));
    let count = draw.count(1, scenario.players / 2);
    let seats = draw.seats(everyone, count);
    let met = mishap(draw, scenario, seats, at_s);
    let lasts = met.for_s.unwrap_or(scenario.config.rejoin_window_s);
    scenario.faults.push(met);
    let count = draw.one_of(&[1, 1, 1, 2, 3]).min(scenario.players - 1);
    for seat in draw.seats(everyone, count) {
        let after = draw.within(&[(-1.0, 1.0), (0.0, lasts), (lasts - 0.5, lasts + 1.5)]);
        scenario.faults.push(at(at_s + after, Fault::new(FaultKind::Quit, seat.into())));
    }
}

/// Games hang, any number of them at once, for up to twice the window.
fn hung_games(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.name = "hung-games".into();
    let (at_s, window_s) = (moment(draw, scenario), scenario.config.rejoin_window_s);
    for _ in 0..draw.count(1, 2) {
        let any = draw.count(1, scenario.players);
        let count = draw.one_of(&[1, any]);
        let hang = Fault {
            for_s: Some(draw.between(0.5, 2.0 * window_s)),
            ..Fault::new(FaultKind::Hitch, draw.seats(scenario.everyone(), count))
        };
        scenario.faults.push(at(at_s + draw.sometimes(0.5, 3.0), hang));
    }
}

/// One seat lies, just when a fault of another's makes its word count for most.
fn one_word(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.name = "one-word".into();
    let liar = draw.seats(scenario.everyone(), 1);
    let rivals = scenario.everyone() - liar;
    let (victim, at_s) = (draw.seats(rivals, 1), moment(draw, scenario));
    let rules = (0..draw.count(1, 2)).map(|_| one_word::rule(draw, rivals, victim)).collect();
    let lie = Fault { lie: Some(Lie::Adversary), rules, ..Fault::new(FaultKind::Lie, liar) };
    scenario.faults.push(at(at_s - draw.between(0.0, 3.0), lie));
    let met = match draw.count(0, 3) {
        0 => at(at_s, Fault::new(FaultKind::Glitch, victim)),
        _ => mishap(draw, scenario, victim, at_s),
    };
    scenario.faults.push(met);
    if draw.chance(0.4) {
        let quit = Fault::new(FaultKind::Quit, draw.one_of(&[victim, liar]));
        scenario.faults.push(at(at_s + draw.between(0.0, 2.0), quit));
    }
}

/// In seconds. Half are about when the karts cross the line.
fn moment(draw: &mut Draw, scenario: &Scenario) -> f64 {
    let seconds = scenario.seconds;
    draw.within(&[(0.0, 0.8 * seconds), (0.8 * seconds, 1.15 * seconds)])
}

/// An ordinary fault. Some last nearly as long as a peer waits for a quorum.
fn mishap(draw: &mut Draw, scenario: &Scenario, seats: Seats, at_s: f64) -> Fault {
    use FaultKind::{Cut, Delay, Hitch, Kill, Pause};
    let kind = draw.one_of(&[Cut, Cut, Cut, Hitch, Hitch, Kill, Kill, Pause, Delay]);
    let window_s = scenario.config.rejoin_window_s;
    let lengths = [(0.2, 2.0), (1.0, window_s), (1.0, window_s + 3.0), (window_s, 55.0)];
    let mut fault = Fault::new(kind, seats);
    fault.for_s = draw.chance(0.9).then(|| draw.within(&lengths));
    match kind {
        Cut => fault.direction = draw.one_of(&[Direction::Both, Direction::In, Direction::Out]),
        Kill => fault.disk = draw.one_of(&[Disk::Keep, Disk::Old, Disk::Empty]),
        Delay => fault.ms = Some(draw.between(100.0, 600.0).round()),
        _ => {}
    }
    at(at_s, fault)
}

fn at(at_s: f64, fault: Fault) -> Fault {
    Fault { at_s: Some(rounded(at_s.max(0.0))), ..fault }
}
