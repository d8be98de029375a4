//! A bad connection hurts only its owner, and a late input costs no more than itself.

use skidline_kart::Skidline;
use skidline_lab::cores::on_all_cores;
use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::trace::Entry;
use skidline_sync::{Frame, Game, Hash, Seats};

use crate::race::{Race, plans, seat, seats};

const METRO: &str = "network = { region = [0, 0, 0, 1, 1, 1, 2, 2], jitter_ms = 15, \
    delay_ms = [[8, 22, 38], [22, 8, 25], [38, 25, 8]], jitter_hold_ms = 50, loss = 0.01 }";

fn metro(seconds: u32, keys: &str, seed: u64) -> Plan {
    let text = format!("seconds = {seconds}\n{METRO}\n{keys}");
    Plan::new(Scenario::parse(&text).unwrap(), Seed(seed))
}

/// Every two seconds, the line of each of these seats is down for 200 ms, all at the same moment.
fn gaps(seats: &[usize], seed: u64) -> Plan {
    let gap =
        |at_s, seat| format!("{{ kind = 'cut', seats = [{seat}], at_s = {at_s}, for_s = 0.2 }}");
    let gaps = [1, 3, 5, 7].iter().flat_map(|at_s| seats.iter().map(move |seat| gap(at_s, seat)));
    metro(10, &format!("fault = [{}]", Vec::from_iter(gaps).join(", ")), seed)
}

#[test]
fn a_dropped_input_costs_no_snapshot_and_no_suspension() {
    for seed in 1..=5 {
        let race = Race::run(&gaps(&[3], seed));
        race.all_raced_on();
        race.untouched(Seats::USUAL.without(seat(3)));
        assert!(race.drops(3, 3).len() >= 4, "each gap must have cost an input");
        assert_eq!((race.loads(3), race.changes(0, 3)), (vec![], vec![]));
    }
}

/// The traces have no value for a dropped input, so the race is run again to see what it played as.
#[test]
fn a_dropped_input_does_not_let_go_of_a_held_button() {
    let mut held_through = 0;
    for seed in 1..=5 {
        let plan = gaps(&[3], seed);
        let race = Race::run(&plan);
        let dropped = race.drops(0, 3);
        let mut game = Skidline::new(plan.rules());
        let (mut state, mut last) = (game.start(), Some(false));
        for line in &race.record.traces[seat(0)] {
            let Entry::Settle { frame, mut inputs, hash } = line.entry else { continue };
            if dropped.contains(&frame) {
                inputs[seat(3)] = last;
                held_through += usize::from(last == Some(true));
            }
            last = inputs[seat(3)];
            game.step(&mut state, frame, &inputs.0.map(|it| it.map(Into::into)));
            let mut saved = Vec::new();
            game.save(&state, &mut saved);
            assert_eq!(Hash::of(&saved), hash, "frame {frame}");
        }
        assert!(state.frame() > Frame(480), "the race must have been run past its last gap");
    }
    assert!(held_through > 0, "a button must have been down when its inputs were dropped");
}

#[test]
fn no_bystander_loses_an_input_while_one_seat_or_two_spike() {
    let races =
        [&[3][..], &[0, 1], &[2, 6]].into_iter().flat_map(|it| (1..=3).map(move |seed| (it, seed)));
    on_all_cores(races, |(spiking, seed)| {
        let table = |seat| format!("{{ seat = {seat}, spike_every_s = 2, spike_ms = 120 }}");
        let tables = Vec::from_iter(spiking.iter().map(table)).join(", ");
        let race = Race::run(&metro(20, &format!("seat = [{tables}]"), seed));
        assert!(spiking.iter().any(|&index| !race.drops(7, index).is_empty()));
        assert_eq!(race.removed(), Seats::NONE);
        race.untouched(Seats::USUAL - seats(spiking));
    });
}

#[test]
fn no_bystander_loses_an_input_when_two_lines_fail_at_the_same_moment() {
    for (failing, seed) in
        [[0, 1], [2, 6]].into_iter().flat_map(|it| (1..=3).map(move |seed| (it, seed)))
    {
        let race = Race::run(&gaps(&failing, seed));
        assert_eq!(race.removed(), Seats::NONE);
        race.untouched(Seats::USUAL - seats(&failing));
    }
}

#[test]
fn no_bystander_loses_an_input_among_players_at_home() {
    let homes = ["wifi", "home", "more/cellular"].into_iter().flat_map(|name| plans(name, 2));
    on_all_cores(homes, |plan| {
        let race = Race::run(&plan);
        assert_eq!(race.removed(), Seats::NONE);
        race.untouched(plan.scenario.bystanders());
    });
}

#[test]
fn a_seat_with_a_near_neighbour_settles_nothing_that_its_failing_line_undoes() {
    let failures = ["'cut', direction = 'out'", "'cut'", "'delay', ms = 600"];
    for (failure, seed) in failures.iter().flat_map(|it| (1..=3).map(move |seed| (it, seed))) {
        let fault = format!("fault = [{{ at_s = 2, for_s = 2, seats = [6], kind = {failure} }}]");
        let race = Race::run(&metro(6, &fault, seed));
        let settled = |index| {
            race.find(index, |entry| match *entry {
                Entry::Settle { frame, inputs, .. } => Some((frame, inputs)),
                _ => None,
            })
        };
        let standing = settled(0);
        assert!(!race.drops(0, 6).is_empty());
        for (_, (frame, inputs)) in settled(6) {
            assert_eq!(standing[frame.0 as usize].1, (frame, inputs), "{failure}, seed {seed}");
        }
    }
}
