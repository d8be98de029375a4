//! Each clause is shown to fail on a spoiled trace, and to pass on what only looks like one.

mod hangs;
mod known;
mod places;
mod returns;
mod windows;

use skidline_sync::{Certified, Change, Hash, LoadReason, Outcome, PerSeat, Seats, Why};

use super::*;
use crate::fixture::{self, Fixture, LAST, certified, seat, settle, time};
use crate::plan::Plan;
use crate::scenario::Scenario;
use crate::seed::Seed;
use crate::sim;
use crate::trace::Entry;
use crate::trace::Line;
use crate::trace::Outcome::{Left, NoQuorum, Removed, Void};
use skidline_trace::Entry::{Checkpoint, End, Input, Load, Settle, Show};

const WRONG: Hash = skidline_sync::Bytes([7; 32]);
const BACK_IN_TIME: &str = "kind='kill', seats=[3], at_s=5.0, for_s=9.5";
const GONE: &str = "kind='kill', seats=[3], at_s=5.0";
const GLITCH: &str = "kind='glitch', seats=[3], at_s=5.0";
const DOWNLOAD: &str = "kind='transfer', direction='in', seats=[3], at_s=5.0, for_s=2.0";
const SPIKY: &str = "seat = [{ seat = 3, spike_every_s = 30, spike_ms = 120 }]";

#[track_caller]
fn holds(race: Fixture) {
    let verdict = race.verdict();
    assert!(verdict.all_held(), "{verdict}");
}

#[track_caller]
fn breaks(race: Fixture, expected: &str) {
    let verdict = race.verdict().to_string();
    assert!(verdict.contains(expected), "no {expected:?} in:\n{verdict}");
}

#[track_caller]
fn breaks_only(race: Fixture, promise: Promise) {
    let verdict = race.verdict();
    assert!(Promise::ALL.iter().all(|&it| verdict.held(it) == (it != promise)), "{verdict}");
}

fn rejoined() -> Fixture {
    Fixture::new(BACK_IN_TIME, &[(3, 306, Some(930))])
}

/// As if its processes were real ones.
fn on_one_host(race: Fixture) -> Fixture {
    race.edit_all(|entry| {
        if let Entry::Start { clock } = entry {
            *clock = Some("host".into());
        }
    })
}

fn lie(name: &str, at_s: f64) -> String {
    format!("kind='lie', lie='{name}', seats=[7], at_s={at_s:.1}")
}

fn wrong_state(frames: std::ops::RangeInclusive<i32>) -> impl FnMut(&mut Entry) {
    move |entry| match entry {
        Settle { frame, hash, .. } if frames.contains(&frame.0) => *hash = WRONG,
        _ => {}
    }
}

fn settled_input(
    at: i32,
    of: usize,
    change: fn(Option<bool>) -> Option<bool>,
) -> impl FnMut(&mut Entry) {
    move |entry| match entry {
        Settle { frame, inputs, .. } if frame.0 == at => {
            inputs[seat(of)] = change(inputs[seat(of)])
        }
        _ => {}
    }
}

fn is_removal(entry: &Entry) -> bool {
    matches!(entry, Entry::Ruling(ruling) if ruling.kind == Change::Remove)
}

fn flip(input: Option<bool>) -> Option<bool> {
    input.map(|down| !down)
}

fn certificate(at: i32, change: fn(&mut Certified)) -> impl FnMut(&mut Entry) {
    move |entry| match entry {
        Checkpoint(held) | Load { snapshot: held, .. } if held.frame.0 == at => change(held),
        _ => {}
    }
}

fn ends(outcome: crate::trace::Outcome) -> impl FnMut(&mut Entry) {
    move |entry| {
        if let End(end) = entry {
            end.outcome = outcome;
        }
    }
}

fn ranking(change: fn(&mut Vec<Seat>)) -> impl FnMut(&mut crate::evidence::Verified) {
    move |result| {
        if let Outcome::Finished { ranking, .. } = &mut result.statement.outcome {
            change(ranking);
        }
    }
}

fn voided(race: Fixture, cheater: usize) -> Fixture {
    let void = Outcome::Void { cheater: seat(cheater) };
    race.edit_all(ends(Void)).edit_results(|result| result.statement.outcome = void.clone())
}

/// Those who would have finished give up instead, half a minute after that.
fn no_result(mut race: Fixture) -> Fixture {
    let lines = race.record.traces.0.iter_mut().flatten();
    lines.filter(|line| matches!(line.entry, End(_))).for_each(|line| line.t += 30_000_000);
    Fixture { results: Default::default(), ..race.edit_all(ends(NoQuorum)) }
}

/// Seat 0 is given the other input of seat 7 for `frame`.
fn equivocated(frame: i32) -> Fixture {
    let race = Fixture::new(&lie("equivocate", f64::from(frame) / 60.0), &[]);
    race.edit(0, settled_input(frame, 7, flip)).edit(0, wrong_state(frame..=LAST))
}

#[test]
fn good_races_pass() {
    holds(Fixture::calm());
    holds(rejoined());
    holds(Fixture::new(GONE, &[(3, 306, None)]));
    let mut by_hand = rejoined();
    (by_hand.record.scenario, by_hand.record.faults) = (None, Vec::new());
    holds(by_hand);
}

#[test]
fn times_are_never_compared_across_seats() {
    let mut race = rejoined();
    for (index, trace) in race.record.traces.0[..8].iter_mut().enumerate() {
        trace.iter_mut().for_each(|line| line.t += 3_600_000_000 * (index as u64 % 4));
        trace[0].entry = Entry::Start { clock: Some(format!("machine {index}")) };
    }
    assert_eq!(race.figures().rejoins + race.figures().failed_rejoins, 0);
    holds(race);
}

#[test]
fn a_liars_trace_is_not_believed() {
    let race = Fixture::new(&lie("flood", 1.0), &[]);
    holds(race.edit(7, wrong_state(0..=LAST)).without(7, |entry| matches!(entry, End(_))));
}

#[test]
fn promise_1_states_must_agree() {
    breaks(
        Fixture::calm().edit(2, wrong_state(77..=77)),
        "promise 1, seat 2, frame 77: settled state",
    );
}

#[test]
fn promise_1_checkpoints_must_be_true_and_signed_by_a_quorum() {
    let few = certificate(240, |held| held.signers = Seats::first(4));
    breaks(Fixture::calm().edit(1, few), "seat 1, frame 240: holds a checkpoint, but its signers");
    let false_hash = certificate(240, |held| held.hash = WRONG);
    breaks(Fixture::calm().edit_all(false_hash), "is not the state that was settled");
    let skipped = certificate(240, |held| *held = certified(120));
    breaks(Fixture::calm().edit_all(skipped), "promise 1, frame 240: nobody holds");
}

#[test]
fn promise_1_a_glitch_must_be_repaired() {
    let repair = vec![Load { snapshot: certified(360), why: LoadReason::Repair }];
    holds(Fixture::new(GLITCH, &[]).edit(3, wrong_state(300..=360)).insert(3, 360, repair));
    let never = Fixture::new(GLITCH, &[]).edit(3, wrong_state(300..=LAST));
    breaks(never, "seat 3, frame 600: still races, divergent since the checkpoint at 360");
    breaks(Fixture::new(GLITCH, &[(3, 600, None)]), "removed for one glitch");
}

#[test]
fn promise_1_a_glitched_state_may_be_wrong_only_from_the_glitch_to_the_repair() {
    let wrong_at = |frame| {
        let repair = vec![Load { snapshot: certified(480), why: LoadReason::Repair }];
        Fixture::new(GLITCH, &[]).edit(3, wrong_state(frame..=frame)).insert(3, 480, repair)
    };
    holds(wrong_at(300));
    holds(wrong_at(479));
    breaks(wrong_at(299), "seat 3, frame 299: settled state");
    breaks(wrong_at(481), "seat 3, frame 481: settled state");
}

#[test]
fn promise_1_the_divergent_must_be_out_by_the_third_checkpoint() {
    let diverges = |out| {
        let race = Fixture::new("kind='diverge', seats=[7], at_s=5.0", &[(7, out, None)]);
        race.edit(7, wrong_state(300..=LAST))
    };
    let removed_at = |race: Fixture, at| race.insert(7, at - 1, vec![fixture::end(Removed)]);
    holds(removed_at(diverges(600), 600));
    breaks(diverges(601), "seat 7, frame 600: still races");
    for name in ["bad_hash", "no_votes"] {
        holds(Fixture::new(&lie(name, 5.0), &[(7, 600, None)]));
        breaks(Fixture::new(&lie(name, 5.0), &[(7, 601, None)]), "seat 7, frame 600: still races");
    }
}

#[test]
fn promise_1_a_steady_seat_is_never_removed() {
    breaks(Fixture::new(&lie("accuse", 1.0), &[(2, 500, None)]), "seat 2, frame 500: was removed");
}

#[test]
fn promise_2_rollback_and_guessing_are_bounded() {
    let rewinds = |depth| {
        Fixture::calm().edit(4, move |entry| {
            if let Show { frame: Frame(50), rollback, .. } = entry {
                *rollback = depth;
            }
        })
    };
    holds(rewinds(2));
    breaks(rewinds(3), "promise 2, seat 4, frame 50: rolled back 3");
    let guesses = |ahead| {
        Fixture::calm().edit(4, move |entry| {
            if let Show { frame, .. } = entry {
                *frame = *frame + ahead;
            }
        })
    };
    holds(guesses(2));
    breaks(guesses(3), "frame 3: shown with only frame 0 settled");
}

/// Whether it is flagged that seat 3 settles a frame from which it and the others `out` are then struck.
fn undoing_is_flagged(out: &[usize], liars: &str, keys: &str) -> bool {
    let outs = Vec::from_iter(out.iter().map(|&seat| (seat, 306, Some(930))));
    let kill = BACK_IN_TIME.replace("[3]", &format!("{out:?}"));
    let lies =
        if liars.is_empty() { "".into() } else { lie("black_hole", 1.0).replace("[7]", liars) };
    let race = Fixture::new(&format!("{kill}\n{lies}"), &outs).with_keys(keys);
    race.insert(3, 305, vec![settle(306, &[])]).verdict().to_string().contains("were then undone")
}

