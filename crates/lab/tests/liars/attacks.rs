//! Attacks on the protocol's own machinery: join requests, votes and the shape of runs.
//! `journal/attacks.md` tells what each did when it was first tried.

use skidline_lab::figures::Figure;
use skidline_sync::wire::Ruling;
use skidline_sync::{Change, Frame, RaceResult};

use crate::race::{ALONE, FAR, KILL, NEAR, Race, THREE, lie, seat};

fn survived(network: &str, seconds: u32, faults: &[&str]) -> Race {
    let race = Race::run(network, seconds, 1, faults);
    race.assert_bystanders_unharmed();
    race
}

/// Voters that had each seen another life last could not agree, and waited for each other for ever.
#[test]
fn ever_new_lives_block_neither_the_start_nor_the_race() {
    let absent = "{ kind = 'absent', seats = [2] }";
    let in_the_lobby = lie("many_lives", ALONE, "at_start = true");
    let silent = lie("no_votes", ALONE, "at_start = true");
    let race = Race::run(FAR, 8, 1, &[&in_the_lobby, &silent, absent]);
    assert_eq!(race.ranking().last(), Some(&seat(2)));
    survived(FAR, 8, &[&lie("many_lives", ALONE, "at_s = 1")]);
}

/// Each join request replaced the last before that was passed on, so half the voters waited out its window.
#[test]
fn join_requests_that_only_some_hear_do_not_hold_up_the_result() {
    let race = survived(FAR, 20, &[&lie("whisper", ALONE, "at_s = 1")]);
    assert!(race.report.figures[Figure::ResultWaitMs] < 3000.0);
}

#[test]
fn a_seat_that_returns_only_to_drop_out_gets_fewer_chances() {
    let race = survived(NEAR, 20, &[&lie("yo_yo", ALONE, "at_s = 1")]);
    let returns = race.rulings(Change::Readmit);
    assert!((2..=6).contains(&returns.len()), "{returns:?}");
    // They can't grow fewer than that, since a line that is good again must race within 5 s.
    let mut late = returns.windows(2).filter(|pair| pair[1].1 > Frame(600));
    assert!(late.all(|pair| pair[1].1 - pair[0].1 >= 270), "{returns:?}");
}

#[test]
fn signing_ahead_does_not_put_off_a_removal() {
    let shield = lie("sign_ahead", ALONE, "at_s = 1, frames = 600");
    let race = survived(FAR, 8, &[&shield, &lie("no_votes", ALONE, "at_s = 1")]);
    assert_eq!(race.rulings(Change::Remove), [(seat(6), Frame(360))]);
}

/// The victim's seal held more than the others could fetch, so it was left out of the ruling.
#[test]
fn a_last_burst_of_inputs_does_not_take_its_receiver_out_too() {
    for network in [NEAR, FAR] {
        let keys = "at_s = 1, ms = 300, frames = 3500, others = [5]";
        survived(network, 5, &[&lie("last_gasp", ALONE, keys)]);
    }
}

/// The backlog grew faster than it could be sent: the victim was suspended, and never caught up.
#[test]
fn a_signature_for_every_frame_starves_nobody() {
    let withheld = |gang| lie("withhold", gang, "at_s = 1, others = [3]");
    survived(NEAR, 8, &[&lie("crumbs", THREE, "at_s = 1"), &withheld(THREE)]);
    let race =
        survived(NEAR, 12, &[&lie("crumbs", "[1, 4]", "at_s = 1"), &withheld("[1, 4]"), KILL]);
    assert!(race.rulings(Change::Readmit).iter().any(|(back, _)| *back == seat(3)));
}

#[test]
fn the_shortest_runs_allowed_starve_nobody() {
    let short = lie("sign_ahead", THREE, "at_s = 1, frames = 20");
    survived(FAR, 8, &[&short, &lie("withhold", THREE, "at_s = 1, others = [0]")]);
}

/// They displaced the liars' true votes at the victims, who alone then stopped for a removal.
#[test]
fn votes_on_far_checkpoints_split_no_voters() {
    survived(FAR, 10, &[&lie("churn", THREE, "at_s = 1")]).assert_pace_kept();
    let race = survived(FAR, 14, &[&lie("churn", "[1, 4]", "at_s = 1"), KILL]);
    assert_eq!(race.rulings(Change::Suspend).len(), 1, "the restarted seat drops out only once");
}

/// Honest voters whose motions had failed took their turns one by one, and none seconded another.
#[test]
fn voters_put_out_of_step_by_failed_motions_still_agree() {
    let kill = "{ kind = 'kill', seats = [3], at_s = 4, for_s = 2 }";
    survived(FAR, 45, &[&lie("whisper", "[1, 2]", "at_s = 1"), kill]);
}

