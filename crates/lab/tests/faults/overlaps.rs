//! Faults that overlap, or hit the start, a ruling, a rejoin or the finish.
//!
//! Each test moves the second fault through the moment in steps, so as not to depend on exact timing.

use skidline_lab::trace::Outcome;
use skidline_sync::Seats;

use crate::race::{race, seats};

const BRIEF: [&str; 3] =
    ["kind = 'pause', for_s = 1", "kind = 'kill', for_s = 1", "kind = 'cut', for_s = 1"];

/// Times from `first_s` on, each with the next kind of brief fault.
fn sweep(first_s: f64, step_s: f64) -> impl Iterator<Item = (f64, &'static str)> {
    (0..9).map(move |step| (first_s + step_s * step as f64, BRIEF[step % BRIEF.len()]))
}

#[test]
fn a_fault_hits_the_start() {
    for fault in BRIEF {
        race(5, &format!("{{ at_start = true, seats = [1, 6], {fault} }}")).all_raced_on();
    }
}

#[test]
fn a_fault_hits_the_ruling_on_another() {
    for (at_s, fault) in sweep(1.2, 0.05) {
        let first = "{ at_s = 1, kind = 'kill', seats = [3], for_s = 2 }";
        race(7, &format!("{first}, {{ at_s = {at_s}, seats = [5], {fault} }}")).all_raced_on();
    }
}

#[test]
fn a_fault_hits_the_peer_that_is_rejoining_or_those_it_relies_on() {
    for hit in ["[3]", "[0, 1]"] {
        for (at_s, fault) in sweep(3.05, 0.1) {
            let first = "{ at_s = 2, kind = 'kill', seats = [3], for_s = 1 }";
            race(9, &format!("{first}, {{ at_s = {at_s}, seats = {hit}, {fault} }}"))
                .all_raced_on();
        }
    }
}

#[test]
fn peers_held_up_at_the_finish_still_get_the_result() {
    for fault in BRIEF {
        let race = race(3, &format!("{{ at_finish = true, seats = [2, 4, 7], {fault} }}"));
        assert_eq!((race.ended(Outcome::Finished), race.removed()), (Seats::USUAL, Seats::NONE));
    }
}

#[test]
fn peers_that_die_at_the_finish_keep_their_places() {
    let race = race(3, "{ at_finish = true, kind = 'kill', seats = [2, 4, 7] }");
    assert_eq!(
        (race.ended(Outcome::Finished), race.removed()),
        (seats(&[0, 1, 3, 5, 6]), Seats::NONE)
    );
}

#[test]
fn every_seat_restarts_in_turn() {
    let kill = |index| {
        format!("{{ at_s = {}, kind = 'kill', seats = [{index}], for_s = 0.5 }}", 1 + 2 * index)
    };
    race(19, &Vec::from_iter((0..8).map(kill)).join(",")).all_raced_on();
}