#[test]
fn promise_2_without_a_liar_no_settled_frame_is_undone_however_far_or_many_the_seats() {
    assert!(undoing_is_flagged(&[3], "", ""));
    assert!(undoing_is_flagged(&[3], "", "network.delay_ms = [[300]]"));
    assert!(undoing_is_flagged(&[0, 1, 2, 3], "", ""));
}

#[test]
fn promise_2_only_several_liars_who_with_the_struck_are_over_half_of_the_members_may_undo_one() {
    assert!(undoing_is_flagged(&[1, 2, 3], "[7]", ""), "one liar is withstood on any network");
    assert!(undoing_is_flagged(&[2, 3], "[6, 7]", ""), "four are only half");
    assert!(!undoing_is_flagged(&[1, 2, 3], "[6, 7]", ""));
    assert!(!undoing_is_flagged(&[1, 2, 3], "[7]", "config.finality = 'trusting'"));
    assert!(undoing_is_flagged(&[2, 3], "[7]", "config.finality = 'trusting'"));
}

#[test]
fn promise_2_a_spoiled_game_is_no_excuse_for_undoing_inputs() {
    let race = Fixture::new(&format!("{BACK_IN_TIME}\n{GLITCH}"), &[(3, 306, Some(930))]);
    breaks(race.insert(3, 305, vec![settle(306, &[])]), "were then undone");
}

#[test]
fn promise_3_a_steady_seat_on_a_good_line_keeps_the_fixed_delay() {
    let flagged = |seat| {
        let race = Fixture::new(BACK_IN_TIME, &[(3, 306, Some(930))]);
        let race = race.insert(seat, 1000, vec![Entry::Delay { frames: 9 }]);
        race.verdict().to_string().contains("took a longer delay")
    };
    assert!(flagged(2) && !flagged(3));
}

#[test]
fn promise_2_settled_frames_are_never_given_up_by_a_healthy_peer() {
    let gap = |entry: &Entry| matches!(entry, Settle { frame: Frame(9), .. });
    breaks(Fixture::calm().without(4, gap), "frame 10: settled out of order");
    breaks(Fixture::calm().insert(4, 9, vec![settle(9, &[])]), "frame 9: settled out of order");
    for why in [LoadReason::Rejoin, LoadReason::Repair] {
        let load = vec![Load { snapshot: certified(120), why }];
        breaks(Fixture::calm().insert(4, 120, load), "seat 4, frame 120: loaded a snapshot while");
    }
}

#[test]
fn promise_2_a_sound_seat_never_repairs_though_half_the_seats_share_another_state() {
    let healthy = |seats: &str, alike: std::ops::Range<usize>, at: i32, why| {
        let race = Fixture::new(&format!("kind='diverge', seats={seats}, at_s=5.0"), &[]);
        let race = alike.fold(race, |race, index| race.edit(index, wrong_state(300..=LAST)));
        let load = vec![Load { snapshot: certified(120), why }];
        race.insert(0, at, load).verdict().to_string().contains("loaded a snapshot while healthy")
    };
    assert!(healthy("[4,5,6,7]", 4..8, 400, LoadReason::Repair));
    assert!(healthy("[4,5,6,7]", 4..8, 400, LoadReason::Rejoin));
    assert!(healthy("[4,5,6,7]", 4..8, 359, LoadReason::Repair), "before their first bad vote");
    assert!(healthy("[4,5,6,7]", 5..8, 400, LoadReason::Repair), "only three are alike");
    assert!(healthy("[5,6,7]", 5..8, 400, LoadReason::Repair));
}

#[test]
fn promise_3_settled_inputs_are_the_signed_ones() {
    let changed = Fixture::calm().edit_all(settled_input(40, 5, flip));
    breaks(changed, "promise 3, seat 0, frame 40: settled an input that seat 5 did not sign");
    let unsigned = |entry: &Entry| matches!(entry, Input { frame: Frame(40), .. });
    breaks(Fixture::calm().without(5, unsigned), "seat 5 did not sign");
    let both = [true, false].map(|value| Input { frame: Frame(40), value }).to_vec();
    breaks(Fixture::calm().insert(5, 34, both), "seat 5, frame 40: signed two");
}

#[test]
fn promise_3_a_kill_may_take_the_last_input_lines() {
    let tail = |entry: &Entry| matches!(entry, Input { frame: Frame(290..=306), .. });
    holds(rejoined().without(3, tail));
    breaks(rejoined().without(3, tail).edit(1, settled_input(300, 3, flip)), "frame 300: differs");
}

#[test]
fn promise_3_a_power_cut_may_take_all_lines_of_a_real_process() {
    let cut = |clock: Option<&str>| {
        let mut race = rejoined();
        (race.record.scenario, race.record.faults) = (None, Vec::new());
        let trace = &mut race.record.traces[seat(3)];
        let second = trace.iter().rposition(|it| matches!(it.entry, Entry::Start { .. })).unwrap();
        trace.drain(..second);
        trace[0].entry = Entry::Start { clock: clock.map(Into::into) };
        race
    };
    holds(cut(Some("host")));
    holds(cut(Some("host")).edit_all(settled_input(2, 3, flip)));
    breaks(cut(Some("host")).edit(1, settled_input(100, 3, flip)), "frame 100: differs");
    breaks(cut(None), "seat 3 did not sign");
}

/// Seat 3's process was launched late. It is readmitted at frame 420, and its trace has no input before 430.
#[test]
fn promise_3_a_latecomer_has_no_forerunner_to_have_signed_for_it() {
    let late = |faults, first| {
        let mut race = Fixture::new(faults, &[(3, 0, Some(420))]);
        race.record.traces[seat(3)].retain(|it| it.t >= time(400));
        on_one_host(race).without(3, |it| matches!(it, Input { frame, .. } if frame.0 < first))
    };
    holds(late("", 420));
    breaks(late("", 430), "frame 420: settled an input that seat 3 did not sign");
    holds(late("kind='kill', seats=[3], at_s=0.0, for_s=6.6", 430));
}

/// One that is back at once signs frames that its forerunner has signed too, and those are the ones that count.
#[test]
fn promise_3_so_it_may_though_the_next_process_signs_the_same_frames() {
    let tail = |entry: &Entry| matches!(entry, Input { frame: Frame(290..=306), .. });
    let signs = |frames: std::ops::Range<i32>| {
        Vec::from_iter(frames.map(|frame| Input { frame: Frame(frame), value: false }))
    };
    holds(rejoined().without(3, tail).insert(3, 915, signs(280..306)));
    let unsigned = rejoined().without(3, tail).edit_all(settled_input(289, 3, flip));
    breaks(unsigned, "frame 289: settled an input that seat 3 did not sign");
}

/// Frame 206 is the last that anyone had signed at the restart, and the most extra delay is 10.
#[test]
fn promise_3_no_input_beyond_the_reach_of_a_killed_process_counts_before_a_readmission() {
    let load = Load { snapshot: certified(120), why: LoadReason::Rejoin };
    let race = Fixture::calm().insert(3, 200, vec![Entry::Start { clock: None }, load]);
    breaks(race, "seat 3, frame 217: restarted, and its input counted before its readmission");
}

#[test]
fn promise_3_two_histories_may_differ_on_whether_an_input_counts_but_not_on_what_it_was() {
    let flagged = |change| {
        let faults = format!("{BACK_IN_TIME}\n{}", lie("equivocate", 16.0));
        let race =
            Fixture::new(&faults, &[(3, 306, Some(930))]).edit(0, settled_input(960, 7, flip));
        race.edit(1, settled_input(970, 3, change))
            .verdict()
            .to_string()
            .contains("frame 970: differs")
    };
    assert!(flagged(flip) && !flagged(|_| None));
}

#[test]
fn promise_3_inputs_are_dropped_exactly_as_ruled() {
    breaks(Fixture::calm().edit_all(settled_input(40, 5, |_| None)), "frame 40: counted seats");
    let counted = settled_input(306, 3, |_| Some(true));
    breaks(rejoined().edit(1, counted), "seat 1, frame 306: counted seats");
}

#[test]
fn promise_3_only_a_seat_that_dropped_out_may_leave_lines_that_do_not_stand() {
    let ran_on = || rejoined().insert(3, 305, vec![settle(306, &[])]);
    breaks_only(ran_on().edit(3, wrong_state(306..=306)), Promise::Rollback);
    breaks(ran_on().edit(3, wrong_state(305..=306)), "seat 3, frame 305: settled state");
    breaks(rejoined().edit(3, wrong_state(900..=900)), "seat 3, frame 900: settled state");
}

/// Seat 3 counts its own input from frame 600 on, which the others drop. It is suspended `later`, and
/// goes back after `strayed` frames.
fn ran_on(later: i32, strayed: i32) -> Fixture {
    let race = Fixture::new(BACK_IN_TIME, &[(3, 600 + later, Some(930))]);
    let others = [0, 1, 2, 4, 5, 6, 7].into_iter();
    let race = others.fold(race, |race, it| race.with_drop(it, 3, 600, later as u32));
    let beyond = (600 + later..=600 + strayed).map(|frame| settle(frame, &[]));
    race.insert(3, 599 + later, beyond.collect())
}

#[test]
fn promise_3_a_seat_strays_for_three_seconds_at_most_and_is_suspended_by_then() {
    let differs = |race: Fixture| race.verdict().to_string().contains("dropped the inputs of");
    assert!(!differs(ran_on(180, 180)));
    assert!(differs(ran_on(181, 180)) && differs(ran_on(30, 181)));
}

#[test]
fn promise_3_in_a_race_that_breaks_off_the_others_drops_stand_for_a_suspension() {
    let differs = |witnesses: &[usize], first: i32, last: i32| {
        let spiky = no_result(Fixture::new(GONE, &[(3, 306, None)]).with_keys(SPIKY));
        let frames = (last + 1 - first) as u32;
        let race = witnesses.iter().fold(spiky, |race, &it| race.with_drop(it, 4, first, frames));
        race.verdict().to_string().contains("dropped the inputs of")
    };
    let others = [0, 1, 2, 5, 6, 7];
    assert!(!differs(&others, LAST - 180, LAST));
    assert!(differs(&others, LAST - 181, LAST) && differs(&others[..3], LAST - 9, LAST));
    assert!(differs(&others, LAST - 180, LAST - 180), "it was late once, and raced on");
}

