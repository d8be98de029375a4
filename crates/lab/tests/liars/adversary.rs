//! The adversary does what its rules say, and its search can be run again.

use skidline_lab::scenario::Scenario;
use skidline_lab::search::adversary::{Cost, Damage, Search};
use skidline_lab::seed::Seed;
use skidline_sync::wire::{Message, Part};
use skidline_sync::{Change, Seats};

use crate::race::{ALONE, NEAR, Race, lie, seat};

fn adversary(rule: &str) -> String {
    lie("adversary", ALONE, &format!("at_s = 0, rule = [{{ {rule} }}]"))
}

#[test]
fn it_lies_about_verdicts_and_keeps_its_seat() {
    let rule = "action = 'alter', part = 'mark', to = [], about = [2], \
        edit = [{ field = 'lacked', change = 'include' }]";
    let (mut lies, mut truths) = (0, 0);
    let race = Race::watch(NEAR, 9, 1, &[&adversary(rule)], |from, part| {
        if let Part::Inputs(claim) = part
            && (from, claim.seat()) == (seat(6), seat(6))
            && let Some((_, cell)) =
                claim.cells().next().filter(|(frame, _)| (10..480).contains(&frame.0))
        {
            *if cell.mark.lacked.contains(seat(2)) { &mut lies } else { &mut truths } += 1;
        }
    });
    assert!(lies > 0 && truths == 0, "{lies} lies and {truths} truths");
    race.assert_bystanders_unharmed();
    assert_eq!((race.rulings(Change::Suspend), race.rulings(Change::Remove)), (vec![], vec![]));
    assert_eq!(race.loads(seat(6)), [], "its own session goes by the same marks");
}

#[test]
fn it_invents_a_message_for_its_audience_alone() {
    let rule = "action = 'invent', part = 'complaint', to = [0, 3], about = [2], from_ms = 500";
    let mut told = Seats::NONE;
    Race::censor(NEAR, 2, 1, &[&adversary(rule)], |packet, part| {
        if let Part::Gossip(message) = part
            && matches!(&**message, Message::Complaint(it) if it.body.seat == seat(2))
            && packet.from == seat(6)
        {
            told.insert(packet.to);
        }
        false
    });
    assert_eq!(told, Seats::from_iter([0, 3].map(seat)));
}

#[test]
fn what_it_alters_is_signed_again() {
    let rule = "action = 'alter', part = 'inputs', to = [0], from_ms = 500, \
        edit = [{ field = 'value', change = 'add', value = 1 }]";
    assert_eq!(Race::run(NEAR, 4, 1, &[&adversary(rule)]).cheater(), Some(seat(6)));
}

#[test]
fn a_search_repeats_itself_and_each_race_comes_back_from_its_file() {
    let base = Scenario::parse(&format!("seconds = 2\n{NEAR}")).unwrap();
    let search = || {
        let mut search = Search::new(Seed(1), vec![base.clone()], 2);
        let mut next = || search.next_generation(6, |all| all.iter().map(Damage::of).collect());
        [next(), next()].concat()
    };
    for (one, other) in search().into_iter().zip(search()) {
        assert_eq!(Scenario::parse(&one.plan.scenario.to_toml()), Ok(other.plan.scenario));
        assert_eq!(one.damage[Cost::Freeze], other.damage[Cost::Freeze]);
    }
}
