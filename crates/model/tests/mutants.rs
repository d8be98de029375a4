//! The same check over a copy of the library's source with one rule damaged (see `build.rs`). It must
//! find each bug. Those that take many runs are found with `-- --ignored`.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

#[allow(unused)]
#[path = "../src"]
mod model {
    pub mod check;
}
use model::check;

#[allow(unused, clippy::all)]
mod code {
    include!(concat!(env!("OUT_DIR"), "/code.rs"));
    pub use self::holdings::holdings;
    pub use self::roll::{Roll, Rules, SeatState, history::History, prospect::*, verdict::*};
    pub use self::{
        absentees::{Absentees, Wait},
        forks::Holdings,
        loose::Loose,
    };
    pub use self::{accord::Accord, agreement::*, checkpoints::*, halts::*, line::*, witness::*};

    pub fn keeps(mutant: &str) -> bool {
        !crate::is(mutant)
    }
}

use check::{
    Case, Claim, Design, Field, Findings, Vote, agree, decide, declare, duel, fairness, finish,
    impose, late_holder, plots, race, release, replace, search, silence, stand_still, time_out,
    turn, walk, wavering,
};

/// There is one copy for all mutants, which is quick to build, so they take turns.
static TURN: Mutex<()> = Mutex::new(());
static MUTANT: AtomicU64 = AtomicU64::new(0);

/// Stands for a name. It is worked out by the compiler, since the damaged code asks very often.
#[inline(always)]
fn hash(name: &str) -> u64 {
    name.bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(31).wrapping_add(byte.into()))
}

#[inline(always)]
fn is(name: &str) -> bool {
    MUTANT.load(Relaxed) == hash(name)
}

fn damaged(name: &'static str, check: impl FnOnce() -> Findings) -> Findings {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    MUTANT.store(hash(name), Relaxed);
    check()
}

