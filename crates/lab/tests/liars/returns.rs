//! Attacks on a seat that is coming back, and on what staying away costs.
//! `journal/attacks.md` tells what each did when it was first tried.

use std::collections::{HashSet, VecDeque};

use skidline_lab::figures::Figure;
use skidline_lab::plan::Plan;
use skidline_lab::record::FaultLine;
use skidline_lab::scenario::Lie;
use skidline_lab::seed::Seed;
use skidline_lab::sim::{Finished, Passage, Sim};
use skidline_lab::trace::Entry;
use skidline_sync::wire::{Header, Message, Packet, Part, encode};
use skidline_sync::{Change, PerSeat, Roster, Seat, SecretKey, Time};

use crate::race::{
    ALONE, FAR, KILL, NEAR, Race, Setting, THREE, lie, link_keys, plan, seat, settings,
};

/// The liar was waited for until there was a newer snapshot to begin again on, time after time.
#[test]
fn half_served_snapshots_keep_no_seat_out() {
    for it in settings() {
        let race = it.survived(65536, 9, &[&it.lie("half_snapshot", "at_s = 1"), KILL]);
        race.assert_back_by(seat(3), 480);
    }
}

/// The fetch never stopped making progress, so it was never given up for one that the rest could serve.
#[test]
fn an_old_snapshot_served_by_the_drop_is_given_up() {
    for it in settings() {
        let kill = "{ kind = 'kill', seats = [3], at_s = 9, for_s = 1 }";
        let honest = it.honest(&[3]);
        let cut =
            format!("{{ kind = 'cut', seats = [3], others = {honest}, at_s = 9.5, for_s = 3 }}");
        let race = it.survived(65536, 23, &[&it.lie("slow_snapshot", "at_s = 1"), kill, &cut]);
        race.assert_back_by(seat(3), 1260);
    }
}

/// Snapshots got what was left of the uplinks, which was too little to finish one in time.
#[test]
fn asking_for_everything_leaves_a_returning_seat_its_share() {
    for it in settings() {
        let gang = if it.gang == ALONE { "[1, 4]" } else { THREE };
        let race = it.survived(262_144, 14, &[&lie("beg", gang, "at_s = 1"), KILL]);
        race.assert_back_by(seat(3), 750);
    }
}

/// Only the liar hears the second life ask to join. It passes that join request on after the third life's.
#[test]
fn what_an_earlier_life_signed_neither_frames_a_seat_nor_keeps_it_out() {
    for it in settings() {
        let cut = "{ kind = 'cut', seats = [3], others = [0, 1, 2, 4, 5, 7], at_s = 1, for_s = 4 }";
        let kill = "{ kind = 'kill', seats = [3], at_s = 4.5, for_s = 1 }";
        let early_kill = "{ kind = 'kill', seats = [3], at_s = 1.5, for_s = 0.2 }";
        let deaf = lie("black_hole", ALONE, "at_s = 2.5, for_s = 2.5");
        let echo = it.lie("echo", "at_s = 0, others = [3]");
        let race = it.survived(0, 12, &[&echo, &deaf, cut, early_kill, kill]);
        race.assert_back_by(seat(3), 660);
        let echoed = |entry: &Entry| matches!(entry, Entry::Lie { lie: Lie::Echo, attempts } if *attempts >= 10);
        assert!(race.entries(seat(6)).filter(|entry| echoed(entry)).count() > 10);
    }
}

/// A readmission was left to those who had never dropped out, and the only one left was the liar.
#[test]
fn a_liar_that_alone_has_raced_throughout_cannot_sit_on_a_return() {
    let pause = |(turn, seat)| {
        format!("{{ kind = 'pause', seats = [{seat}], at_s = {}, for_s = 0.8 }}", 1 + 2 * turn)
    };
    let mut faults = Vec::from_iter([3, 0, 1, 2, 4, 5, 7, 3].into_iter().enumerate().map(pause));
    faults.push(lie("accuse", ALONE, "at_s = 14, others = [3]"));
    let race = Race::run(NEAR, 20, 1, &Vec::from_iter(faults.iter().map(String::as_str)));
    race.assert_finished_by_all_honest();
    race.assert_back_by(seat(3), 1050);
}

type Script = VecDeque<(Time, Part)>;

/// Every signed part that `plan` sends to `listener`, once, with when.
fn overhear(plan: &Plan, listener: Seat) -> (Finished, Script) {
    let (mut seen, mut heard) = (HashSet::new(), VecDeque::new());
    let mut sim = Sim::new(plan);
    sim.tap(|packet| {
        let parts = packet.parts().unwrap();
        let signed = |part: &Part| {
            matches!(
                part,
                Part::Inputs(_)
                    | Part::Sequel(_)
                    | Part::Gossip(_)
                    | Part::Ruled(_)
                    | Part::Offer(_)
            )
        };
        let parts = parts.filter(|part| packet.to == listener && signed(part));
        heard.extend(parts.filter(|part| seen.insert(encode(part))).map(|it| (packet.sent, it)));
        Passage::Pass
    });
    (sim.finish(), heard)
}

