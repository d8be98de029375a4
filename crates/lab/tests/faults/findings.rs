//! What broke the first design with no liar, from `scenarios/findings`. A full queue, a lost disk
//! or a slow machine may cost time, but never a seat or the result.

use std::collections::BTreeSet;
use std::time::Duration;

use skidline_lab::cores::on_all_cores;
use skidline_lab::plan::Plan;
use skidline_lab::trace::{Entry, Outcome};
use skidline_sync::{Hash, RaceResult, Seats};

use crate::race::{Race, plans, seat};

/// The seat with the poor line or machine, in each file that has one.
const POOR: usize = 4;
const RETURN: Duration = Duration::from_secs(2);

fn a_full_queue_hurts_only_its_owner(name: &str) {
    on_all_cores(plans(name, 5), |plan| {
        let race = Race::run(&plan);
        race.all_raced_on();
        race.untouched(Seats::USUAL.without(seat(POOR)));
        assert!(race.freeze() <= Duration::from_millis(700), "{:?}", race.freeze());

        let counted = race.find(POOR, |entry| match entry {
            Entry::Settle { frame, inputs, .. } => inputs[seat(POOR)].map(|_| *frame),
            _ => None,
        });
        let counted = BTreeSet::from_iter(counted.into_iter().map(|(_, frame)| frame));
        let shows = |index| {
            race.find(index, |entry| match *entry {
                Entry::Show { frame, .. } => Some(frame),
                _ => None,
            })
        };
        for fault in 0..plan.scenario.faults.len() {
            let drained =
                race.switched(fault, false) + plan.scenario.queue(seat(POOR)).as_micros() as u64;
            // Old frames on its screen are no return: it must show what the others have got to.
            let (_, live) = shows(0).into_iter().find(|&(t, _)| t >= drained).unwrap();
            let races =
                |&(t, frame): &(u64, _)| t >= drained && frame >= live && counted.contains(&frame);
            let (back, _) = shows(POOR).into_iter().find(races).expect("it races again");
            let after = Duration::from_micros(back - drained);
            assert!(after <= RETURN, "back {after:?} after transfer {fault} drained");
        }
    });
}

#[test]
fn a_download_behind_one_megabit_hurts_only_its_owner() {
    a_full_queue_hurts_only_its_owner("findings/download-1mbit");
}

#[test]
fn a_download_behind_two_megabits_hurts_only_its_owner() {
    a_full_queue_hurts_only_its_owner("findings/download-2mbit");
}

#[test]
fn a_full_uplink_hurts_only_its_owner() {
    a_full_queue_hurts_only_its_owner("findings/full-uplink");
}

#[test]
fn lost_disks_and_late_starters_do_not_run_the_race_again() {
    on_all_cores(plans("findings/second-result", 5), |plan| {
        let race = Race::run(&plan);
        let files = race.record.results.0.iter().flatten();
        let statements = files.map(|text| RaceResult::from_json(text).unwrap().statement);
        assert_eq!(BTreeSet::from_iter(statements).len(), 1);
        let disks_lost = race.switched(1, true);
        for index in 0..8 {
            let signed = race.find(index, |it| matches!(it, Entry::Input { .. }).then_some(()));
            assert!(signed.iter().all(|&(t, ())| t < disks_lost), "seat {index} raced again");
        }
    });
}

fn restarts_in_turn_end_with_a_result(name: &str) {
    on_all_cores(plans(name, 10), |plan| ends_with_a_result_for_all(&plan));
}

fn ends_with_a_result_for_all(plan: &Plan) {
    let race = Race::run(plan);
    assert_eq!((race.ended(Outcome::Finished), race.removed()), (Seats::USUAL, Seats::NONE));
}

#[test]
fn restarting_all_eight_in_turn_ends_with_a_result_on_one_continent() {
    restarts_in_turn_end_with_a_result("findings/restarts-metro");
}

#[test]
fn restarting_all_eight_in_turn_ends_with_a_result_across_the_world() {
    restarts_in_turn_end_with_a_result("findings/restarts-world");
}

/// In some orders the record of one seat's return falls due just as the next asks to be let in.
#[test]
fn restarting_all_eight_in_any_order_ends_with_a_result() {
    let mut plans = Vec::from_iter(plans("findings/restarts-world", 40));
    for Plan { scenario, seed, .. } in &mut plans {
        let mut order = Vec::from_iter(Seats::USUAL);
        order.sort_by_key(|&it| Hash::of(&[seed.0 as u8, it.into()]));
        scenario.faults.iter_mut().zip(order).for_each(|(fault, it)| fault.seats = it.into());
    }
    on_all_cores(&plans, ends_with_a_result_for_all);
}

#[test]
fn a_laptop_that_cannot_keep_up_is_not_removed() {
    on_all_cores(plans("findings/slow-laptop", 2), |plan| {
        keeps_its_seat(&plan);
    });
}

#[test]
fn a_laptop_that_falls_far_behind_jumps_to_newer_snapshots() {
    on_all_cores(plans("findings/slow-laptop", 2), |mut plan| {
        // At under half the pace it would end more than half a minute behind.
        plan.scenario.seats[0].step_us = Some(40_000);
        let loads = keeps_its_seat(&plan).loads(POOR);
        let loaded = Vec::from_iter(loads.into_iter().map(|(_, (frame, _))| frame));
        assert!(!loaded.is_empty() && loaded.is_sorted(), "{loaded:?}");
    });
}

fn keeps_its_seat(plan: &Plan) -> Race {
    let race = Race::run(plan);
    assert_eq!((race.ended(Outcome::Finished), race.removed()), (Seats::USUAL, Seats::NONE));
    race.untouched(Seats::USUAL.without(seat(POOR)));
    race
}