macro_rules! mutants {
    ($($(#[$rare:ident])? $name:ident breaks $claim:ident in $check:expr;)*) => {$(
        #[test]
        $(#[$rare = "takes many runs"])?
        fn $name() {
            damaged(stringify!($name), || $check(Claim::$claim)).assert_breaks(Claim::$claim);
        }
    )*};
}

/// Seat 0's input is late, and seat 2, which judges it, may be struck.
fn struck_juror(claim: Claim) -> Findings {
    search(Case::of(3).late(&[0]).suspects(&[2]).only(claim))
}

/// The search stops at the first run that breaks the claim, which is far sooner.
const SEEDS: Range<u64> = 0..300_000;

fn a_fork(claim: Claim) -> Findings {
    agree(Field::of(8).liars(3).only(claim), SEEDS)
}

fn a_stall(claim: Claim) -> Findings {
    decide(Field::of(8).liars(3).only(claim), SEEDS)
}

fn race_of(seats: usize, liars: usize) -> impl Fn(Claim) -> Findings {
    move |claim| race(Field::of(seats).liars(liars).only(claim), 0..800_000 / seats.pow(2) as u64)
}

fn an_outage(claim: Claim) -> Findings {
    race(Field::of(3).after_an_outage().only(claim), 0..30_000)
}

fn settling(seats: usize, liars: usize) -> impl Fn(Claim) -> Findings {
    let field = Field::of(seats).liars(liars).after_an_outage().settling();
    move |claim| race(field.only(claim), 0..20_000)
}

fn two_locks(claim: Claim) -> Findings {
    decide(Field::of(8).liars(2).after_an_outage().only(claim), 0..100_000)
}

fn a_good_line(seats: usize, liars: usize) -> impl Fn(Claim) -> Findings {
    move |claim| impose(Field::of(seats).liars(liars).only(claim), 0..2000)
}

fn a_false_delay(claim: Claim) -> Findings {
    declare(Field::of(8).only(claim), 0..2000)
}

fn runs_of(design: Design) -> impl Fn(Claim) -> Findings {
    move |claim| release(design.only(claim), 0..60_000)
}

fn a_restart(design: Design) -> impl Fn(Claim) -> Findings {
    move |claim| replace(design.only(claim), 0..60_000)
}

fn an_end_of(seats: usize) -> impl Fn(Claim) -> Findings {
    move |claim| finish(seats, Some(claim), 0..20_000)
}

fn words(seats: usize, liars: usize) -> impl Fn(Claim) -> Findings {
    runs_of(Design::on_words(seats).liars(liars))
}

fn holders(seats: usize, liars: usize) -> impl Fn(Claim) -> Findings {
    runs_of(Design::on_holders(seats).liars(liars))
}

mutants! {
    stranger_counts_itself breaks SettledIsFinal in words(4, 1);
    removals_ignored breaks SettledIsFinal in |_| plots::a_removal_is_recorded_unheard();
    old_life_counts breaks SettledIsFinal in words(4, 1);
    longer_log_counts breaks SettledIsFinal in words(4, 1);
    old_reports_will_do breaks SettledIsFinal in words(4, 1);
    heir_halts_at_once breaks SettledIsFinal in words(4, 1);
    holding_is_enough breaks SettledIsFinal in words(4, 1);
    heirs_wait_for_one_another breaks NoDeadlock in words(4, 0);
    word_after_halt breaks SettledIsFinal in words(4, 1);
    heir_takes_any_side breaks SettledIsFinal in runs_of(Design::on_words(4).forking());

    acks_after_halt breaks SettledIsFinal in holders(4, 1);
    acks_without_limit breaks SettledIsFinal in holders(4, 1);
    acks_of_any_stream breaks SettledIsFinal in holders(4, 1);
    no_print breaks SettledIsFinal in runs_of(Design::on_holders(4).forking());
    one_holder_fewer breaks SettledIsFinal in holders(4, 1);
    drops_on_holders breaks SettledIsFinal in holders(4, 1);
    nothing_need_be_firm breaks SettledIsFinal in runs_of(Design::on_holders(4).forking());
    halt_names_no_life breaks NoDeadlock in holders(5, 0);
    halt_holds_too_little breaks SettledIsFinal in holders(4, 1);
    nothing_kept breaks NoDeadlock in holders(4, 1);
    kept_by_verdicts breaks NoDeadlock in holders(4, 1);
    acks_ignored breaks SettledIsFinal in holders(4, 1);
    others_acks_ignored breaks SettledIsFinal in holders(8, 3);
    kept_before_halts breaks SettledIsFinal in holders(8, 3);
    vote_without_cells breaks NoDeadlock in holders(4, 1);
    no_complaint_of_acks breaks NoDeadlock in holders(5, 1);
    keeps_past_drops breaks NoDeadlock in |_| late_holder(Design::on_holders(4));
    drops_are_kept breaks DropsStand in holders(4, 1);
    no_complaint_of_wavering breaks NamingEnds in |_| wavering();
    deciding_is_enough breaks SettledIsFinal in holders(6, 1);
    heir_skips_streams breaks NoDeadlock in |_| plots::two_restart_in_a_halt();
    any_presence_will_do breaks SettledIsFinal in |_| plots::an_heir_hears_an_old_presence();

    only_decided_frames_need_witnesses breaks FramesHaveWitnesses in a_restart(Design::on_holders(3));
    streams_end_where_the_voter_is breaks FramesHaveWitnesses in a_restart(Design::on_holders(3));
    one_cell_makes_a_witness breaks FramesHaveWitnesses in a_restart(Design::on_holders(3).at_full_scale());
    a_frame_has_a_holder_more breaks FramesHaveWitnesses in a_restart(Design::on_holders(4).at_full_scale());
    one_witness_will_do breaks FramesHaveWitnesses in a_restart(Design::on_holders(6));

    jury_under_a_quorum breaks ADropTakesAQuorum in holders(8, 1);
    judges_off_the_jury breaks SettledIsFinal in |_| plots::poor_lines_lack_an_input();
    own_verdict_decides breaks NoDeadlock in holders(6, 1);
    one_of_any_jury_is_outvoted breaks ADropTakesAQuorum in holders(6, 0);
    firm_as_if_nobody_were_outvoted breaks SettledIsFinal in |_| plots::a_forked_verdict_tips_the_jury();
    nobody_is_outvoted breaks NoStrikeIsNeeded in |_| silence(Design::on_holders(8), 2, 0);

    one_lacked breaks HadCounts in struck_juror;
    own_word breaks OneRoll in struck_juror;
    strike_unnoticed breaks OneRoll in struck_juror;
    no_resumption breaks NoDeadlock in |claim| walk(Case::wild(3).only(claim), 0..100);

    a_quorum_must_miss_it breaks OnlyTheAbsentTimeOut in |_| time_out(5, 0..5000);
    a_majority_must_miss_it breaks OnlyTheAbsentTimeOut in |_| time_out(8, 0..5000);
    a_minority_may_miss_it breaks OnlyTheAbsentTimeOut in |_| time_out(8, 0..5000);
    leavers_outvote_the_rest breaks OnlyTheAbsentTimeOut in |_| time_out(5, 0..5000);
    a_return_opens_the_window breaks OnlyTheAbsentTimeOut in |_| stand_still(8, 0..500);
    a_racer_is_never_timed_out breaks OnlyTheAbsentTimeOut in |_| stand_still(8, 0..500);
    fewer_time_out_a_racer breaks OnlyTheAbsentTimeOut in |_| stand_still(5, 0..500);
    a_window_is_closed_for_good breaks OnlyTheAbsentTimeOut in |_| stand_still(8, 0..500);
    hearsay_closes_a_window breaks OnlyTheAbsentTimeOut in |_| stand_still(8, 0..500);

    a_hung_game_countersigns breaks APlaceIsSignedFor in an_end_of(3);
    a_quitter_countersigns breaks APlaceIsSignedFor in an_end_of(3);
    any_countersignature_will_do breaks APlaceIsSignedFor in an_end_of(4);
    a_coasting_kart_has_crossed breaks APlaceIsSignedFor in an_end_of(8);
    a_dropped_input_drives breaks APlaceIsSignedFor in an_end_of(4);
    a_no_show_has_driven breaks APlaceIsSignedFor in an_end_of(3);
    a_return_keeps_a_place breaks APlaceIsSignedFor in an_end_of(3);
    a_leave_dates_from_its_mark breaks APlaceIsSignedFor in an_end_of(4);
    back_for_the_next_frame_is_in breaks APlaceIsSignedFor in an_end_of(4);
    no_time_to_answer breaks OnlyTheAbsentForfeit in an_end_of(3);
    a_liar_names_who_forfeits breaks OnlyTheAbsentForfeit in an_end_of(8);
    a_liar_dates_a_forfeit breaks OnlyTheAbsentForfeit in an_end_of(4);
    giving_up_forfeits breaks OnlyTheAbsentForfeit in an_end_of(4);
    a_finisher_is_awaited breaks TheFinishComes in an_end_of(4);
    a_return_is_never_driven breaks TheFinishComes in an_end_of(2);
    the_heard_are_awaited_for_ever breaks TheFinishComes in an_end_of(3);
    no_time_is_made_up breaks OnlyTheAbsentForfeit in an_end_of(3);
    all_time_is_made_up breaks TheFinishComes in an_end_of(3);
    the_dead_get_a_second_window breaks TheFinishComes in an_end_of(8);
    the_removed_are_awaited breaks OnlyTheAbsentForfeit in an_end_of(8);

    reach_without_delay breaks HadCounts in |claim| walk(Case::wild(3).with_extra_delays().only(claim), 0..3000);
    one_juror_makes_a_gap breaks NoDelayImposed in a_good_line(8, 1);
    few_jurors_are_many breaks NoDelayImposed in a_good_line(3, 1);
    debt_is_a_gap breaks NoDelayImposed in a_good_line(8, 3);
    one_far_seat breaks NoDelayImposed in a_good_line(8, 1);
    half_are_far breaks NoDelayImposed in a_good_line(5, 2);
    probation_for_any breaks NoDelayImposed in a_good_line(8, 3);
    delay_not_taken_off breaks DelayGainsNothing in a_false_delay;
    any_link_is_believed breaks DelayGainsNothing in a_false_delay;

    no_wait breaks OneRuling in a_fork;
    half_the_wait breaks OneRuling in a_fork;
    two_doubters breaks OneRuling in a_fork;
    silence_is_consent breaks OneRuling in a_fork;
    dissent_is_consent breaks OneRuling in a_fork;
    rival_ignored breaks OneRuling in a_fork;
    no_lock breaks OneRuling in |_| Vote::of(4, 3).search();
    early_lock breaks OneRuling in a_fork;
    fickle breaks OneRuling in a_fork;
    #[ignore] quick_to_change breaks OneRuling in a_fork;
    lost_by_one_fewer breaks OneRuling in a_fork;
    silence_is_against breaks OneRuling in a_fork;
    lost_in_any_round breaks OneRuling in a_fork;
    late_rival_backs breaks OneRuling in a_fork;
    liars_vouch_for_a_rival breaks OneRuling in a_fork;
    polka_kept breaks OneRuling in a_fork;
    rival_kept breaks OneRuling in a_fork;
    give_ups_kept breaks OneRuling in a_fork;
    follows_blindly breaks GoodReason in a_fork;

    late_lock breaks Decides in a_stall;
    stubborn breaks Decides in a_stall;
    no_rival_is_vouched_for breaks Decides in two_locks;
    polka_not_followed breaks Decides in a_stall;
    polka_not_proposed breaks Decides in a_stall;
    no_listening breaks Decides in a_stall;
    polka_abandoned breaks Decides in a_stall;
    rival_awaited breaks Decides in a_stall;

    too_few_complaints breaks OnlyTheNamedAreStruck in race_of(4, 0);
    complaints_add_up breaks OnlyTheNamedAreStruck in an_outage;
    first_naming_counts breaks NamingEnds in race_of(3, 1);
    namings_never_stale breaks OnlyTheNamedAreStruck in race_of(3, 1);
    unnamed_struck breaks OnlyTheNamedAreStruck in race_of(8, 3);

    races_on breaks OnlyTheStruckGoBack in race_of(8, 3);
    halts_too_early breaks OnlyTheStruckGoBack in race_of(8, 3);
    promises_all breaks NamingEnds in settling(4, 1);
    sure_of_all breaks NoDeadlock in settling(4, 1);
    first_halt_counts breaks NoDeadlock in race_of(3, 1);
    needless_halts_dropped breaks NamingEnds in |_| turn();
    halt_not_awaited breaks TimeToHalt in race_of(8, 3);
    no_time_to_halt breaks TimeToHalt in race_of(4, 1);
    halt_awaited_for_ever breaks NamingEnds in race_of(3, 1);

    others_need_not_halt breaks OnlyTheStruckGoBack in race_of(8, 3);
    latest_of_all breaks NamingEnds in race_of(3, 1);
    floor_not_proposed breaks NamingEnds in |_| turn();
    unsure_strike breaks NamingEnds in settling(4, 1);
    below_the_floor breaks RulingsStand in race_of(3, 1);

    own_word_settles breaks SettledIsFinal in settling(4, 0);
    a_minority_settles breaks SettledIsFinal in settling(4, 1);
    any_digest_will_do breaks SettledIsFinal in settling(4, 1);
    halted_peer_gives_its_word breaks SettledIsFinal in settling(4, 1);

    any_certificate_is_fair breaks StandingsAreFair in |_| fairness(8, SEEDS);
    not_unfair_is_fair breaks StandingsAreFair in |_| fairness(8, SEEDS);
    a_void_takes_any_standings breaks StandingsAreFair in |_| fairness(8, SEEDS);
    not_fair_is_unfair breaks LiarsEraseNoStandings in |_| fairness(8, SEEDS);
    no_unfair_votes breaks NoDeadlock in |_| fairness(8, SEEDS);
    a_duel_goes_by_any_certificate breaks StandingsAreFresh in |_| duel(SEEDS);
    a_duel_goes_further breaks StandingsAreFresh in |_| duel(SEEDS);
    a_duel_stops_sooner breaks NoDeadlock in |_| duel(SEEDS);
    a_duel_begins_at_the_removal breaks NoDeadlock in |_| duel(SEEDS);

    voter_need_not_halt breaks CertificatesStand in race_of(8, 3);
    halts_before_a_certificate breaks CertificatesStand in race_of(3, 1);
    believes_at_once breaks CertificatesStand in race_of(3, 1);
    believes_while_stopped breaks CertificatesStand in race_of(3, 1);
    believes_two_doubters breaks CertificatesStand in race_of(8, 3);
    own_halt_no_doubt breaks CertificatesStand in race_of(3, 1);
    #[ignore] any_vote_clears_doubt breaks CertificatesStand in race_of(3, 1);
    #[ignore] any_height_clears_doubt breaks CertificatesStand in race_of(3, 1);
    #[ignore] void_certificate_kept breaks NamingEnds in race_of(3, 1);
}

/// So it is the damage that breaks a claim, and not the copying.
#[test]
fn the_copy_is_sound_without_them() {
    damaged("nothing", || search(Case::of(3).late(&[0]).suspects(&[2]))).assert_sound(&[]);
    damaged("nothing", turn).assert_sound(&[]);
    damaged("nothing", wavering).assert_sound(&[]);
    damaged("nothing", || fairness(8, 0..500)).assert_sound(&[]);
    damaged("nothing", || duel(0..500)).assert_sound(&[]);
    damaged("nothing", || time_out(8, 0..50)).assert_sound(&[]);
    damaged("nothing", || finish(8, None, 0..500)).assert_sound(&[]);
    damaged("nothing", || replace(Design::on_holders(3), 0..300)).assert_sound(&[]);
    damaged("nothing", || release(Design::on_holders(6).liars(1), 0..500)).assert_sound(&[]);
    damaged("nothing", || agree(Field::of(8).liars(3), 0..500)).assert_sound(&[]);
    damaged("nothing", || decide(Field::of(8).liars(3), 0..500)).assert_sound(&[]);
    damaged("nothing", || race(Field::of(3).liars(1), 0..500)).assert_sound(&[]);
    damaged("nothing", || race(Field::of(4).liars(1).after_an_outage().settling(), 0..100))
        .assert_sound(&[]);
    damaged("nothing", || impose(Field::of(5).liars(2), 0..20)).assert_sound(&[]);
    damaged("nothing", || declare(Field::of(8), 0..100)).assert_sound(&[]);
}

/// No claim rests on these rules. `journal/model-check.md` says what each is for.
#[test]
#[ignore = "takes many runs"]
fn some_rules_keep_no_claim() {
    let of_rounds = ["split_awaited", "doubt_awaited", "absent_leader_awaited"];
    for name in of_rounds.into_iter().chain([
        "polka_opens_no_round",
        "rounds_do_not_grow",
        "no_rival_backs",
    ]) {
        damaged(name, || agree(Field::of(8).liars(3), 0..10_000)).assert_sound(&[]);
        damaged(name, || decide(Field::of(8).liars(3), 0..20_000)).assert_sound(&[]);
    }
    for name in ["believes_after_one_wait", "any_inputs_clear_doubt"] {
        damaged(name, || race(Field::of(3).liars(1), 0..10_000)).assert_sound(&[]);
    }
}

/// This only saves time. `journal/model-check.md` has the argument.
#[test]
#[ignore = "takes many runs"]
fn complaining_of_every_silent_seat_keeps_no_claim() {
    let name = "silent_not_accused";
    damaged(name, || race(Field::of(3).liars(1), 0..3000)).assert_sound(&[]);
    damaged(name, || race(Field::of(4).liars(1).after_an_outage().settling(), 0..1000))
        .assert_sound(&[]);
}

mutants! {
    roll_alone_counts breaks LeavesKeepAQuorum in leaves;
    leavers_count_on_leavers breaks LeavesKeepAQuorum in leaves;
}

mutants! {
    one_sheet_is_enough breaks LooseForksAreFound in |_| check::fork();
    loose_cells_kept_for_less breaks LooseForksAreFound in |_| check::fork();
    the_streams_copy_will_do breaks LooseForksAreFound in |_| check::fork();
    only_a_stream_answers breaks LooseForksAreFound in |_| check::fork();
    late_claims_unread breaks LooseForksAreFound in |_| check::fork();
    nothing_recalled breaks LooseForksAreFound in |_| check::fork();
    any_claim_contradicts breaks NobodyIsFramed in |_| check::fork();
}

fn leaves(_: Claim) -> Findings {
    check::leave(6)
}