/// Seat 3 is out for a while, but follows the race as its neighbour does, and never loads.
fn following(out: i32, back: i32) -> Fixture {
    let mut race = Fixture::new("", &[(3, out, Some(back))]);
    race.record.traces[seat(3)] = race.record.traces[seat(2)].clone();
    race
}

#[test]
fn promise_3_a_stray_that_is_told_of_its_readmission_must_be_right_again() {
    let (out, back) = (LAST - 170, LAST - 100);
    let race = following(out, back).edit(3, settled_input(out, 3, |_| Some(true)));
    let verdict = race.edit(3, wrong_state(out..=LAST - 1)).verdict().to_string();
    assert!(verdict.contains("settled state"), "{verdict}");
}

#[test]
fn promise_3_a_watcher_may_be_wrong_in_the_frame_of_its_return_only_until_it_is_told_of_that() {
    let flagged = |told: bool| {
        let load = Load { snapshot: certified(840), why: LoadReason::Rejoin };
        let again =
            [load].into_iter().chain((841..=930).map(|it| settle(it, &[(3, 306, Some(930))])));
        let race = following(306, 930).edit(3, settled_input(930, 3, |_| None));
        let is_readmission =
            |it: &Entry| matches!(it, Entry::Ruling(it) if it.kind == Change::Readmit);
        miscounts(race.without(3, |it| !told && is_readmission(it)).insert(3, 930, again.collect()))
    };
    assert!(flagged(true) && !flagged(false));
}

#[test]
fn promise_2_a_seat_that_was_just_readmitted_may_jump_ahead_but_not_go_back() {
    let healthy = |at, to| {
        let load = vec![Load { snapshot: certified(to), why: LoadReason::Rejoin }];
        let race = following(306, 930).insert(3, at, load);
        race.verdict().to_string().contains("while healthy")
    };
    assert!(!healthy(1000, 1080) && healthy(1050, 1080));
    assert!(healthy(1000, 960));
}

#[test]
fn promise_2_a_reload_on_a_poor_line_at_the_finish_excuses_no_wrong_frame() {
    let reloads = |keys, at: i32| {
        let load = Load { snapshot: certified(at / 120 * 120), why: LoadReason::Rejoin };
        let again = (at / 120 * 120 + 1..=at).map(|frame| settle(frame, &[]));
        Fixture::calm().with_keys(keys).insert(3, at, [load].into_iter().chain(again).collect())
    };
    holds(reloads(SPIKY, LAST - 60));
    breaks(reloads(SPIKY, LAST - 61), "while healthy");
    breaks(reloads("", LAST - 60), "while healthy");
    let mut spoil = Some(wrong_state(LAST - 50..=LAST - 50));
    let first_time_only = |entry: &mut Entry| match entry {
        Load { .. } => spoil = None,
        _ => spoil.iter_mut().for_each(|spoil| spoil(entry)),
    };
    breaks(reloads(SPIKY, LAST - 50).edit(3, first_time_only), "settled state");
}

#[test]
fn promise_2_a_seat_may_go_back_over_frames_that_it_only_watched() {
    let healthy = |watched_until| {
        let watch = |race: Fixture, at| race.edit(3, settled_input(at, 3, |_| None));
        let race = (930..=watched_until).fold(following(306, 930), watch);
        let load = vec![Load { snapshot: certified(840), why: LoadReason::Rejoin }];
        race.insert(3, 950, load).verdict().to_string().contains("while healthy")
    };
    assert!(!healthy(950) && healthy(940));
}

/// Seat 3 is cut at `cut`, and seat 1 counts it there all the same, having `heard` of that or not.
fn overran(fault: &str, cut: i32, heard: bool) -> Fixture {
    Fixture::new(&format!("{GONE}\n{fault}"), &[(3, cut, None)])
        .without(1, |entry| !heard && matches!(entry, Entry::Ruling(_)))
        .edit(1, settled_input(cut, 3, |_| Some(true)))
}

fn miscounts(race: Fixture) -> bool {
    race.verdict().to_string().contains("counted seats")
}

#[test]
fn promise_3_a_race_that_breaks_off_may_lack_its_last_rulings_but_not_one_history() {
    let leave_out = |race: Fixture, witnesses: usize, from: i32| {
        (0..witnesses).fold(race, |race, index| {
            race.edit(index, |entry| match entry {
                Settle { frame, inputs, .. } if frame.0 >= from => inputs[seat(7)] = None,
                _ => {}
            })
        })
    };
    let cut_short = || no_result(Fixture::new(GONE, &[(3, 306, None)]));
    assert!(!miscounts(leave_out(cut_short(), 8, LAST - 120)));
    assert!(miscounts(leave_out(cut_short(), 8, LAST - 121)), "they raced on too long");
    assert!(miscounts(leave_out(cut_short(), 7, LAST)), "one seat counted it");
    let blinked = format!("{GONE}\nkind='pause', seats=[0,1,2], at_s=1.0, for_s=0.1");
    let blinked = no_result(Fixture::new(&blinked, &[(3, 306, None)]));
    assert!(miscounts(leave_out(blinked, 8, 306)), "a short pause keeps no quorum apart");
    let shaky = format!("{GONE}\nkind='cut', seats=[0,1,2], at_s=1.0");
    let shaky = || no_result(Fixture::new(&shaky, &[(3, 306, None)]));
    assert!(!miscounts(leave_out(shaky(), 8, 306)), "no quorum may have met again");
    assert!(miscounts(leave_out(shaky(), 8, 305)) && miscounts(leave_out(shaky(), 7, 900)));
    assert!(miscounts(leave_out(cut_short(), 1, LAST)), "one seat left it out alone");
    assert!(miscounts(leave_out(Fixture::calm(), 8, LAST)), "they finished");
}

#[test]
fn promise_3_a_racing_seat_never_misses_a_suspension_however_it_is_held_up_at_the_finish() {
    let paused = "kind='pause', seats=[1], at_s=39.0, for_s=3.0";
    for (fault, heard) in [(paused, false), (paused, true), ("", false)] {
        assert!(miscounts(overran(fault, LAST - 10, heard)));
        assert!(miscounts(no_result(overran(fault, LAST - 180, heard))));
    }
    let dropped = Fixture::new(paused, &[]).edit(1, settled_input(LAST, 3, |_| None));
    assert!(miscounts(dropped), "it dropped an input by itself");
}

#[test]
fn promise_3_a_restarted_process_may_not_miss_a_cut_even_if_it_only_watches() {
    for heard in [false, true] {
        let restarted =
            || overran("", 900, heard).insert(1, 800, vec![Entry::Start { clock: None }]);
        assert!(miscounts(restarted()));
        assert!(miscounts(restarted().without(1, |entry| matches!(entry, Input { .. }))));
    }
}

#[test]
fn promise_1_a_sound_seat_is_not_divergent() {
    let divergent = |entry: &mut Entry| {
        if let Entry::Ruling(ruling) = entry {
            ruling.why = Some(Why::Divergent);
        }
    };
    breaks(Fixture::new(GONE, &[(3, 306, None)]).edit_all(divergent), "its game was sound");
}

#[test]
fn promise_3_rulings_agree() {
    let later = |entry: &mut Entry| {
        if let Entry::Ruling(ruling) = entry {
            ruling.frame = ruling.frame + 1;
        }
    };
    breaks(rejoined().edit(1, later), "seat 1, frame 307: has the ruling");
    let readmit = |entry: &Entry| matches!(entry, Entry::Ruling(r) if r.kind == Change::Readmit);
    breaks(rejoined().without(1, readmit), "seat 1, frame 930: finished without the ruling");

    let reread = vec![Entry::Start { clock: None }, fixture::end(crate::trace::Outcome::Finished)];
    let restarted = || rejoined().insert(1, LAST + 1000, reread.clone());
    holds(restarted());
    breaks(restarted().without(1, readmit), "seat 1, frame 930: finished without the ruling");
}

#[test]
fn promise_3_a_restart_signs_only_once_caught_up_and_counts_only_once_readmitted() {
    let signs = |frame| vec![Input { frame: Frame(frame), value: false }];
    let mut hasty = rejoined();
    let trace = &mut hasty.record.traces[seat(3)];
    let load = trace.iter().position(|line| matches!(line.entry, Load { .. })).unwrap();
    trace.insert(load, Line { t: trace[load].t, entry: signs(916).remove(0) });
    breaks(hasty, "seat 3, frame 916: restarted, and signed an input before it had caught up");

    let offering = || rejoined().insert(3, 915, signs(921));
    holds(offering());
    let counted = offering().edit_all(settled_input(921, 3, |_| Some(false)));
    breaks(counted, "seat 3, frame 921: restarted, and its input counted before its readmission");
}

#[test]
fn promise_3_equivocation_voids_the_race() {
    holds(voided(equivocated(600), 7));
    breaks(equivocated(600), "frame 600: steady seats settled different inputs");
    breaks(Fixture::new(&lie("equivocate", 10.0), &[]), "equivocated by this frame");
    breaks(equivocated(LAST - 5), "steady seats settled different inputs");
    let cut_off = format!("{}\nkind='cut', seats=[0], at_s=40.1", lie("equivocate", 40.0));
    let unheard = Fixture::new(&cut_off, &[]).edit(0, settled_input(LAST - 5, 7, flip));
    breaks(unheard.edit(0, wrong_state(LAST - 5..=LAST)), "two histories, and it is not void");
    breaks(voided(equivocated(600), 7).edit(1, wrong_state(599..=599)), "frame 599: settled state");
}

#[test]
fn promise_3_a_fork_between_two_seats_voids_the_race_though_no_quorum_heard_them_just_then() {
    let faults =
        format!("{}\nkind='cut', seats=[2,3,4,5], at_s=10.0, for_s=1.0", lie("equivocate", 10.0));
    let race = Fixture::new(&faults, &[]).edit(0, settled_input(600, 7, flip));
    breaks(race, "frame 600: steady seats settled different inputs");
}

