//! Those of `docs/known-issues.md`. Each test demands what a player would want, and is expected to fail.
//! Once it passes, move its races to the table and take the issue off that list.
//!
//! A race belongs here only if it fails on most seeds, or any change of timing would flip its test. `SEEDS=N` counts them.

use skidline_lab::cores::on_all_cores;
use skidline_lab::figures::Figure::{LagMedianFrames, SkipPercent, StallPercent};

use crate::demand::Demand::{self, *};
use crate::race::Reproducer;

const LOSES_AN_INPUT: &str = "lost an input, though steady";
const IS_PUT_OUT: &str = "was put out, though steady";
const TAKES_A_DELAY: &str = "took a longer delay, though steady";
const IS_NOT_REMOVED: &str = "yet not removed";

/// How each of the races falls short on the first seed on which it does, unless one of them never does.
fn flaws(races: &[(&str, Demand)]) -> Option<Vec<String>> {
    let flaw = |&(name, demand): &(&str, Demand)| {
        let reproducer = Reproducer::load(name);
        assert!(!matches!(demand, Checked), "{name} must name the violation that it expects");
        let flaw_of = |index| {
            let race = reproducer.run(index);
            if !matches!(demand, OneResult | SettledIsFinal) {
                let worse = [OneResult, NobodyFramed].iter().find_map(|it| it.flaw(&race));
                assert_eq!(worse, None, "{name} shows another bug than its own");
            }
            demand.flaw(&race)
        };
        if let Some(seeds) = crate::seeds_asked_for() {
            println!(
                "{name}: {} of {seeds} fail",
                on_all_cores(0..seeds, flaw_of).iter().flatten().count()
            );
        }
        let flaw = (0..reproducer.seeds).find_map(flaw_of);
        println!("{name}: {}", flaw.as_deref().unwrap_or("holds on every seed"));
        flaw
    };
    on_all_cores(races, flaw).into_iter().collect()
}

macro_rules! known {
    ($($name:ident, $issue:literal: $($race:literal => $demand:expr),+;)*) => {
    pub const RACES: &[&str] = &[$($($race),+),*];
    $(
        #[test]
        #[should_panic(expected = $issue)]
        fn $name() {
            let flaws = flaws(&[$(($race, $demand)),+]);
            assert!(flaws.is_none(), "{}: {flaws:?}", $issue);
        }
    )*};
}

