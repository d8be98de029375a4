//! The search of endings: one seat is out at the finish, and mostly a second fault comes just then.
//!
//! That seat is gone for good and must be last, or is back within its window and must keep its place.

use skidline_sync::{Seat, Seats};

use super::draw::Draw;
use crate::plan::Plan;
use crate::scenario::FaultKind::{self, Cut, Hitch, Kill, Pause};
use crate::scenario::{Action, Change, Edit, Fault, Lie, PartKind, Rule, Scenario};
use crate::seed::Seed;

const SECONDS: f64 = 15.0;
/// About when the last kart crosses the line.
const FINISH_S: f64 = 15.5;
/// Longer than any race goes on.
const FOR_GOOD_S: f64 = 200.0;

/// What becomes of the seat that is out.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Hangs,
    Dies,
    Returns,
}

/// Race `index` of the search of endings with this seed, with this many seats unless that too is to be drawn.
///
/// Its first fault is that of the seat which is out, and its name says what becomes of that seat.
pub fn ending_plan(seats: Option<usize>, search_seed: Seed, index: usize) -> Plan {
    let seed = search_seed.derive("endings", 0).of_race(index);
    let draw = &mut Draw::new(seed);
    let players = seats.unwrap_or(draw.one_of(&[3, 4, 5, 8]));
    let mut scenario = Scenario { players, seconds: SECONDS, ..Scenario::default() };
    let (delay_ms, jitter_ms, loss) = draw.one_of(&[(15.0, 5.0, 0.0), (70.0, 15.0, 0.02)]);
    let network = &mut scenario.network;
    (network.delay_ms, network.jitter_ms, network.loss) = (vec![vec![delay_ms]], jitter_ms, loss);

    let out = draw.seat(scenario.everyone());
    let fate = draw.one_of(&[Fate::Hangs, Fate::Hangs, Fate::Dies, Fate::Returns]);
    let (name, first) = match fate {
        Fate::Hangs => ("hangs", fault(Hitch, out, draw.between(6.0, 10.0), Some(FOR_GOOD_S))),
        Fate::Dies => ("dies", fault(Kill, out, draw.between(7.0, 13.0), None)),
        Fate::Returns => {
            let (kind, for_s) = (draw.one_of(&[Hitch, Cut, Kill, Pause]), draw.between(3.0, 8.5));
            let at_s = draw.between(FINISH_S - for_s, FINISH_S - 1.0);
            ("returns", fault(kind, out, at_s, Some(for_s)))
        }
    };
    scenario.name = name.into();
    scenario.faults.push(first);
    scenario.faults.extend(second_fault(draw, scenario.everyone(), out, fate));
    scenario.widen_lines();
    Plan::new(scenario, seed)
}

/// Each of these has once made a seat that was gone seem to be there, or the other way round.
fn second_fault(draw: &mut Draw, everyone: Seats, out: Seat, fate: Fate) -> Option<Fault> {
    let rival = draw.seat(everyone.without(out));
    let (kind, seat, at_s, for_s) = match draw.count(0, 4 + usize::from(fate == Fate::Hangs)) {
        0 => return None,
        1 => return Some(false_witness(rival, everyone, out, fate)),
        2 => (Hitch, rival, (13.5, 16.0), (1.5, 4.0)),
        3 => (Kill, rival, (16.0, 22.0), (0.2, 1.0)),
        4 => (Cut, rival, (15.0, 20.0), (0.5, 2.0)),
        _ => (Cut, out, (12.0, 17.0), (1.0, 7.0)),
    };
    Some(fault(kind, seat, draw.within(&[at_s]), Some(draw.within(&[for_s]))))
}

/// The liar calls a seat heard that is gone, and one unheard that is back.
fn false_witness(liar: Seat, everyone: Seats, out: Seat, fate: Fate) -> Fault {
    let change = if fate == Fate::Returns { Change::Include } else { Change::Exclude };
    let rule = Rule {
        to: everyone.without(liar),
        about: out.into(),
        edits: vec![Edit { field: "unheard".into(), change, value: 0 }],
        ..Rule::new(Action::Alter, PartKind::Mark)
    };
    Fault { lie: Some(Lie::Adversary), rules: vec![rule], ..fault(FaultKind::Lie, liar, 1.0, None) }
}

fn fault(kind: FaultKind, seat: Seat, at_s: f64, for_s: Option<f64>) -> Fault {
    Fault { at_s: Some(at_s), for_s, ..Fault::new(kind, seat.into()) }
}