#[test]
fn promise_1_a_liar_that_has_not_forked_is_no_ground_for_calling_a_seat_divergent() {
    let faults =
        format!("{}\nkind='pause', seats=[3], at_s=5.0, for_s=11.0", lie("equivocate", 39.0));
    let race = Fixture::new(&faults, &[(3, 306, None)]).edit_all(|entry| match entry {
        Entry::Ruling(it) if it.kind == Change::Remove => {
            it.why = Some(skidline_sync::Why::Divergent)
        }
        _ => {}
    });
    breaks(race, "was removed as divergent, though its game was sound");
}

#[test]
fn promise_1_the_bad_lines_of_others_are_no_ground_for_a_removal() {
    let lossy = Vec::from_iter((0..5).map(|it| format!("{{ seat = {it}, loss = 0.25 }}")));
    let race = Fixture::new("", &[(6, 500, None)]);
    breaks(
        race.with_keys(&format!("seat = [{}]", lossy.join(","))),
        "seat 6, frame 500: was removed",
    );
    let delayed = "kind='delay', seats=[0,1,2,3,4], at_s=5.0, for_s=20.0, ms=400";
    breaks(Fixture::new(delayed, &[(6, 500, None)]), "seat 6, frame 500: was removed");
}

#[test]
fn promise_2_slow_physics_on_a_wired_line_is_no_reason_to_load_at_the_finish() {
    let load = vec![Load { snapshot: certified(2400), why: LoadReason::Rejoin }];
    let race = Fixture::calm().with_keys("seat = [{ seat = 3, step_us = 6000 }]");
    breaks(race.insert(3, 2400, load), "loaded a snapshot while healthy");
}

#[test]
fn promise_4_a_removed_seat_is_told_so_on_a_thin_line_too() {
    let race = Fixture::new("kind='pause', seats=[3], at_s=5.0, for_s=13.0", &[(3, 306, None)]);
    let race = race.without(3, |entry| matches!(entry, End(_)));
    let race = race.insert(3, LAST + 600, vec![fixture::end(NoQuorum)]);
    breaks(race.with_keys("seat = [{ seat = 3, uplink_kbit = 300 }]"), "was not told");
}

#[test]
fn promise_4_only_certified_snapshots_are_loaded() {
    let false_hash = certificate(840, |held| held.hash = WRONG);
    breaks(rejoined().edit(3, false_hash), "promise 4, seat 3, frame 840: loaded a snapshot, but");
    let few = certificate(840, |held| held.signers = Seats::first(4));
    breaks(rejoined().edit(3, few), "are no quorum");
    breaks(rejoined().edit(3, certificate(840, |held| *held = certified(839))), "no checkpoint");
}

#[test]
fn promise_4_back_in_time_is_readmitted() {
    let removed = || Fixture::new(BACK_IN_TIME, &[(3, 306, None)]);
    breaks(removed(), "seat 3, frame 306: was removed, though away for only 9.5 s");
    breaks((0..8).fold(removed(), |race, index| race.without(index, is_removal)), "is still out");
}

#[test]
fn promise_4_no_seat_is_out_for_longer_than_its_trouble_and_the_time_to_rejoin() {
    // The fault ends at frame 870, and the new process starts 20 frames before it is readmitted.
    let flagged = |race: Fixture| {
        let race = (0..8).fold(race, |race, index| race.without(index, is_removal));
        race.with_keys(SPIKY).verdict().to_string().contains("is still out")
    };
    let after_a_kill = |outs: &[fixture::Out]| flagged(Fixture::new(BACK_IN_TIME, outs));
    assert!(!after_a_kill(&[(3, 306, Some(930))]));
    assert!(after_a_kill(&[(3, 306, Some(930)), (3, 1300, None)]), "out again, and for good");
    assert!(after_a_kill(&[(3, 1300, None)]), "put out late, and never let back");
    assert!(
        after_a_kill(&[(3, 100, Some(250)), (3, 1300, None)]),
        "let back only before the fault"
    );
    assert!(
        after_a_kill(&[(3, 306, Some(930)), (3, 1100, None)]),
        "out again soon after the fault"
    );
    assert!(after_a_kill(&[(3, 306, Some(930)), (3, 940, None)]), "let back in name only");
    let removed = Fixture::new(BACK_IN_TIME, &[(3, 306, Some(930)), (3, 1300, None)]);
    breaks(removed, "seat 3, frame 1300: was removed, though");

    assert!(!flagged(following(306, 600)) && flagged(following(306, 630)), "no fault names it");
    assert!(!flagged(following(306, 720).with_outage(3, 300, 2000)));
    assert!(flagged(following(306, 750).with_outage(3, 300, 2000)));
    let held = |back| following(306, back).with_hold(3, 420, 2000);
    assert!(!flagged(held(720).with_hold(2, 400, 20)) && flagged(held(750).with_hold(2, 400, 20)));
}

#[test]
fn promise_4_brief_holds_may_slow_a_return_but_not_prevent_it() {
    let flagged = |back| {
        let holds = (300..LAST).step_by(120);
        let race = holds.fold(following(306, back), |race, at| race.with_hold(3, at, 20));
        race.verdict().to_string().contains("is still out")
    };
    assert!(!flagged(890) && flagged(960));
}

#[test]
fn promise_4_heavy_physics_and_a_long_queue_may_slow_a_return_but_not_prevent_it() {
    let flagged = |race: Fixture, own: &str| {
        let race = (0..8).fold(race, |race, index| race.without(index, is_removal));
        let verdict = race.with_keys(&format!("seat = [{{ seat = 3, {own} }}]")).verdict();
        verdict.to_string().contains("is still out")
    };
    for own in ["step_us = 3000", "queue_ms = 1000"] {
        assert!(!flagged(following(306, 700), own) && flagged(following(306, 900), own), "{own}");
        let never =
            Fixture::new("kind='pause', seats=[3], at_s=33.0, for_s=1.0", &[(3, 1986, None)]);
        assert!(flagged(never, own), "{own}");
    }
}

#[test]
fn promise_4_no_seat_may_stay_out_for_being_far_from_the_others() {
    let flagged = |regions: &str, ms: u32| {
        let race = Fixture::new(BACK_IN_TIME, &[(3, 306, None)]).with_keys(&format!(
            "network = {{ region = {regions}, delay_ms = [[0, {ms}], [{ms}, 0]] }}"
        ));
        let race = (0..8).fold(race, |race, index| race.without(index, is_removal));
        race.verdict().to_string().contains("is still out")
    };
    let (four, five) = ("[1, 1, 1, 1, 0, 0, 0, 0]", "[1, 1, 1, 1, 1, 0, 0, 0]");
    assert!(flagged(four, 133) && flagged(four, 200) && flagged(five, 134));
}

#[test]
fn promise_3_a_steady_seat_on_a_good_line_loses_no_input_and_is_never_put_out() {
    let dropped = |race: Fixture| (0..8).fold(race, |race, it| race.with_drop(it, 3, 500, 1));
    let benched = |faults: &str| Fixture::new(faults, &[(3, 306, Some(420))]);
    let three = "kind='lie', lie='accuse', seats=[5,6,7], at_s=1.0";
    for faults in ["", three] {
        breaks(dropped(Fixture::new(faults, &[])), "seat 3, frame 500: lost an input, though");
        breaks(benched(faults), "seat 3, frame 306: was put out, though steady");
    }
    holds(dropped(Fixture::calm().with_keys(SPIKY)));
    holds(benched("").with_keys(SPIKY));
    holds(dropped(Fixture::new("kind='pause', seats=[3], at_s=8.2, for_s=0.1", &[])));
    let no_steady_quorum = "kind='pause', seats=[4,5,6,7], at_s=8.2, for_s=0.1";
    holds(dropped(Fixture::new(no_steady_quorum, &[])));
}

#[test]
fn promise_3_a_restart_that_no_fault_caused_excuses_nothing() {
    holds(Fixture::new("kind='kill', seats=[3], at_s=5.0, for_s=0.2", &[(3, 306, Some(340))]));
    breaks(Fixture::new("", &[(3, 306, Some(340))]), "seat 3, frame 306: was put out");
}

#[test]
fn promise_3_a_hold_by_the_machine_excuses_just_what_a_pause_does() {
    let lost = |race: Fixture| {
        let race = (0..8).fold(race, |race, it| race.with_drop(it, 3, 500, 1));
        race.verdict().to_string().contains("seat 3, frame 500: lost an input")
    };
    for (until, is_near) in [(430, false), (440, true), (500, true), (507, true), (510, false)] {
        let at_s = f64::from(until) / 60.0 - 0.1;
        let paused = Fixture::new(&format!("kind='pause', seats=[3], at_s={at_s}, for_s=0.1"), &[]);
        assert_eq!(lost(paused), !is_near, "a pause until frame {until}");
        assert_eq!(
            lost(Fixture::calm().with_hold(3, until, 100)),
            !is_near,
            "a hold until {until}"
        );
    }
    assert!(lost(Fixture::calm().with_hold(2, 500, 100)), "another seat was held");
    assert!(!following(306, 420).with_hold(3, 320, 400).verdict().to_string().contains("put out"));
    breaks(following(306, 420), "seat 3, frame 306: was put out");

    let removed = |ms| {
        Fixture::new("", &[(3, 306, None)]).with_hold(3, 305, ms).with_hold(2, 300, 20).verdict()
    };
    assert!(removed(4000).to_string().contains("was removed, though away for only 4.0 s"));
}

#[test]
fn a_real_machine_is_held_to_the_same_scheduling_delay_as_a_simulated_one() {
    let woken = |p99| {
        let race = (0..8).fold(Fixture::calm(), |race, it| race.with_drop(it, 3, 500, 1));
        race.edit(3, |entry| {
            if let Entry::End(end) = entry {
                end.wake_late_us = Some(crate::trace::WakeLate { p99, max: p99 });
            }
        })
    };
    breaks(woken(20_000), "seat 3, frame 500: lost an input");
    holds(woken(20_001));
}

#[test]
fn a_busy_machine_excuses_no_wrong_answer() {
    let busy = |race: Fixture| {
        race.edit_all(|entry| {
            if let Entry::End(end) = entry {
                end.wake_late_us = Some(crate::trace::WakeLate { p99: 25_000, max: 25_000 });
            }
        })
    };
    breaks(busy(Fixture::new("", &[(2, 500, None)])), "was removed, though steady");
    breaks(busy(Fixture::new(&lie("bad_hash", 5.0), &[])), "seat 7, frame 600: still races");
    breaks(busy(equivocated(300)), "yet the race is not void");
    breaks(busy(no_result(Fixture::calm())), "no result, though");
    let away = |s| busy(Fixture::new(&format!("{GONE}, for_s={s}"), &[(3, 306, None)]));
    breaks(away("8.0"), "was removed, though away for only 8.0 s");
    breaks(away("10.0"), "was removed, though away for only 10.0 s");
}

