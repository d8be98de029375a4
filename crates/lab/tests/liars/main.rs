//! Every lie, alone and three together. In each race the checker must hold, every liar must really
//! have tried, and every lie must be seen to [arrive](arrival).

mod adversary;
mod arrival;
mod attacks;
mod findings;
mod forks;
mod plans;
mod race;
mod returns;
mod seams;
mod splits;
mod streams;
mod twins;

use race::{ALONE, FAR, GANGS, NEAR, Race, THREE, lie, removed_by, seat};
use skidline_lab::cores::on_all_cores;
use skidline_lab::figures::Figure;
use skidline_lab::trace::Entry;
use skidline_sync::wire::{Message, Part};
use skidline_sync::{Change, Frame, LoadReason, Seats};

/// A race in which the lie changes nothing for the honest seats.
fn harmless(name: &str) -> [Race; 2] {
    GANGS.map(|gang| {
        let race = Race::run(FAR, 7, 1, &[&lie(name, gang, "at_s = 1")]);
        race.assert_bystanders_unharmed();
        race.assert_pace_kept();
        race
    })
}

#[test]
fn inflated_positions_drag_no_clock() {
    for race in harmless("frame_ahead") {
        assert_eq!(race.rulings(Change::Suspend), [], "the liars' inputs stay on time");
    }
}

#[test]
fn deflated_positions_drag_no_clock() {
    harmless("frame_behind");
}

#[test]
fn withheld_inputs_come_by_relay() {
    harmless("withhold");
}

#[test]
fn accusations_suspend_nobody() {
    harmless("accuse");
}

#[test]
fn double_votes_split_nothing() {
    harmless("double_vote");
}

#[test]
fn a_forged_result_is_not_the_one_signed() {
    for race in harmless("bad_result") {
        let truth = race.true_ranking();
        let forgery = Vec::from_iter(race.liars().iter().chain(Seats::USUAL - race.liars()));
        assert_ne!(truth, forgery, "the forgery would be true");
        assert_eq!(race.ranking(), truth);
    }
}

#[test]
fn a_flood_is_survived() {
    for race in harmless("flood") {
        let liar = race.liars().iter().next().unwrap();
        let victims = race.plan.scenario.faults[0].others().len() as u64;
        assert!(race.attempts(liar) > 5 * 5000 * victims);
    }
}

/// A link that was distrusted still counted as direct, so its runs were neither checked nor relayed.
#[test]
fn bad_signatures_do_not_stall_their_receiver() {
    for name in ["flood", "bad_result"] {
        let race = Race::run(NEAR, 5, 1, &[&lie(name, ALONE, "at_s = 1")]);
        assert!(race.report.figures[Figure::StallPercent] < 1.0, "{name}");
    }
}

fn rejoin_among(name: &str, gang: &str, keys: &str) {
    let dropout = "{ kind = 'kill', seats = [0], at_s = 4.5, for_s = 2 }";
    let race = Race::run(&format!("{FAR}\n{keys}"), 12, 1, &[&lie(name, gang, ""), dropout]);
    race.assert_finished_by_all_honest();
    let [(snapshot, LoadReason::Rejoin)] = race.loads(seat(0))[..] else { panic!("one load") };
    assert!(snapshot.frame >= Frame(360), "stale: {snapshot:?}");
    let true_one = |entry: &Entry| {
        matches!(*entry, Entry::Settle { frame, hash, .. }
            if (frame, hash) == (snapshot.frame, snapshot.hash))
    };
    assert!(race.entries(seat(7)).any(true_one));
    assert_eq!(race.rulings(Change::Readmit).len(), 1);
}

#[test]
fn an_altered_snapshot_is_never_loaded() {
    GANGS.iter().for_each(|gang| rejoin_among("bad_snapshot", gang, ""));
    rejoin_among("bad_snapshot", THREE, "game = { state_bytes = 40000 }");
}