/// Runs `plan` with `liar` saying each of `script` at its time, beside its own datagrams.
fn run_with_script(plan: &Plan, liar: Seat, script: Script) -> Finished {
    let (keys, mut headers) = (link_keys(plan), PerSeat::<PerSeat<Option<Header>>>::default());
    let mut scripts = PerSeat::from_fn(|_| script.clone());
    let mut sim = Sim::new(plan);
    sim.tap(|packet| {
        let key = &keys[packet.from][packet.to];
        let last = &mut headers[packet.from][packet.to];
        let header = *last.insert(key.open(packet.bytes, *last).unwrap().0);
        let mut extra = Packet::default();
        let mut fits = |(at, part): &mut (Time, Part)| *at <= packet.sent && extra.push(part);
        while packet.from == liar && scripts[packet.to].pop_front_if(&mut fits).is_some() {}
        let header = Header { stamp: header.stamp.wrapping_sub(1), ..header };
        match extra.is_empty() {
            true => Passage::Pass,
            false => Passage::PassWith(extra.authenticate(&header, key).to_vec()),
        }
    });
    let finished = sim.finish();
    let said: usize = scripts.0.iter().map(|left| script.len() - left.len()).sum();
    // A life asks once, so a script may have just one part for each of the other seats.
    assert!(said >= 7, "only {said} parts got out");
    finished
}

/// The race, and the script of an earlier one of the same keys under the name that `rename` gives.
/// If that is the same name, the earlier one had other first lives.
fn rerun(it: Setting, rename: fn(&str) -> String) -> (Plan, Script) {
    let plan = plan(it.network, 10, it.seed, &[KILL]);
    let (name, keys) = (rename(plan.roster.race()), plan.keys.0.each_ref().map(SecretKey::public));
    let lives =
        PerSeat::from_fn(|seat| plan.life(seat, 9 * usize::from(name == plan.roster.race())));
    let roster = Roster::new(name, &keys, &lives.0).unwrap();
    let (_, script) = overhear(&Plan { lives: Seed(0), roster, ..plan.clone() }, seat(6));
    (plan, script)
}

fn survives_script(plan: Plan, script: Script) {
    let mut finished = run_with_script(&plan, seat(6), script);
    // The checker must not take the script's speaker for steady, but should still read its trace.
    let unsteady = "\n[[fault]]\nkind = 'transfer'\nseats = [6]\nat_start = true\n";
    let fault = plan.scenario.faults.len();
    finished.record.faults.push(FaultLine { t: 0, fault, on: true, clock: None });
    finished.record.scenario.as_mut().unwrap().push_str(unsteady);
    let race = Race::checked(finished, plan);
    race.assert_finished_by_all_honest();
    // Bad signatures cost the liar the checks of its own inputs too.
    let suspended = race.rulings(Change::Suspend);
    assert!(suspended.iter().all(|(it, _)| [3, 6].contains(&it.index())), "{suspended:?}");
    race.assert_back_by(seat(3), 500);
}

#[test]
fn nothing_from_another_race_of_the_same_players_counts() {
    for it in settings() {
        let (plan, script) = rerun(it, |name| format!("before {name}"));
        survives_script(plan, script);
    }
}

/// Join requests aren't bound to the start. They get a race of their own, because the bad signatures of
/// the rest soon end all checks on the link.
#[test]
fn once_started_a_second_race_of_one_name_takes_nothing_from_the_first() {
    let is_join_request =
        |part: &Part| matches!(part, Part::Gossip(it) if matches!(**it, Message::JoinRequest(_)));
    for it in settings() {
        let (plan, mut script) = rerun(it, str::to_owned);
        script.retain(|(at, part)| {
            *at > Time(1_500_000) && (it.gang != ALONE || is_join_request(part))
        });
        survives_script(plan, script);
    }
}

/// The first lives are part of what a race is, so the first one's start does not hold up the second.
#[test]
fn nor_does_it_in_its_lobby() {
    let (plan, script) = rerun(Setting { network: NEAR, gang: ALONE, seed: 1 }, str::to_owned);
    survives_script(plan, script);
}

/// This one works: see the threat model. What it must not do is harm anyone who stays.
#[test]
fn a_seat_that_keeps_its_place_with_empty_join_requests_takes_nobody_elses() {
    let squat = lie("whisper", ALONE, "at_s = 1, others = [0, 1, 2, 3, 4, 5, 7]");
    let race = Race::run(FAR, 35, 1, &[&squat]);
    race.assert_bystanders_unharmed();
    assert_eq!(race.rulings(Change::Readmit), []);
}

/// The liar lets its window close at some voters only, and its friends vote for nonsense at the finish.
#[test]
fn voters_split_on_a_window_still_agree_on_the_result() {
    let squat = lie("whisper", ALONE, "at_s = 1, others = [0, 2]");
    let unheard = lie("withhold", ALONE, "at_s = 1, others = [3, 5, 7]");
    let nonsense = lie("churn", THREE, "at_s = 25, frames = 0, others = [0, 2, 3, 5, 7]");
    for it in settings().into_iter().filter(|it| it.gang == THREE) {
        let race = it.survived(0, 32, &[&squat, &unheard, &nonsense]);
        assert!(race.report.figures[Figure::ResultWaitMs] < 10_000.0);
    }
}

/// The result waited for all of them to have asked to join within 2 s, and no window ever closed.
#[test]
fn liars_that_ask_to_join_in_turns_do_not_put_off_the_result() {
    for it in settings() {
        let gang = if it.gang == ALONE { "[1, 4]" } else { THREE };
        let race = it.survived(0, 5, &[&lie("take_turns", gang, "at_s = 1")]);
        assert!(race.report.figures[Figure::ResultWaitMs] < 12_000.0);
    }
}

/// Its kart drives on without it, and may well cross the line while its window is open.
#[test]
fn no_moment_of_dropping_out_for_good_is_better_than_last() {
    for (it, at_s) in settings().into_iter().flat_map(|it| [1.0, 3.0, 3.6].map(|at| (it, at))) {
        let silence = it.lie("withhold", &format!("at_s = {at_s}, others = {}", it.honest(&[])));
        let race = it.survived(0, 5, &[&silence]);
        let last = race.ranking().split_off(8 - race.liars().len());
        assert!(last.iter().all(|&seat| race.liars().contains(seat)), "{last:?}");
    }
}