#[test]
fn promise_1_only_a_flood_that_lasts_a_window_excuses_a_removal() {
    let flagged = |for_s: f64| {
        let flood = format!("{}, others=[0,1,2,3], for_s={for_s:.1}", lie("flood", 5.0));
        let race = Fixture::new(&flood, &[(4, 500, None)]);
        let verdict = race.with_keys("network.downlink_kbit = 2000").verdict();
        verdict.to_string().contains("seat 4, frame 500: was removed, though")
    };
    assert!(flagged(9.0) && flagged(10.0) && !flagged(10.1));
}

#[test]
fn promise_1_a_void_excuses_only_the_record_of_a_removal() {
    let named = |outs| {
        let race = Fixture::new(&lie("bad_hash", 5.0), outs);
        let is_cut_off = |entry: &Entry| match entry {
            Settle { frame, .. } => frame.0 > 660,
            _ => matches!(entry, Entry::Ruling(_)),
        };
        let race = (0..8).fold(race, |race, index| race.without(index, is_cut_off));
        voided(race, 7).verdict().to_string().contains("still races")
    };
    assert!(named(&[]) && !named(&[(7, 600, None)]));
}

#[test]
fn promise_1_a_seat_that_is_heard_is_never_timed_out() {
    let flagged = |faults: &str, own: &str| {
        let race = Fixture::new(faults, &[(3, 306, None)]).edit_all(|entry| match entry {
            Entry::Ruling(ruling) if ruling.kind == Change::Remove => {
                ruling.why = Some(Why::TimedOut)
            }
            _ => {}
        });
        let verdict = race.with_keys(&format!("seat = [{{ seat = 3, {own} }}]")).verdict();
        verdict.to_string().contains("seat 3, frame 306: was timed out, though it was heard")
    };
    assert!(flagged("", "step_us = 20000"));
    assert!(flagged(DOWNLOAD, "downlink_kbit = 1000, queue_ms = 600"));
    assert!(!flagged(DOWNLOAD, "downlink_kbit = 1000, queue_ms = 1100"), "its queue is too long");
    assert!(!flagged("", "step_us = 20000, loss = 0.5"), "it may have gone unheard");
    assert!(!flagged(GONE, "step_us = 20000"), "it was killed");
    assert!(flagged("kind='cut', seats=[0], at_s=5.0", "step_us = 20000"), "the rest hear it");
    assert!(!flagged("kind='cut', seats=[3], at_s=5.0", "step_us = 20000"), "it is cut off");
}

#[test]
fn promise_4_a_seat_races_again_two_seconds_after_its_queue_has_drained() {
    // The download ends at frame 420, and the queue holds 36 frames more.
    let back_at = |frame, kbit: u32| {
        Fixture::new(DOWNLOAD, &[(3, 306, Some(frame))])
            .with_keys(&format!("seat = [{{ seat = 3, downlink_kbit = {kbit}, queue_ms = 600 }}]"))
    };
    holds(back_at(576, 1000));
    breaks(back_at(577, 1000), "promise 4, seat 3, frame 576: is still out, two seconds after");
    holds(back_at(577, 900));
}

#[test]
fn promise_3_no_lie_excuses_leaving_out_an_honest_input() {
    for name in ["double_vote", "equivocate", "link_fork"] {
        let misled =
            || Fixture::new(&lie(name, 5.0), &[]).edit(1, settled_input(LAST, 6, |_| None));
        assert!(miscounts(misled()) && miscounts(voided(misled(), 7)), "{name}");
        assert!(miscounts(no_result(misled())), "{name}");
    }
}

#[test]
fn promise_3_forked_verdicts_explain_only_what_comes_after_the_lie() {
    let flagged = |frame| {
        let race = Fixture::new(&lie("adversary", 5.0), &[]);
        miscounts(voided(race.edit(1, settled_input(frame, 6, |_| None)), 7))
    };
    assert_eq!([100, LAST].map(flagged), [true, false]);
}

#[test]
fn promise_4_an_outage_that_runs_on_into_a_fault_counts_toward_the_window() {
    let flagged_after = |faults: &str, frame, ms| {
        let race = Fixture::new(faults, &[(3, 306, None)]).with_outage(3, frame, ms);
        race.verdict().to_string().contains("was removed, though away")
    };
    assert!(!flagged_after(BACK_IN_TIME, 260, 700));
    assert!(flagged_after(BACK_IN_TIME, 280, 400), "the two together are within the window");
    assert!(flagged_after(BACK_IN_TIME, 200, 700), "it was heard in between");
    assert!(flagged_after("kind='pause', seats=[3], at_s=5.0, for_s=1.0", 260, 700));
    assert!(flagged_after("", 300, 10_000) && !flagged_after("", 300, 10_200));
}

#[test]
fn promise_4_back_too_late_is_refused_and_ranked_last() {
    let late = "kind='kill', seats=[3], at_s=5.0, for_s=12.0";
    breaks(Fixture::new(late, &[(3, 306, Some(1080))]), "yet not removed");
    let refused = || Fixture::new(late, &[(3, 306, None)]);
    holds(refused().insert(3, 305, vec![Entry::Start { clock: None }, fixture::end(Removed)]));
    breaks(refused(), "was not told");

    let two = format!("{GONE}\nkind='kill', seats=[4], at_s=20.0");
    let two = || Fixture::new(&two, &[(3, 306, None), (4, 1206, None)]);
    holds(two());
    breaks(two().edit_results(ranking(|r| r.swap(6, 7))), "seat 3, frame 306: was removed, yet");
    breaks(two().edit_results(ranking(|r| r.swap(5, 6))), "seat 4, frame 1206: was removed, yet");
}

#[test]
fn promise_4_twelve_seconds_away_is_too_long_in_the_last_third_too_if_the_race_goes_on() {
    let flagged = |at_s: f64| {
        let pause = format!("kind='pause', seats=[3], at_s={at_s:.1}, for_s=6.0");
        let race = Fixture::new(&pause, &[]).with_keys("config.rejoin_window_s = 4");
        race.verdict().to_string().contains("yet not removed")
    };
    assert!(flagged(31.0) && !flagged(32.0));
}

#[test]
fn promise_4_a_leaver_is_back_only_if_it_quit_after_the_finish_and_its_last_vote_came_in_time() {
    let flagged = |cut_at_s: f64, quit_at_s: f64, voted_on| {
        let cut = format!("at_s={cut_at_s:.1}, for_s={:.1}", 40.3 - cut_at_s);
        let faults = format!(
            "kind='cut', direction='out', seats=[3], {cut}\nkind='quit', seats=[3], at_s={quit_at_s:.1}"
        );
        let mut race = Fixture::new(&faults, &[]).with_keys("config.rejoin_window_s = 20");
        let lines = race.record.traces.0.iter_mut().flatten();
        lines.filter(|it| matches!(it.entry, End(_))).for_each(|it| it.t += 1_000_000);
        let race = race.insert(3, LAST, vec![Entry::Vote { frame: Frame(voted_on), fair: true }]);
        race.verdict().to_string().contains("yet not removed")
    };
    assert!(!flagged(25.0, 40.2, LAST));
    assert!(flagged(25.0, 40.1, LAST), "it quit before the finish");
    assert!(flagged(25.0, 40.2, LAST - 10), "it cast no vote on the last frame");
    assert!(flagged(18.0, 40.2, LAST), "its window was over");
}

#[test]
fn promise_4_nobody_is_timed_out_before_the_window_is_over_even_if_it_never_comes_back() {
    // The removal is told at frame 926, which is 10.4 s after 5 s.
    let early = |at_s: f64| {
        let race = Fixture::new(&format!("kind='kill', seats=[3], at_s={at_s}"), &[(3, 306, None)]);
        race.verdict().to_string().contains("was removed, though away")
    };
    assert!(!early(5.4) && early(5.6));
}

#[test]
fn promise_4_seats_that_were_cut_off_together_bring_news_of_one_another() {
    let flagged = |seats: &str| {
        let faults = format!(
            "kind='cut', seats={seats}, at_s=20.0, for_s=9.0\nkind='pause', seats=[3], at_s=28.0, for_s=9.0"
        );
        Fixture::new(&faults, &[]).verdict().to_string().contains("yet not removed")
    };
    assert!(flagged("[3]") && !flagged("[3,4]"));
}

#[test]
fn promise_5_there_is_one_result_and_everyone_who_finished_has_it() {
    let spoiled = |change: fn(&mut Option<Result<crate::evidence::Verified, String>>)| {
        let mut race = Fixture::calm();
        change(&mut race.results[seat(6)]);
        race
    };
    breaks(spoiled(|held| *held = None), "promise 5, seat 6: ended finished, but has no result");
    breaks(spoiled(|held| *held = Some(Err("forged".into()))), "seat 6: bad result: forged");
    let other = spoiled(|held| held.iter_mut().flatten().for_each(|result| result.text.push('!')));
    breaks(other, "seat 6: its result differs");
    breaks(Fixture::calm().edit(6, ends(Void)), "ended void, but its result says finished");
}

#[test]
fn promise_5_the_result_is_true_and_its_signers_agree() {
    breaks(Fixture::calm().edit_results(|r| r.signers = Seats::first(4)), "no majority");
    breaks(
        Fixture::calm().edit_results(|r| r.statement.removed.push(seat(1))),
        "the rulings remove",
    );
    breaks(Fixture::calm().edit_results(ranking(|r| r[0] = r[1])), "rank each seat once");
    breaks(Fixture::calm().edit_all(wrong_state(LAST..=LAST)), "its result's hash");
    let glitched = Fixture::new(GLITCH, &[]).edit(3, wrong_state(LAST..=LAST));
    breaks(glitched, "seat 3, frame 2410: signed the result while holding another state");
}