#[test]
fn a_stale_snapshot_is_never_loaded() {
    GANGS.iter().for_each(|gang| rejoin_among("stale_snapshot", gang, ""));
    rejoin_among("stale_snapshot", THREE, "game = { state_bytes = 40000 }");
}

#[test]
fn a_repair_takes_no_false_snapshot_either() {
    for name in ["bad_snapshot", "stale_snapshot"] {
        let glitch = "{ kind = 'glitch', seats = [0], at_s = 3 }";
        let race = Race::run(FAR, 9, 1, &[&lie(name, THREE, ""), glitch]);
        race.assert_finished_by_all_honest();
        assert!(matches!(race.loads(seat(0))[..], [(_, LoadReason::Repair)]));
    }
}

#[test]
fn an_equivocation_shown_to_one_peer_voids_the_race_everywhere() {
    for (gang, seed) in GANGS.into_iter().flat_map(|gang| (1..=4).map(move |seed| (gang, seed))) {
        let keys = format!("at_s = 1.{seed}, others = [2]");
        let race = Race::run(FAR, 6, seed, &[&lie("equivocate", gang, &keys)]);
        assert!(race.liars().contains(race.cheater().expect("void")));
        race.assert_one_result_at_all_honest();
        race.assert_no_honest_seat(Change::Suspend);
        assert_eq!(race.loads(seat(2)), [], "the victim is not made to repair");
    }
}

#[test]
fn an_equivocator_never_hands_over_the_proof_itself() {
    let faults = [&*lie("equivocate", ALONE, "at_s = 1, for_s = 0.05")];
    let mut provers = Seats::NONE;
    let race = Race::watch(FAR, 6, 1, &faults, |from, part| {
        if matches!(part, Part::Gossip(message) if matches!(**message, Message::Proof(_))) {
            provers.insert(from);
        }
    });
    assert_eq!(race.cheater(), Some(seat(6)));
    assert!(!provers.is_empty() && !provers.contains(seat(6)));
}

#[test]
fn an_equivocation_at_the_finish_gives_one_outcome_everywhere() {
    let victims = ["[0]", "[0, 2, 3]", "[5, 7]"];
    let races = (0..24).flat_map(|seed| victims.map(|others| (seed, others)));
    let are_void = on_all_cores(races, |(seed, others)| {
        // The delay moves the proof from before the votes on the result to after them.
        let delay =
            format!("{{ kind = 'delay', seats = [6], at_finish = true, ms = {} }}", seed * 25);
        let lie = lie("equivocate", ALONE, &format!("at_finish = true, others = {others}"));
        let race = Race::run(FAR, 2, seed, &[&delay, &lie]);
        race.assert_one_result_at_all_honest();
        race.cheater().is_some()
    });
    let voids = are_void.into_iter().filter(|&it| it).count();
    assert!((1..24).contains(&voids), "both outcomes must be tried: {voids} were void");
}

fn removed_by_the_third_checkpoint(name: &str) {
    for gang in GANGS {
        let race = Race::run(FAR, 9, 1, &[&lie(name, gang, "at_s = 1")]);
        race.assert_finished_by_all_honest();
        let removals = race.rulings(Change::Remove);
        assert_eq!(removals.iter().map(|&(seat, _)| seat).collect::<Seats>(), race.liars());
        assert!(removals.iter().all(|&(_, frame)| frame <= Frame(360)), "{removals:?}");
    }
}

#[test]
fn a_wrong_hash_is_removed_by_the_third_checkpoint() {
    removed_by_the_third_checkpoint("bad_hash");
}

#[test]
fn a_seat_that_never_votes_is_removed_by_the_third_checkpoint() {
    removed_by_the_third_checkpoint("no_votes");
}

#[test]
fn a_lie_ends_with_its_fault() {
    let race = Race::run(FAR, 9, 1, &[&lie("bad_hash", THREE, "at_s = 1, for_s = 2")]);
    assert_eq!(race.attempts(seat(6)), 1);
    assert_eq!(race.rulings(Change::Remove), []);
}