#[test]
fn votes_that_come_at_the_last_moment_stall_nobody() {
    for ms in [2500, 2620, 2750] {
        let race = survived(FAR, 14, &[&lie("late_votes", ALONE, &format!("at_s = 1, ms = {ms}"))]);
        assert!(race.report.figures[Figure::StallPercent] < 1.0);
    }
}

#[test]
fn complaining_in_vain_is_no_excuse_for_not_voting() {
    let race =
        survived(FAR, 8, &[&lie("accuse", THREE, "at_s = 4"), &lie("no_votes", THREE, "at_s = 1")]);
    assert_eq!(race.rulings(Change::Remove), [1, 4, 6].map(|liar| (seat(liar), Frame(360))));
}

#[test]
fn equivocating_at_the_edge_of_a_term_still_leaves_proof() {
    let at = |keys| lie("equivocate", ALONE, keys);
    let before_the_race = vec![at("at_start = true")];
    let before_a_cut = vec![at("at_s = 1"), lie("yo_yo", ALONE, "at_s = 1.05")];
    let after_a_cut = vec![lie("yo_yo", ALONE, "at_s = 1, for_s = 0.3"), at("at_s = 2.1")];
    for faults in [before_the_race, before_a_cut, after_a_cut] {
        let race = Race::run(FAR, 8, 1, &Vec::from_iter(faults.iter().map(String::as_str)));
        assert_eq!(race.cheater(), Some(seat(6)));
        race.assert_one_result_at_all_honest();
    }
}

/// Three seats are cut off, from the liar last. So they have its word and acknowledgements, and are struck.
#[test]
fn lies_about_what_a_seat_holds_undo_nothing_and_stop_no_strike() {
    let muted = "{ kind = 'cut', seats = [1, 2, 3], others = [0, 4, 5, 7], at_s = 2, for_s = 4 }";
    let all = "{ kind = 'cut', seats = [1, 2, 3], at_s = 2.1, for_s = 3.9 }";
    for (name, network) in [("false_holds", NEAR), ("deny_holds", NEAR), ("deny_holds", FAR)] {
        let race = Race::run(network, 12, 1, &[&lie(name, ALONE, "at_s = 1"), muted, all]);
        race.assert_finished_by_all_honest();
        assert!(race.rulings(Change::Suspend).len() >= 3);
        assert_eq!(race.report.figures[Figure::UndoneFrames], 0.0);
    }
}

/// Two crash so that it takes a strike. The two far seats never find the liar in its way.
#[test]
fn a_liar_that_keeps_changing_its_halt_stops_no_strike() {
    let network = "network = { region = [0, 0, 0, 1, 1, 0, 0, 0], \
        delay_ms = [[25, 150], [150, 25]], jitter_ms = 5 }";
    let crashes = "{ kind = 'kill', seats = [6, 7], at_s = 2 }";
    // Only the liar has their last inputs in time, so verdicts can't decide those.
    let split = "{ kind = 'cut', seats = [6, 7], others = [0, 1, 2, 3, 4], at_s = 1.8, for_s = 1 }, \
        { kind = 'delay', seats = [5], ms = 150, at_s = 1.7, for_s = 0.6 }";
    let race =
        Race::run(network, 4, 1, &[&lie("waver", "[5]", "others = [0, 1, 2]"), crashes, split]);
    let removed = race.rulings(Change::Remove).into_iter().map(|it| it.0);
    assert_eq!((race.cheater(), Vec::from_iter(removed)), (None, vec![seat(6), seat(7)]));
    let result = RaceResult::from_json(race.record.results[seat(0)].as_ref().unwrap()).unwrap();
    assert!(result.log.iter().any(|it| matches!(it.body.ballot.value(), Some(Ruling::Strike(_)))));
}

#[test]
fn acknowledgements_of_cells_that_nobody_has_keep_no_new_process_out() {
    let race = survived(NEAR, 12, &[&lie("false_holds", "[1, 4]", "at_s = 1"), KILL]);
    race.assert_back_by(seat(3), 420);
}

mod known_issues {
    use super::*;

    /// A frame waits for the others' word, and that queues behind what beggars are sent.
    #[test]
    #[should_panic(expected = "known issue R10")]
    fn asking_for_everything_overfills_no_uplink() {
        let keys = format!("{FAR}\ngame = {{ state_bytes = 65536 }}");
        let race = survived(&keys, 14, &[&lie("beg", THREE, "at_s = 1")]);
        race.assert_pace_kept();
        assert!(race.report.figures[Figure::WorkMs] < 8.0);
        let stall = race.report.figures[Figure::StallPercent];
        assert!(stall < 7.0, "it has got worse: {stall}%");
        assert!(stall < 2.0, "known issue R10: a stall of {stall}%");
    }
}