#[test]
fn a_result_is_owed_exactly_while_a_quorum_stays_in_touch() {
    let owed = |faults: &str| {
        no_result(Fixture::new(faults, &[])).verdict().to_string().contains("no result, though")
    };
    assert!(owed(""));
    assert!(owed("kind='kill', seats=[0,1,2], at_s=5.0"));
    assert!(!owed("kind='kill', seats=[0,1,2,3], at_s=5.0"));
    assert!(!owed("kind='kill', seats=[0,1,2,3], at_s=5.0, for_s=1.0"));
    assert!(owed("kind='kill', seats=[0,1,2], at_s=5.0\nkind='kill', seats=[3], at_s=25.0"));
    assert!(!owed("kind='kill', seats=[0,1,2], at_s=5.0\nkind='kill', seats=[3], at_s=9.0"));
    assert!(owed("kind='cut', seats=[0,1,2,3], at_s=5.0, for_s=20.0"));
    assert!(!owed("kind='cut', seats=[0,1,2,3], at_s=5.0"));
    assert!(owed("kind='absent', seats=[0,1]"));
}

#[test]
fn five_must_start() {
    let owed = |absent: &str| {
        let race = no_result(Fixture::new(&format!("kind='absent', seats={absent}"), &[]));
        // They don't start, so they sign nothing.
        let race =
            (0..8).fold(race, |race, index| race.without(index, |e| matches!(e, Input { .. })));
        race.verdict().to_string().contains("no result, though")
    };
    assert!(owed("[0,1]") && owed("[0,1,2]") && !owed("[0,1,2,3]"));
}

/// Each of `seats` ends `left` soon after it is told to quit, at `frame`.
fn leaving(race: Fixture, seats: &[usize], frame: i32) -> Fixture {
    seats.iter().fold(race, |mut race, &index| {
        race.record.traces[seat(index)].retain(|line| line.t <= time(frame + 10));
        race.insert(index, frame + 10, vec![fixture::end(Left)])
    })
}

#[test]
fn a_polite_leaver_counts_toward_the_quorum_and_a_seat_that_vanishes_does_not() {
    let owed = |crashed: &str, kind: &str, going: &[usize], later: &str| {
        let faults = format!(
            "kind='kill', seats={crashed}, at_s=5.0\nkind='{kind}', seats={going:?}, at_s=6.0\n{later}"
        );
        let race = no_result(Fixture::new(&faults, &[]));
        let race = if kind == "quit" { leaving(race, going, 360) } else { race };
        race.verdict().to_string().contains("no result, though")
    };
    assert!(owed("[0]", "quit", &[1, 2, 3], "") && !owed("[0]", "kill", &[1, 2, 3], ""));
    assert!(owed("[0,1,2]", "quit", &[3], "") && owed("[0]", "quit", &[1, 2, 3, 4, 5, 6], ""));
    assert!(!owed("[0,1,2,3]", "quit", &[4], ""), "there was no quorum with it either");
    assert!(
        !owed("[0,1]", "quit", &[3], "kind='kill', seats=[4], at_s=8.0"),
        "it had gone by then"
    );
}

#[test]
fn a_leaver_counts_toward_a_quorum_that_is_back_only_after_half_a_minute() {
    let owed = |away_s: u32| {
        let faults = format!(
            "kind='pause', seats=[0,1,2,3], at_s=5.0, for_s={away_s}.0\nkind='quit', seats=[4], at_s=6.0\nkind='kill', seats=[1,2,3], at_s=5.0"
        );
        let race = leaving(no_result(Fixture::new(&faults, &[])), &[4], 360);
        race.verdict().to_string().contains("no result, though")
    };
    assert!(owed(10) && owed(30) && !owed(90));
}

#[test]
fn a_leaver_that_is_not_removed_was_needed_to_the_end_and_ranks_below_all_who_stayed() {
    let flagged = |crash: &str, outs: &[fixture::Out], leaver: usize| {
        let race =
            Fixture::new(&format!("kind='quit', seats=[{leaver}], at_s=26.0\n{crash}"), outs);
        race.verdict().to_string().contains("yet not removed")
    };
    let crash = "kind='kill', seats=[0,1,2], at_s=24.0";
    let outs = [0, 1, 2].map(|index| (index, 1446, None));
    assert!(!flagged(crash, &outs, 7));
    assert!(flagged(crash, &outs, 6) && flagged("", &[], 7));
    assert!(flagged("kind='pause', seats=[0], at_s=30.0, for_s=0.1", &[], 7), "six were enough");
    // Beside just a quorum, only one that is out at the finish is kept.
    let (two, gone) = ("kind='kill', seats=[0,1], at_s=24.0", |index| (index, 1446, None));
    let out = |index| (index, 1566, Some(2 * LAST));
    assert!(!flagged(two, &[gone(0), gone(1), out(7)], 7));
    assert!(flagged(two, &[gone(0), gone(1)], 7), "it was racing");
    assert!(flagged(two, &[gone(0), gone(1), out(6)], 6), "it ranks above one that stayed");
    assert!(flagged("kind='kill', seats=[0], at_s=24.0", &[gone(0), out(7)], 7), "six raced");
}

#[test]
fn nobody_gives_up_soon_after_a_quorum_was_there_or_while_others_hand_out_the_result() {
    let gave_up = |faults: &str, frame: i32| {
        let mut race = Fixture::new(faults, &[]).without(2, |entry| matches!(entry, End(_)));
        race.results[seat(2)] = None;
        race.insert(2, frame, vec![fixture::end(NoQuorum)]).verdict().to_string()
    };
    let cut = |for_s: f64| format!("kind='cut', seats=[2], at_s=39.0, for_s={for_s:.1}");
    assert!(gave_up(&cut(60.0), 60 * 93).contains("without a timely quorum for only 54.0 s"));
    assert!(!gave_up(&cut(60.0), 60 * 95).contains("ended no_quorum"));
    assert!(gave_up(&cut(5.0), 60 * 100).contains("in touch with those who had the result"));
    assert!(!gave_up(&cut(12.0), 60 * 100).contains("ended no_quorum"), "they had all gone");
}

#[test]
fn a_quorum_owes_just_as_much_after_faults_that_are_over() {
    let faults = "kind='pause', seats=[4,5,6,7], at_s=1.0, for_s=0.1\nkind='kill', seats=[1], at_s=2.0, for_s=0.5";
    breaks(Fixture::new(faults, &[(4, 500, None)]), "seat 4, frame 500: was removed, though");
    let certified = certificate(480, |held| *held = certified(360));
    breaks(Fixture::new(faults, &[]).edit_all(certified), "frame 480: nobody holds");
    let gone = format!("{faults}\nkind='kill', seats=[3], at_s=5.0");
    breaks(Fixture::new(&gone, &[]), "seat 3, frame 300: was away for 12 s");
    breaks(no_result(Fixture::new(&gone, &[])), "seat 3, frame 300: was away for 12 s");
}

#[test]
fn a_restart_undoes_a_quit_only_if_the_seat_had_not_left() {
    let faults = "kind='quit', seats=[3], at_s=5.0\nkind='kill', seats=[3], at_s=6.0, for_s=8.5";
    let back = || Fixture::new(faults, &[(3, 306, Some(930))]);
    holds(back());
    breaks(back().insert(3, 306, vec![fixture::end(Left)]), "yet not removed");
}

/// It quits as frame 2376 is signed, and is heard again before the result.
#[test]
fn a_seat_that_is_cut_off_may_quit_once_it_has_crossed_the_line() {
    let is_flagged = |cut_s: f64, crossed| {
        let cut = format!("at_s={cut_s:.1}, for_s={:.1}", 39.9 - cut_s);
        let faults = format!(
            "kind='cut', direction='out', seats=[3], {cut}\nkind='quit', seats=[3], at_s=39.5"
        );
        let mut race = Fixture::new(&faults, &[]);
        race.crossed = Some(PerSeat::from_fn(|_| Some(Frame(crossed))));
        race.verdict().to_string().contains("yet not removed")
    };
    assert!(!is_flagged(36.0, 2376));
    assert!(is_flagged(36.0, 2377), "it quit short of the line");
    assert!(is_flagged(27.0, 2376), "its window was over");
    let healed = "kind='cut', seats=[3], at_s=2.0, for_s=0.1\nkind='quit', seats=[3], at_s=21.0";
    let mut race = Fixture::new(healed, &[]);
    race.crossed = Some(PerSeat::from_fn(|_| Some(Frame(1200))));
    breaks(race, "yet not removed");
}

#[test]
fn a_long_hitch_of_half_the_seats_excuses_a_result_only_with_two_threads() {
    let owed = |keys| {
        let race = Fixture::new("kind='hitch', seats=[0,1,2,3], at_s=5.0, for_s=20.0", &[]);
        no_result(race.with_keys(keys)).verdict().to_string().contains("no result, though")
    };
    assert!(owed("game = { one_thread = true, display_hz = 60 }") && !owed(""));
}

#[test]
fn a_hung_game_is_owed_a_removal_unless_it_was_restarted_meanwhile() {
    let kept = |killed_s: i32| {
        let faults = format!(
            "kind='hitch', seats=[3], at_s=8.0\nkind='kill', seats=[3], at_s={killed_s}.0, for_s=0.5"
        );
        let out = 60 * killed_s + 6;
        let race = Fixture::new(&faults, &[(3, out, Some(out + 90))]);
        race.verdict().to_string().contains("yet not removed")
    };
    assert!(kept(2) && kept(3) && !kept(12));
}

#[test]
fn a_quit_counts_from_when_a_paused_process_wakes() {
    let kept = |pause_s| {
        let faults = format!(
            "kind='pause', seats=[3], at_s=19.0, for_s={pause_s}\nkind='quit', seats=[3], at_s=20.0"
        );
        let race = Fixture::new(&faults, &[(3, 1146, None)]);
        let race = (0..8).fold(race, |race, index| race.without(index, is_removal));
        race.verdict().to_string().contains("yet not removed")
    };
    assert!(kept("0.5") && kept("2.0") && !kept("9.0"));
}