#[test]
fn a_lag_switch_is_soon_out_for_as_long_as_it_goes_on() {
    for gang in GANGS {
        let race = Race::run(NEAR, 45, 1, &[&lie("lag_switch", gang, "at_s = 1")]);
        race.assert_no_honest_seat(Change::Suspend);
        race.assert_finished_by_all_honest();
        for liar in race.liars() {
            let frames = |kind| race.rulings(kind).into_iter().filter(|ruling| ruling.0 == liar);
            let outs = Vec::from_iter(frames(Change::Suspend).map(|(_, frame)| frame));
            let backs = Vec::from_iter(frames(Change::Readmit).map(|(_, frame)| frame));
            // Until its budget is spent, it drops out and returns like anyone else.
            let spells = backs.iter().zip(&outs).map(|(&back, &out)| back - out);
            let (dropouts, spells): (Vec<_>, Vec<_>) = spells.partition(|&frames| frames < 120);
            assert!(dropouts.len() <= 3, "{outs:?}, {backs:?}");
            // It comes back only if it keeps time for long enough, and may well never.
            let served = matches!(spells[..], [] | [120..960] | [120..960, (960..)]);
            // Its first time on the bench, of 90 frames, can be as brief as a dropout.
            let served =
                served || matches!((&dropouts[..], &spells[..]), ([.., 90..120], [960..990]));
            assert!(served, "{outs:?}, {backs:?}");
            assert_eq!(outs.len(), backs.len() + 1, "the last spell outlasts the race");
        }
    }
}

#[test]
fn a_seat_that_puts_its_lag_switch_away_comes_back() {
    let switched = |ms| {
        let keys = format!("at_s = 1, for_s = 20, ms = {ms}");
        let race = Race::run(NEAR, 45, 1, &[&lie("lag_switch", ALONE, &keys)]);
        let [outs, backs] = [Change::Suspend, Change::Readmit].map(|kind| race.rulings(kind).len());
        assert_eq!(backs, outs);
        (outs, race.report.figures[Figure::StallPercent])
    };
    // The usual one need not be benched, for as long as it stalls nobody.
    let (outs, stall) = switched(200);
    assert!(outs > 0 || stall < 1.0, "{stall}");
    assert!(switched(600).0 > 0);
}

#[test]
fn a_lag_switch_aimed_at_one_seat_does_not_get_it_suspended() {
    for (gang, ms) in [(ALONE, 200), (ALONE, 900), (THREE, 200), (THREE, 900)] {
        let keys = format!("at_s = 1, others = [2], ms = {ms}");
        let race = Race::run(FAR, 8, 1, &[&lie("lag_switch", gang, &keys)]);
        race.assert_no_honest_seat(Change::Suspend);
        race.assert_finished_by_all_honest();
    }
}

#[test]
fn double_votes_during_a_dropout_give_one_history() {
    on_all_cores(0..12, |seed| {
        let dropout = "{ kind = 'pause', seats = [3], at_s = 1.5, for_s = 1.5 }";
        let race = Race::run(FAR, 6, seed, &[&lie("double_vote", ALONE, ""), dropout]);
        race.assert_finished_by_all_honest();
    });
}

/// Halts that claim too much hold up a suspension for seconds, while inputs go on. Seats that were
/// kept from voting were then called divergent.
#[test]
fn a_long_hearing_makes_no_honest_seat_seem_divergent() {
    on_all_cores(1..=6, |seed| {
        let inflate = lie("frame_ahead", THREE, "at_s = 1");
        let switch = lie("lag_switch", "[4]", "at_s = 1, ms = 400");
        let dropout = "{ kind = 'cut', seats = [2], at_s = 0, for_s = 3 }";
        let race = Race::watch(FAR, 12, seed, &[&inflate, &switch, dropout], |_, part| {
            for seat in removed_by(part) {
                assert!([1, 4, 6].contains(&seat.index()), "a vote to remove {seat}");
            }
        });
        race.assert_finished_by_all_honest();
    });
}

