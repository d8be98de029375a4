//! What befalls honest players in the course of a race.

use rand::RngExt;
use skidline_sync::Seats;

use super::{Line, any};
use crate::scenario::FaultKind::{Absent, Cut, Hitch, Kill, Pause, Quit, Transfer};
use crate::scenario::{Direction, Fault, FaultKind, Scenario};
use crate::seed::Dice;

// The chances for each player in each race. One player meets at most one of the first five.

/// It leaves by the menu, mostly late in the race.
const QUIT: f64 = 0.03;
/// It kills the game or pulls the plug, mostly late in the race.
const RAGE: f64 = 0.015;
const NO_SHOW: f64 = 0.003;
/// It has the game running again after 4 to 25 s.
const CRASH: f64 = 0.004;
/// It closes the lid for 3 to 60 s, and its line needs another second.
const SLEEP: f64 = 0.003;
/// A wireless line is gone for 0.5 to 6 s.
const DROPOUT: f64 = 0.02;
/// Someone at home fills the line for 2 to 15 s.
const TRANSFER: f64 = 0.05;
/// The game's own thread is busy for 0.1 to 0.5 s.
const HITCH: f64 = 0.08;

// The chances for each race.

/// The router that two players share drops its line for 1 to 8 s.
const HOUSEHOLD_OUTAGE: f64 = 0.05;
/// Everyone in one region is cut off for 2 to 30 s.
const REGION_OUTAGE: f64 = 0.01;

/// Adds the faults of one race, each `times` as likely as usual. Gives the seats that quit or never come.
pub(super) fn add(
    scenario: &mut Scenario,
    lines: &[Line],
    household: Seats,
    times: f64,
    dice: &mut Dice,
) -> Seats {
    let (everyone, seconds) = (scenario.everyone(), scenario.seconds);
    let befalls = |dice: &mut Dice, chance: f64| dice.random::<f64>() < chance * times;
    // From `least` to `most` seconds, and mostly short.
    let lasting =
        |dice: &mut Dice, least: f64, most: f64| least * (most / least).powf(dice.random());
    let anytime = |dice: &mut Dice| dice.random_range(1.0..seconds);
    let (faults, mut leavers) = (&mut scenario.faults, Seats::NONE);
    for (seat, line) in everyone.iter().zip(lines) {
        let (me, at, fate) = (seat.into(), anytime(dice), dice.random::<f64>() / times);
        if fate < QUIT + RAGE {
            let late = seconds * dice.random::<f64>().sqrt();
            faults.push(fault(if fate < QUIT { Quit } else { Kill }, me, late, None));
            leavers.insert(seat);
        } else if fate < QUIT + RAGE + NO_SHOW {
            faults.push(fault(Absent, me, 0.0, None));
            leavers.insert(seat);
            continue;
        } else if fate < QUIT + RAGE + NO_SHOW + CRASH {
            faults.push(fault(Kill, me, at, Some(dice.random_range(4.0..25.0))));
        } else if fate < QUIT + RAGE + NO_SHOW + CRASH + SLEEP {
            let asleep = lasting(dice, 3.0, 60.0);
            faults.push(fault(Pause, me, at, Some(asleep)));
            faults.push(fault(Cut, me, at, Some(asleep + 1.0)));
        }
        if line.is_wireless() && befalls(dice, DROPOUT) {
            faults.push(fault(Cut, me, anytime(dice), Some(lasting(dice, 0.5, 6.0))));
        }
        if *line != Line::Cellular && befalls(dice, TRANSFER) {
            let home = if household.contains(seat) { household } else { me };
            let direction = any(dice, &[Direction::In, Direction::In, Direction::Out]);
            let transfer = fault(Transfer, home, anytime(dice), Some(dice.random_range(2.0..15.0)));
            faults.push(Fault { direction, ..transfer });
        }
        if befalls(dice, HITCH) {
            faults.push(fault(Hitch, me, anytime(dice), Some(dice.random_range(0.1..0.5))));
        }
    }
    if befalls(dice, HOUSEHOLD_OUTAGE) {
        let (at, length) = (anytime(dice), Some(dice.random_range(1.0..8.0)));
        let others = Some(Vec::from_iter(everyone - household));
        let cut = |seat| Fault { others: others.clone(), ..fault(Cut, seat, at, length) };
        faults.extend(household.iter().map(Seats::from).map(cut));
    }
    if befalls(dice, REGION_OUTAGE) {
        let (at, length) = (anytime(dice), Some(lasting(dice, 2.0, 30.0)));
        let (regions, struck) = (&scenario.network.region, any(dice, &scenario.network.region));
        let there = everyone.filter(|seat| regions[seat.index()] == struck);
        faults.extend(there.iter().map(|seat| fault(Cut, seat.into(), at, length)));
    }
    leavers
}

fn fault(kind: FaultKind, seats: Seats, at_s: f64, for_s: Option<f64>) -> Fault {
    Fault { at_s: Some(at_s), for_s, ..Fault::new(kind, seats) }
}