#[test]
fn a_result_is_owed_to_a_quorum_that_is_in_touch_through_relays() {
    let faults =
        "kind='kill', seats=[1,5,6], at_s=5.0\nkind='cut', seats=[0], others=[3], at_s=5.0";
    breaks(no_result(Fixture::new(faults, &[])), "ending, seat 0, frame 2410: no result, though");
    let killed_afterwards = format!("{faults}\nkind='kill', seats=[0], at_s=90.0");
    breaks(no_result(Fixture::new(&killed_afterwards, &[])), "no result, though");
}

#[test]
fn moving_is_no_excuse_for_seats_that_were_admitted_again() {
    let faults = "kind='kill', seats=[1,5,6], at_s=5.0\n\
         kind='kill', seats=[0,3], at_s=5.0, for_s=1.0, new_address=true\n\
         kind='cut', seats=[0], others=[2,4,7], at_s=5.0";
    let race = Fixture::new(faults, &[(0, 306, Some(420)), (3, 306, Some(420))]);
    breaks(no_result(race), "no result, though");
}

#[test]
fn every_seat_ends_as_it_should() {
    breaks(
        Fixture::calm().without(2, |entry| matches!(entry, End(_))),
        "seat 2, frame 2410: never ended",
    );
    breaks(Fixture::calm().edit(2, ends(Removed)), "no ruling removes it");
    breaks(Fixture::calm().edit(2, ends(Left)), "never told to quit");
    breaks(Fixture::calm().edit(2, ends(NoQuorum)), "seat 2, frame 2410: ended no_quorum, though");
    breaks(voided(Fixture::calm(), 7), "ending, seat 7: is named as the cheater");
    breaks(voided(equivocated(600), 0), "ending, seat 0: is named as the cheater");
}

#[test]
fn an_input_is_left_out_exactly_where_everyone_drops_it() {
    let spiky = || Fixture::calm().with_keys(SPIKY);
    let dropped_by =
        |witnesses| (0..witnesses).fold(spiky(), |race, it| race.with_drop(it, 3, 500, 2));
    holds(dropped_by(8));
    holds(dropped_by(7).with_drop(7, 3, 500, 1).with_drop(7, 3, 501, 1));
    breaks(dropped_by(7), "seat 7, frame 500: dropped the inputs of");
    breaks(dropped_by(7).with_drop(7, 3, 500, 3), "seat 7, frame 502: dropped the inputs of");
    let unsaid = dropped_by(8).without(2, |entry| matches!(entry, Entry::Drop { .. }));
    breaks(unsaid, "seat 2, frame 500: counted seats");
    let kept = dropped_by(8).edit_all(settled_input(501, 3, |_| Some(false)));
    breaks(kept, "but the rulings and its drops say");
    let too_late = Entry::Drop { seat: seat(3), frame: Frame(500), frames: 1 };
    breaks(Fixture::calm().insert(1, 500, vec![too_late]), "that it had settled");
}

#[test]
fn only_the_others_can_say_that_a_seat_dropped_out_in_the_last_frame() {
    let dropped_by = |witnesses: &[usize]| {
        let spiky = Fixture::calm().with_keys(SPIKY);
        witnesses.iter().fold(spiky, |race, &it| race.with_drop(it, 3, LAST - 9, 10))
    };
    breaks_only(dropped_by(&[0, 1, 2, 4, 5, 6, 7]), Promise::Rollback);
    breaks(dropped_by(&[3]), "dropped the inputs of");
}

#[test]
fn the_limits_follow_the_config() {
    let rolled_back = |keys| {
        Fixture::calm().with_keys(keys).edit(1, |entry| {
            if let Show { rollback, .. } = entry {
                *rollback = 2;
            }
        })
    };
    holds(rolled_back(""));
    breaks(rolled_back("config.max_rollback = 1"), "rolled back 2 frames");
    breaks(
        rolled_back("config = { max_rollback = 1, finality = 'eager' }"),
        "rolled back 2 frames",
    );
    breaks(Fixture::calm().with_keys("config.checkpoint_interval = 240"), "is no checkpoint");
    breaks(rejoined().with_keys("config.rejoin_window_s = 4"), "away for 6 s or more");
    let removed =
        || Fixture::new("kind='kill', seats=[3], at_s=5.0, for_s=15.0", &[(3, 306, None)]);
    breaks(removed().with_keys("config.rejoin_window_s = 20"), "was removed, though away for only");
}

/// The seat gives up at `frame`, and writes no more.
fn giving_up(mut race: Fixture, index: usize, frame: i32) -> Fixture {
    race.record.traces[seat(index)].retain(|line| line.t <= time(frame));
    race.results[seat(index)] = None;
    race.insert(index, frame, vec![fixture::end(NoQuorum)])
}

#[test]
fn promise_1_giving_up_is_no_ground_for_a_removal() {
    let removed = |faults| giving_up(Fixture::new(faults, &[(3, 306, None)]), 3, 306);
    breaks(removed(""), "seat 3, frame 306: gave up on a race that stood still, and was removed");
    let cut_off = removed("kind='cut', seats=[3], at_s=5.0").verdict();
    assert!(cut_off.held(Promise::State), "{cut_off}");
}

#[test]
fn nobody_gives_up_within_a_minute() {
    let too_soon = |seconds: i32| {
        let race = Fixture::new("kind='cut', seats=[3], at_s=5.0", &[(3, 306, None)]);
        giving_up(race, 3, 300 + 60 * seconds).verdict().to_string().contains("without a timely")
    };
    assert!(too_soon(54) && !too_soon(56));
}

#[test]
fn promise_5_nobody_signs_a_state_that_it_never_had() {
    let last = |entry: &Entry| matches!(entry, Settle { frame: Frame(LAST), .. });
    breaks(Fixture::calm().without(2, last), "seat 2, frame 2410: signed a state that it never");
    breaks(equivocated(LAST - 5), "seat 0, frame 2410: signed the result while holding another");
}

#[test]
fn promise_4_a_removed_seat_keeps_a_place_only_by_a_finish_that_the_log_records() {
    let flagged = |finishers| {
        let race = Fixture::new("kind='kill', seats=[3], at_s=38.0", &[(3, 2286, None)]);
        let race = race.edit_results(ranking(|it| it.rotate_right(1)));
        let verdict = race.edit_results(|it| it.finishers = finishers).verdict();
        verdict.to_string().contains("was removed, yet ranks above")
    };
    assert!(flagged(Seats::NONE) && !flagged(seat(3).into()));
}

/// Seat 3 dies with seven seconds to go. The result says that it had crossed the line, and won.
#[test]
fn a_seat_that_never_crossed_the_line_may_not_keep_a_place() {
    let is_flagged = |crossed: Option<i32>| {
        let mut race = Fixture::new("kind='kill', seats=[3], at_s=33.0", &[(3, 1986, None)]);
        race.crossed = Some(PerSeat::from_fn(|_| crossed.map(Frame)));
        let race = race.edit_results(ranking(|it| it.rotate_right(1)));
        let verdict = race.edit_results(|it| it.finishers = seat(3).into()).verdict();
        verdict.to_string().contains("was removed, yet ranks above")
    };
    assert!(is_flagged(None) && is_flagged(Some(2300)) && !is_flagged(Some(1900)));
}

#[test]
fn promise_5_a_seat_that_quit_before_the_line_ranks_above_none_that_stayed() {
    let is_flagged = |crossed| {
        let mut race = Fixture::new("kind='quit', seats=[3], at_s=38.0", &[]);
        race.crossed = Some(PerSeat::from_fn(|_| Some(Frame(crossed))));
        race.verdict().to_string().contains("quit before the line, yet ranks above seat 4")
    };
    assert!(is_flagged(2330) && !is_flagged(2284));
}

#[test]
fn promise_3_a_liar_that_is_out_on_a_slow_line_may_not_equivocate() {
    let race = |slow_for_s: f64| {
        let delay = format!("kind='delay', seats=[7], ms=400, at_s=5.0, for_s={slow_for_s}");
        Fixture::new(&format!("{delay}\n{}", lie("equivocate", 7.0)), &[(7, 306, Some(700))])
    };
    breaks(race(5.5), "equivocated by this frame, yet the race is not void");
    breaks(race(2.5), "equivocated by this frame, yet the race is not void");
}

/// Seat 3 was cut off from the start, for all that the checker can tell. But its inputs counted until the race stood still.
#[test]
fn promise_1_an_old_cut_is_no_ground_for_removing_a_seat_that_gave_up() {
    let cut = "kind='cut', seats=[3], others=[0,1,2,4,5], at_s=1.0";
    let pause = "kind='pause', seats=[0,1,2,4,5], at_s=20.0, for_s=62.0";
    let liars = "kind='lie', lie='abstain', seats=[6,7], at_s=1.0";
    let mut race = Fixture::new(&[cut, pause, liars].join("\n"), &[(3, 1206, None)]);
    race.record.traces[seat(3)].retain(|it| it.t <= time(1200));
    let later = race.record.traces.0.iter_mut().flatten().filter(|it| it.t > time(1200));
    later.for_each(|line| line.t += 62_000_000);
    race.record.traces[seat(3)].push(Line { t: time(4800), entry: fixture::end(NoQuorum) });
    breaks(race, "gave up on a race that stood still, and was removed for it");
}

#[test]
fn promise_1_a_divergent_seat_is_removed_though_it_only_watches() {
    let mut race = Fixture::new("kind='diverge', seats=[3], at_s=5.0", &[(3, 306, Some(2400))]);
    race.record.traces[seat(3)] = race.record.traces[seat(2)].clone();
    breaks(race.edit(3, wrong_state(300..=LAST)), "seat 3, frame 360: is never removed");
}

#[test]
fn promise_4_a_seat_is_back_only_when_its_first_datagram_is_through_its_own_queue() {
    let flagged = |direction: &str, queue_ms: u32| {
        let transfer = format!("kind='transfer', direction='{direction}', seats=[3], at_s=5.0");
        let race = Fixture::new(&format!("{BACK_IN_TIME}\n{transfer}"), &[(3, 306, None)]);
        let race =
            race.with_keys(&format!("network.queue_ms = {queue_ms}\nnetwork.downlink_kbit = 2000"));
        race.verdict().to_string().contains("was removed, though away")
    };
    assert!(!flagged("out", 700) && flagged("out", 500) && flagged("in", 700));
}