/// The returning seat had no room on its uplink for the inputs that everyone was waiting for, and
/// the liars' halts left too few to suspend it.
#[test]
fn a_seat_that_returns_to_a_frozen_race_gets_its_backlog_through() {
    let world = include_str!("../../../../scenarios/world.toml");
    let network = &world[world.find("[network]").unwrap()..];
    on_all_cores(1..=5, |seed| {
        let dropout = "{ kind = 'cut', seats = [2], at_s = 4.5, for_s = 3 }";
        let race = Race::run(network, 14, seed, &[&lie("frame_ahead", THREE, "at_s = 1"), dropout]);
        race.assert_finished_by_all_honest();
    });
}

/// A peer that no longer had the certified checkpoint among its snapshots thought that it had diverged.
#[test]
fn a_certificate_that_comes_three_checkpoints_late_causes_no_repair() {
    let race = Race::censor(NEAR, 12, 1, &[], |packet, part| {
        let Part::Gossip(message) = part else { return false };
        let Message::Checkpoint(vote) = &**message else { return false };
        let until_ms = if vote.body.checkpoint.frame == Frame(120) { 8200 } else { 9500 };
        packet.racing_for.is_some_and(|time| time.as_millis() < until_ms)
    });
    assert!(
        race.entries(seat(0)).any(|it| matches!(it, Entry::Checkpoint(it) if it.frame.0 == 120))
    );
    assert!(Seats::USUAL.iter().all(|seat| race.loads(seat).is_empty()));
}

#[test]
fn accusers_neither_keep_a_seat_from_returning_nor_have_another_suspended() {
    let dropout = "{ kind = 'pause', seats = [7], at_s = 2, for_s = 1 }";
    let has_readmission = |&seed: &u64| {
        let race = Race::run(FAR, 8, seed, &[&lie("accuse", THREE, "at_s = 1"), dropout]);
        let suspended = race.rulings(Change::Suspend).into_iter().map(|(seat, _)| seat);
        let honest = suspended.collect::<Seats>() - race.liars();
        assert_eq!(honest.without(seat(7)), Seats::NONE, "seed {seed}");
        let back = race.rulings(Change::Readmit).iter().any(|&(it, _)| it == seat(7));
        assert_eq!(back, honest.contains(seat(7)), "seed {seed}");
        back
    };
    // Four honest seats can't drop the fifth unless the liars agree, so not every race has a readmission.
    assert_eq!((1..=16).filter(has_readmission).take(8).count(), 8);
}

/// A peer timed its own rejoin window from the start, and so found it long over when suspended.
#[test]
fn a_seat_suspended_late_in_a_race_does_not_vote_for_its_own_removal() {
    let dropout = "{ kind = 'pause', seats = [3], at_s = 11, for_s = 1 }";
    let race = Race::watch(NEAR, 14, 1, &[dropout], |_, part| {
        assert!(removed_by(part).is_empty(), "{part:?}");
    });
    assert_eq!(race.rulings(Change::Readmit).len(), 1);
}

#[test]
fn lies_combine_and_survive_a_restart_of_the_liar() {
    let lies = ["accuse", "frame_behind", "bad_result", "withhold"].map(|it| lie(it, ALONE, ""));
    let mut faults: Vec<&str> = lies.iter().map(String::as_str).collect();
    faults.push("{ kind = 'kill', seats = [6], at_s = 2, for_s = 1 }");
    let race = Race::run(FAR, 8, 1, &faults);
    race.assert_finished_by_all_honest();
    let second_life =
        race.entries(seat(6)).skip(1).skip_while(|it| !matches!(it, Entry::Start { .. }));
    assert!(second_life.filter(|entry| matches!(entry, Entry::Lie { .. })).count() >= 4);
}
