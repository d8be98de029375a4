//! Attacks of several steps, whose harm the checker doesn't see by itself.
//! `journal/attacks-on-the-roll.md` tells what each did when it was first tried.

use skidline_lab::figures::Figure;
use skidline_sync::wire::{Message, Part};
use skidline_sync::{Change, Seats};

use crate::race::{Race, lie, seat};

const METRO: &str = "network = { region = [0, 0, 0, 1, 1, 1, 2, 2], jitter_ms = 15, \
    delay_ms = [[8, 22, 38], [22, 8, 25], [38, 25, 8]], jitter_hold_ms = 50, loss = 0.01 }";
const GANG: &str = "[5, 6, 7]";
const ALL: &str = "[0, 1, 2, 3, 4, 5, 6, 7]";
const TWO_GO_DEAF: &str =
    "{ kind = 'cut', seats = [0, 1], others = [2, 3, 4], direction = 'in', at_s = 4, for_s = 0.6 }";

fn rule(action: &str, part: &str, to: &str, keys: &[&str]) -> String {
    let keys: String = keys.iter().flat_map(|key| [", ", key]).collect();
    format!("{{ action = '{action}', part = '{part}', to = {to}{keys} }}")
}

fn edit(field: &str, change: &str, value: i32) -> String {
    format!("edit = [{{ field = '{field}', change = '{change}', value = {value} }}]")
}

/// The rules' times count from one second into the race.
fn adversary(gang: &str, rules: &[String]) -> String {
    lie("adversary", gang, &format!("at_s = 1, rule = [{}]", rules.join(", ")))
}

fn times_suspended(race: &Race, index: usize) -> usize {
    race.rulings(Change::Suspend).iter().filter(|(it, _)| *it == seat(index)).count()
}

fn assert_freeze_within(race: &Race, most_ms: f64) {
    let freeze = race.report.figures[Figure::FreezeMs];
    assert!(freeze <= most_ms, "a freeze of {freeze} ms");
}

/// The three who were left each heard more removed seats than members, and waited for the longer log.
#[test]
fn removed_seats_that_report_a_longer_log_freeze_nobody() {
    let rules = [
        rule("alter", "mark", ALL, &["for_ms = 500", &edit("stance", "set", 1)]),
        rule("ignore", "ruled", ALL, &[]),
        rule("ignore", "vote", ALL, &[]),
        rule("alter", "report", ALL, &["from_ms = 1000", &edit("height", "add", 1000)]),
        rule("alter", "report", ALL, &[&edit("need", "set", 0)]),
    ];
    let quit = |it: u32| format!("{{ kind = 'quit', seats = [{it}], at_s = {it} }}");
    let race = Race::run(METRO, 8, 1, &[&adversary(GANG, &rules), &quit(3), &quit(4)]);
    assert_eq!(race.rulings(Change::Remove).len(), 5);
    assert_freeze_within(&race, 100.0);
}

/// With one honest link down, the victim heard as many liars as others, and never thought its log level.
#[test]
fn liars_that_report_a_longer_log_hold_back_no_seat_with_a_broken_link() {
    let rules = [
        rule("alter", "report", "[0]", &[&edit("height", "add", 1000)]),
        rule("invent", "join_request", ALL, &["by = 5", "for_ms = 100", "every_ms = 700"]),
        rule("drop", "ruled", "[0]", &[]),
        rule("drop", "vote", "[0]", &[]),
    ];
    let broken = "{ kind = 'cut', seats = [0], others = [1], at_s = 1 }";
    let race = Race::run(METRO, 12, 1, &[&adversary(GANG, &rules), broken]);
    race.assert_no_honest_seat(Change::Suspend);
}

/// While it heard only the liar, it took that height for one that it had to come to.
#[test]
fn a_height_that_only_a_liar_reported_is_not_waited_for() {
    let rules = [rule("alter", "report", "[0]", &[&edit("height", "add", 1000)])];
    let blip = "{ kind = 'cut', seats = [0], others = [1], at_s = 3, for_s = 0.7 }";
    let race =
        Race::run(&format!("players = 3\n{METRO}"), 10, 1, &[&adversary("[2]", &rules), blip]);
    race.assert_no_honest_seat(Change::Suspend);
}

/// A race in which `gang` keeps the complaints of seat 2 that `blip` causes, and makes them a quorum later.
fn assert_kept_complaints_cut_nobody(gang: &str, blip: &str, more: &[String]) {
    let rules = [
        rule("drop", "relayed", ALL, &["for_ms = 3900"]),
        rule("drop", "complaint", ALL, &[]),
        rule("ignore", "complaint", ALL, &[]),
        rule("invent", "naming", ALL, &["about = [2]", "from_ms = 8000", "for_ms = 100"]),
    ];
    let mut signers = Seats::NONE;
    let faults = [&*adversary(gang, &[&rules, more].concat()), blip];
    let race = Race::watch(METRO, 11, 1, &faults, |_, part| {
        if let Part::Gossip(message) = part
            && let Message::Naming(it) = &**message
        {
            signers = it.signers();
        }
    });
    assert_eq!(signers.len(), 5, "the liars never had just enough complaints");
    race.assert_no_honest_seat(Change::Suspend);
}