known! {
    a_date_that_is_set_beside_a_death_costs_no_result, "known issue R423":
        "a-death-and-a-date-that-is-set" => ResultFor(&[1]);
    a_removed_seat_that_is_launched_again_after_the_result_is_told, "known issue R1007":
        "a-removed-seat-is-launched-after-the-result" => OverWithin(40);
    liars_and_a_cut_give_no_second_result, "known issue X1":
        "two-liars-and-a-cut" => OneResult,
        "one-liar-of-three-and-a-cut" => OneResult,
        "two-results-among-three" => OneResult;
    a_bare_majority_of_five_or_seven_gets_a_result, "known issue X2":
        "two-of-five-crash" => ResultFor(&[0]),
        "two-of-five-abstain" => ResultFor(&[0]),
        "three-of-seven-crash" => ResultFor(&[0]),
        "four-of-seven" => ResultFor(&[6]);
    half_of_the_seats_may_restart_at_once, "known issue X3":
        "duellist-restarts" => ResultFor(&[0]),
        "two-of-four-restart" => ResultFor(&[0]),
        "four-restart-at-once" => ResultFor(&[1]),
        "away-while-restarts-stop-the-finish" => Removes(6);
    a_far_network_has_no_more_lag_than_a_near_one, "known issue X4":
        "three-far-one-restarts" => AtMost(LagMedianFrames, 6.5);
    liars_and_slow_links_undo_no_settled_frame, "known issue X5":
        "twin-among-three" => SettledIsFinal,
        "twin-among-five" => SettledIsFinal,
        "two-twins-and-a-delay" => SettledIsFinal;
    a_fork_that_comes_to_light_after_the_finish_voids_the_race, "known issue X6":
        "fork-at-the-finish-and-a-long-cut" => Void;
    a_death_in_a_long_standstill_costs_no_result, "known issue X7":
        "crash-in-a-longer-standstill" => ResultFor(&[0]);
    a_restarted_seat_is_let_in_while_one_that_gave_up_is_missing, "known issue X7":
        "restart-while-one-is-missed" => Races(1, 75);
    games_are_told_of_rulings_while_one_that_gave_up_is_missing, "known issue X7":
        "return-behind-a-lost-seat" => RuledOn(1);
    a_window_runs_while_the_race_stands_still, "known issue X8":
        "window-stops-in-a-standstill" => Removes(7);
    a_player_who_quits_in_a_freeze_at_the_line_is_last, "known issue X12":
        "quit-in-a-freeze" => Last(0);
    a_liar_in_a_duel_with_slow_physics_gets_no_glitch_into_the_result, "known issue W24":
        "slow-glitch-and-a-liar-in-a-duel" => Replays(0);
    a_duellist_need_not_sit_out_the_wait_for_a_hung_quitter, "known issue W253":
        "the-rival-leaves-the-wait" => ResultFor(&[0]);
    a_seat_with_slow_physics_loses_no_input_to_its_repair, "known issue R8":
        "repair-at-30-hz" => NotFlagged(LOSES_AN_INPUT);
    a_flood_silences_no_line, "known issue X9":
        "flood-fills-a-downlink" => Races(0, 75);
    a_new_process_that_never_heard_a_quorum_can_help_to_strike, "known issue R22":
        "new-process-hears-too-few" => ResultFor(&[1]),
        "one-of-four-stops-as-another-is-let-in" => ResultFor(&[1]),
        "a-cut-as-three-are-let-in" => ResultFor(&[0]),
        "one-of-three-stops-as-another-is-let-in" => NotFlagged(IS_NOT_REMOVED);
    the_leave_of_the_only_go_between_costs_no_result, "known issue D83":
        "the-only-go-between-leaves" => ResultFor(&[1, 4]);
    a_leave_beside_three_liars_costs_no_result, "known issue R3":
        "three-liars-and-a-leaver" => ResultFor(&[0]);
    a_quit_while_out_and_a_death_at_the_finish_cost_three_no_result, "known issue R3":
        "quits-while-out-and-a-crash-at-the-finish" => ResultFor(&[0]);
    clocks_that_jump_after_a_death_cost_no_result, "known issue X7":
        "a-death-and-three-clocks-that-jump" => NotFlagged(IS_NOT_REMOVED);
    a_hung_game_and_a_restart_cost_four_no_result, "known issue R842":
        "a-hang-and-a-restart" => NotFlagged(IS_NOT_REMOVED);
    a_hung_game_and_a_restart_after_the_finish_cost_three_no_result, "known issue R842":
        "a-hang-and-a-restart-after-the-finish" => ResultFor(&[1]);
    a_restart_beside_a_liar_of_four_costs_no_result, "known issue R22":
        "restart-beside-a-liar-of-four" => ResultFor(&[0]);
    a_liar_whose_word_a_new_process_cannot_match_costs_no_result, "known issue R22":
        "a-restart-beside-a-last-gasp" => ResultFor(&[1]),
        "two-restarts-in-turn-beside-a-black-hole" => ResultFor(&[3]);
    a_far_seat_that_stalls_every_four_seconds_races_half_of_the_time, "known issue R642":
        "a-stall-every-four-seconds" => Races(3, 50);
    a_far_duel_keeps_its_pace, "known issue W17":
        "a-duel-at-180-ms" => AtMost(StallPercent, 18.0);
    slow_physics_among_three_outlasts_a_death, "known issue W24":
        "slow-physics-among-three" => AtMost(StallPercent, 5.0);
    a_glitch_beside_a_liar_of_three_costs_no_later_input, "known issue W24":
        "a-slow-repair-beside-a-liar-of-three" => NotFlagged(LOSES_AN_INPUT);
    physics_that_is_wrong_twice_running_stays_out_of_the_result, "known issue W24":
        "wrong-twice-at-the-finish" => Replays(0);
    two_restarts_among_twelve_give_no_steady_seat_a_longer_delay, "known issue R10":
        "two-of-twelve-restart" => NotFlagged(TAKES_A_DELAY),
        "two-of-twelve-restart-at-the-start" => NotFlagged(TAKES_A_DELAY);
    a_steady_seat_among_three_is_never_put_out, "known issue R8":
        "put-out-among-three" => NotFlagged(IS_PUT_OUT);
    a_brief_download_behind_a_long_queue_costs_no_input_seconds_later, "known issue R8":
        "downlink-stays-full" => NotFlagged(LOSES_AN_INPUT);
    dead_seats_are_removed_over_thin_and_far_uplinks, "known issue R10":
        "thin-far-uplinks" => NotFlagged(IS_NOT_REMOVED);
    a_quorum_that_is_linked_through_a_full_uplink_gets_a_result, "known issue R10":
        "quorum-behind-a-full-relay" => ResultFor(&[0]);
    a_rival_makes_no_screen_skip_with_a_short_input_delay, "known issue W17":
        "duellist-bursts-and-a-short-delay" => AtMost(SkipPercent, 2.0);
    a_glitch_with_slow_physics_among_three_is_repaired_within_a_second, "known issue W24":
        "glitch-with-slow-physics-among-three" => BackWithin(2, 60);
    a_leaver_that_goes_deaf_does_not_wait_out_a_finished_race, "known issue R272":
        "a-leaver-goes-deaf" => OverWithin(40);
    a_crash_at_an_admission_costs_no_result, "known issue R305":
        "a-crash-at-an-admission" => ResultFor(&[0]);
    a_race_of_three_survives_a_crash_after_a_leave, "known issue R326":
        "a-leave-and-a-later-crash" => ResultFor(&[2]);
    seats_that_have_all_moved_find_one_another, "known issue R309":
        "three-come-back-on-new-addresses" => ResultFor(&[0, 1, 2]);
    five_of_nine_get_a_result, "known issue X2":
        "four-of-nine-crash" => ResultFor(&[8]);
    a_glitch_in_a_big_state_removes_nobody, "known issue W313":
        "a-repeating-glitch-in-a-big-state" => Keeps(&[3]);
    a_far_seat_takes_no_longer_delay_for_its_neighbours, "known issue R8":
        "far-beside-a-poor-neighbour" => NotFlagged(TAKES_A_DELAY),
        "far-once-its-neighbours-have-gone" => NotFlagged(TAKES_A_DELAY);
    steady_seats_among_twelve_take_no_longer_delay, "known issue R10":
        "two-of-twelve-return-beside-liars" => NotFlagged(TAKES_A_DELAY),
        "twelve-on-thin-lines" => NotFlagged(TAKES_A_DELAY);
    two_liars_do_not_freeze_the_race_at_will, "known issue R323":
        "bait" => AtMost(StallPercent, 10.0);
    half_pace_in_heavy_jitter_gives_no_steady_seat_a_longer_delay, "known issue R1500":
        "half-pace-and-jitter-among-three" => NotFlagged(TAKES_A_DELAY);
    the_death_of_a_seat_that_is_near_all_the_rest_costs_them_no_input, "known issue R8":
        "the-seat-between-the-rest-dies" => NotFlagged(LOSES_AN_INPUT);
}

#[test]
fn the_checker_names_the_known_issues_that_it_lets_pass() {
    let races = [
        ("X7", "crash-in-a-longer-standstill"),
        ("X8", "window-stops-in-a-standstill"),
        ("W24", "slow-glitch-and-a-liar-in-a-duel"),
        ("L21", "a-liar-calls-standings-unfair"),
        ("W313", "a-repeating-glitch-in-a-big-state"),
    ];
    for (bug, race) in races {
        let verdict = Reproducer::load(race).run(0).report.verdict;
        assert!(verdict.known.iter().any(|it| it.bug == bug), "{race}:\n{verdict}");
    }
}