#[test]
fn a_recorded_line_is_not_wired() {
    let race = (0..8).fold(Fixture::calm(), |race, it| race.with_drop(it, 3, 500, 1));
    holds(race.with_keys("seat = [{ seat = 3, downlink_trace = 'phone.trace' }]"));
}

#[test]
fn promise_4_no_charge_excuses_a_long_stay_on_the_bench() {
    let race = following(306, 1266).with_keys(SPIKY);
    breaks(race.edit_results(|it| it.statement.charged[3] = 100), "is still out");
}

#[test]
fn promise_1_only_trouble_between_the_checkpoints_that_convict_it_excuses_removing_a_glitched_seat()
{
    let flagged = |at_s: f64| {
        let pause = format!("kind='pause', seats=[0,1,2,4], at_s={at_s:.1}, for_s=0.5");
        let race = Fixture::new(&format!("{GLITCH}\n{pause}"), &[(3, 600, None)]);
        race.verdict().to_string().contains("removed for one glitch")
    };
    assert!(flagged(5.2) && !flagged(6.5));
}

#[test]
fn only_a_death_in_a_long_standstill_or_just_after_it_may_cost_the_result() {
    let flags = |stood_s: u64, dies_after_s: u64, is_paused: bool| {
        let (pause, at_s) = ("kind='pause', seats=[0,1,2,4,5], at_s=20.0", 20 + stood_s);
        let mut faults = format!("kind='kill', seats=[3], at_s={}.0", at_s + dies_after_s);
        faults.extend(is_paused.then(|| format!("\n{pause}, for_s={stood_s}.0")));
        let race = Fixture::new(&faults, &[(3, 1206 + 60 * dies_after_s as i32, None)]);
        let mut race = no_result((0..8).fold(race, |race, it| race.without(it, is_removal)));
        let later = race.record.traces.0.iter_mut().flatten().filter(|it| it.t > time(1200));
        later.for_each(|line| line.t += stood_s * 1_000_000);
        let verdict = race.verdict().to_string();
        ["yet not removed", "no result, though"].map(|it| verdict.contains(it))
    };
    assert_eq!([flags(42, 0, true), flags(42, 15, true)], [[false; 2]; 2]);
    assert_eq!(flags(39, 0, true), [true; 2], "nobody could have given up yet");
    assert_eq!(flags(42, 20, true), [true; 2], "it had raced on since");
    assert_eq!(flags(42, 0, false), [true; 2], "a timely quorum hung");
}

#[test]
fn promise_3_rulings_may_be_lacking_only_behind_a_time_out_that_nobody_may_record() {
    let is_flagged = |stood_s: u64, witnesses: usize, from: i32| {
        let pause = format!("kind='pause', seats=[0,1,2,4,5], at_s=20.0, for_s={stood_s}.0");
        let faults = format!("kind='kill', seats=[3], at_s={}.0\n{pause}", 20 + stood_s);
        let race = Fixture::new(&faults, &[(3, 1206, None)]);
        let race = no_result((0..8).fold(race, |race, it| race.without(it, is_removal)));
        let mut race = (0..witnesses).fold(race, |race, index| {
            race.edit(index, |entry| match entry {
                Settle { frame, inputs, .. } if frame.0 >= from => inputs[seat(7)] = None,
                _ => {}
            })
        });
        let later = race.record.traces.0.iter_mut().flatten().filter(|it| it.t > time(1200));
        later.for_each(|line| line.t += stood_s * 1_000_000);
        miscounts(race)
    };
    assert!(!is_flagged(42, 8, 1820));
    assert!(is_flagged(42, 8, 1790), "the window was still open");
    assert!(is_flagged(42, 7, 1820), "one seat counted it");
    assert!(is_flagged(39, 8, 1820), "nobody could have given up yet");
}

#[test]
fn no_record_has_standings_from_after_a_seat_gave_up_on_a_standstill() {
    let pause = "fault = [{ kind = 'pause', seats = [0, 1, 2], at_s = 3, for_s = 63 }]";
    let scenario = Scenario::parse(&format!("seconds = 10\nplayers = 4\n{pause}")).unwrap();
    let record = sim::run(&Plan::new(scenario.clone(), Seed(1))).record;
    let mut race = Evidence::new(&record, Some(&scenario));
    assert!(Verdict::of(&race).all_held(), "{}", Verdict::of(&race));

    let (frame, records) = (Frame(480), race.abandonments.as_mut().unwrap());
    let standings = records[seat(0)].as_mut().unwrap().as_mut().unwrap().standings.as_mut();
    let standings = standings.unwrap();
    (standings.frame, standings.hash) = (frame, *race.history.state(frame).unwrap().hash);
    let verdict = Verdict::of(&race).to_string();
    assert!(verdict.contains("the kart of a seat that gave up stands still"), "{verdict}");
}

#[test]
fn each_vote_is_fair_just_if_no_kart_that_may_have_given_up_stands_still_in_it() {
    let pause = "fault = [{ kind = 'pause', seats = [0, 1, 2], at_s = 3, for_s = 63 }]";
    let scenario = Scenario::parse(&format!("seconds = 10\nplayers = 4\n{pause}")).unwrap();
    let record = sim::run(&Plan::new(scenario.clone(), Seed(1))).record;
    let flipped = |at: i32| {
        let mut record = record.clone();
        for line in &mut record.traces[seat(0)] {
            if let Entry::Vote { frame, fair } = &mut line.entry {
                *fair ^= frame.0 == at;
            }
        }
        Verdict::of(&Evidence::new(&record, Some(&scenario))).to_string()
    };
    assert!(!flipped(0).contains("BROKEN"));
    assert!(flipped(120).contains("called standings unfair, though nobody can have given up"));
    assert!(flipped(480).contains("called standings fair in which seat 3, which gave up"));
}

#[test]
fn a_seat_that_is_merely_out_makes_no_standings_unfair() {
    let vote = Entry::Vote { frame: Frame(360), fair: false };
    let race = Fixture::new(&format!("{GONE}, for_s=5.0"), &[(3, 306, Some(700))]);
    breaks(race.insert(0, 360, vec![vote]), "called standings unfair");
}

#[test]
fn promise_4_a_seat_is_silent_only_once_its_delayed_datagrams_have_come() {
    let flagged = |seat: usize, ms: u32| {
        let delay =
            format!("kind='delay', seats=[{seat}], others=[4], at_s=4.0, for_s=1.0, ms={ms}");
        let faults = format!("{GONE}, for_s=12.5\n{delay}");
        Fixture::new(&faults, &[(3, 306, Some(1070))])
            .verdict()
            .to_string()
            .contains("yet not removed")
    };
    assert!(!flagged(3, 800) && flagged(3, 400) && flagged(2, 800));
}

#[test]
fn a_quorum_that_waits_at_the_finish_for_a_missed_seat_gives_no_new_hope_for_one_window() {
    let flagged = |faults: &str| {
        let race = Fixture::new(faults, &[]).insert(0, LAST, vec![Checkpoint(certified(LAST))]);
        let mut race = no_result(no_result(race));
        race.record.traces[seat(0)].sort_by_key(|line| line.t);
        race.verdict().to_string().contains("seat 0, frame 2410: no result, though")
    };
    let half = |at_s: f64| format!("kind='kill', seats=[4,5,6,7], at_s={at_s:.1}");
    let paused = "kind='pause', seats=[3], at_s=40.0, for_s=20.0";
    assert!(!flagged(&format!("{paused}\n{}", half(49.0))));
    assert!(flagged(&half(49.0)), "nobody was missed");
    assert!(flagged(&format!("{paused}\n{}", half(56.0))), "its window was over");
}

#[test]
fn promise_1_liars_who_leave_no_calm_quorum_are_no_ground_for_removing_a_glitched_seat() {
    let liars = lie("accuse", 1.0).replace("[7]", "[5, 6, 7]");
    breaks(
        Fixture::new(&format!("{GLITCH}\n{liars}"), &[(3, 600, None)]),
        "removed for one glitch",
    );
}

#[test]
fn promise_1_one_glitch_and_one_liar_among_three_are_no_ground_for_a_removal() {
    let gone = [0, 1, 2, 4, 5].map(|it| (it, 66, None));
    let (glitch, liar) = (GLITCH.replace("5.0", "21.0"), lie("no_votes", 20.0));
    let faults = format!("kind='kill', seats=[0,1,2,4,5], at_s=1.0\n{glitch}\n{liar}");
    let race = Fixture::new(&faults, &[&gone[..], &[(3, 1560, None)]].concat());
    let race = race.edit_all(|entry| match entry {
        Entry::Ruling(it) if it.seat == seat(3) => it.why = Some(Why::Divergent),
        _ => {}
    });
    let verdict = race.verdict().to_string();
    assert!(verdict.contains("removed for one glitch"), "{verdict}");
}

/// Seat 0 is gone for good. Seat 3 is paused for a second, and is kept out for fifteen more.
#[test]
fn promise_4_liars_among_seven_may_not_keep_a_rival_out() {
    let is_flagged = |liars: &str| {
        let gone = "kind='kill', seats=[0], at_s=1.0";
        let liars = lie("accuse", 14.0).replace("[7]", liars);
        let faults = format!("{gone}\nkind='pause', seats=[3], at_s=15.0, for_s=1.0\n{liars}");
        let mut race = Fixture::new(&faults, &[(0, 66, None), (3, 906, Some(1866))]);
        race.record.traces[seat(3)] = race.record.traces[seat(2)].clone();
        race.verdict().to_string().contains("is still out")
    };
    assert!(is_flagged("[7]") && is_flagged("[5, 6, 7]"));
    assert!(!is_flagged("[4, 5, 6, 7]"), "they are the majority");
}

#[test]
fn promise_3_nobody_is_made_to_race_faster_than_its_clock() {
    let is_flagged = |percent: u64, liars: &str| {
        let mut race = Fixture::new(&lie("sign_ahead", 1.0).replace("[7]", liars), &[]);
        race.record.traces.0.iter_mut().flatten().for_each(|it| it.t = it.t * 100 / percent);
        race.verdict().to_string().contains("faster than its clock")
    };
    assert!(!is_flagged(101, "[7]") && is_flagged(110, "[7]") && is_flagged(110, "[5, 6, 7]"));
    assert!(!is_flagged(110, "[4, 5, 6, 7]"), "they are no minority");
}