#[test]
fn complaints_that_are_kept_for_later_cut_nobody() {
    let blip = "{ kind = 'cut', seats = [2, 6, 7], others = [0, 1, 3, 4], at_s = 4, for_s = 0.8 }";
    assert_kept_complaints_cut_nobody("[5]", blip, &[]);
    assert_kept_complaints_cut_nobody(GANG, TWO_GO_DEAF, &[]);
}

/// Its signature still counted, but the others reckoned with one liar fewer and dismissed nothing.
#[test]
fn kept_complaints_cut_nobody_after_one_of_the_liars_has_left() {
    let keys = ["by = 7", "from_ms = 4000", "for_ms = 500", &edit("stance", "set", 1)];
    assert_kept_complaints_cut_nobody(GANG, TWO_GO_DEAF, &[rule("alter", "mark", ALL, &keys)]);
}

/// Its halts rise in the order of the leaders. With seals, each one's ruling was then refused by those after it.
#[test]
fn one_liar_with_a_halt_for_each_voter_freezes_the_race_only_briefly() {
    let mut rules = vec![
        rule("drop", "inputs", ALL, &["from_ms = 100", "for_ms = 410"]),
        rule("invent", "mark", ALL, &["ms = 1500", "from_ms = 100", "for_ms = 3000"]),
        rule("alter", "report", ALL, &[&edit("transit.1", "add", 30)]),
    ];
    rules.extend(["vote", "polka", "ruled"].map(|part| rule("drop", part, ALL, &[])));
    for (step, to) in (0..).zip([2, 3, 4, 6, 7, 0, 1]) {
        let higher = edit("after", "add", 12 + 2 * step);
        rules.push(rule("alter", "halt", &format!("[{to}]"), &[&higher]));
    }
    let crash = "{ kind = 'kill', seats = [0], at_s = 1, for_s = 1 }";
    for seed in 1..=3 {
        let race = Race::run(METRO, 5, seed, &[&adversary("[5]", &rules), crash]);
        assert_freeze_within(&race, 2000.0);
    }
}

/// Two join requests split the leaderless rounds, a late vote made the leaders listen, and the liar led next.
#[test]
fn one_liar_that_spoils_three_rounds_of_its_own_strike_freezes_the_race_only_briefly() {
    let (early, deaf) = ("from_ms = 150, for_ms = 750", "from_ms = 2300");
    let other_life = edit("life", "set", 1);
    let mut rules = vec![
        rule("drop", "inputs", ALL, &[early]),
        rule("drop", "any", "[0, 1, 3, 4]", &[early]),
        rule("ignore", "complaint", ALL, &[]),
        rule("invent", "join_request", "[6, 7]", &["from_ms = 2400, for_ms = 20", &other_life]),
        rule("invent", "join_request", "[3, 4, 5]", &["from_ms = 2416, for_ms = 20"]),
        rule("invent", "join_request", "[0, 1]", &["from_ms = 2430, for_ms = 20", &other_life]),
        rule("invent", "vote", ALL, &["from_ms = 3200, for_ms = 100", &edit("round", "set", 1)]),
        rule("invent", "naming", ALL, &["from_ms = 2800, for_ms = 100, about = [2]"]),
    ];
    rules.extend(["complaint", "halt"].map(|part| rule("drop", part, ALL, &[])));
    rules.extend(["vote", "join_request", "polka"].map(|part| rule("ignore", part, ALL, &[deaf])));
    let liar = lie("adversary", "[2]", &format!("at_start = true, rule = [{}]", rules.join(", ")));
    for seed in 1..=3 {
        assert_freeze_within(&Race::run(METRO, 6, seed, &[&liar]), 700.0);
    }
}

/// The rival settled its own input on the liar's word, and had to rejoin whenever that was dropped.
#[test]
fn a_false_acknowledgement_misleads_a_seat_only_once() {
    let rules = [rule("alter", "report", "[0]", &["about = [0]", &edit("holds", "add", 10)])];
    let blip = |at_s| {
        format!("{{ kind = 'cut', seats = [0], direction = 'out', at_s = {at_s}, for_s = 0.15 }}")
    };
    let race = Race::run(METRO, 9, 1, &[&adversary("[1]", &rules), &blip(2), &blip(7)]);
    assert!(times_suspended(&race, 0) <= 1);
}
