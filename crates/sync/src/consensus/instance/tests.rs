//! The timers of an instance, and the certificates that come of it.

use crate::consensus::instance::Instance;
use crate::fixture::*;

/// Proposes nothing, and accepts nothing.
struct Aloof;

impl Opinion<Ruling> for Aloof {
    fn proposal(&self) -> Option<Ruling> {
        None
    }
    fn accepts(&self, _: &Ruling) -> bool {
        false
    }
}

fn instance() -> Instance {
    Instance::new(seat(0), &Field::after(&[]).log)
}

fn hear(instance: &mut Instance, by: &str, round: Round, ballot: Ballot<Ruling>) {
    let body = Vote { height: 1, round, ballot };
    for seat in seats(by) {
        instance.handle_vote(Signed { seat, body: body.clone(), signature: Bytes::default() });
    }
}

fn gives_up(instance: &Instance, now: Time, in_touch: Seats) -> bool {
    instance.next_vote(&Aloof, now, ms(100), in_touch).is_some_and(|it| it.ballot == Ballot::GiveUp)
}

#[test]
fn each_round_is_longer_and_one_without_its_leader_is_short() {
    let lasts = |given_up: Option<Round>, in_touch, length: u64| {
        let mut instance = instance();
        instance.handle_time(at(given_up.map_or(1000, |_| 0)), true);
        if let Some(round) = given_up {
            hear(&mut instance, "12345", round, Ballot::GiveUp);
        }
        instance.handle_time(at(1000), true);
        let moments = [at(1000 + length) - MICROSECOND, at(1000 + length)];
        assert_eq!(moments.map(|now| gives_up(&instance, now, in_touch)), [false, true]);
    };
    lasts(None, Seats::ALL, 320);
    lasts(Some(0), Seats::ALL, 440);
    lasts(Some(1), seats("0"), 180);
    lasts(Some(99), Seats::ALL, 3200);
}

#[test]
fn a_split_round_is_over_at_once() {
    let mut instance = instance();
    hear(&mut instance, "0123", 0, Ballot::Prevote(idle()));
    hear(&mut instance, "4567", 0, Ballot::Prevote(remove(7, 9)));
    instance.handle_time(at(0), true);
    assert!(gives_up(&instance, at(0), Seats::ALL));
}

#[test]
fn a_peer_sits_only_for_its_own_wish_or_a_polka() {
    let sits = |voters, has_proposal| {
        let mut instance = instance();
        hear(&mut instance, voters, 0, Ballot::Prevote(idle()));
        instance.handle_time(at(0), has_proposal);
        instance.is_under_way()
    };
    assert!(sits("12345", false) && sits("", true) && !sits("1234", false));
}

#[test]
fn polkas_and_decisions_come_out_as_certificates_that_others_can_check() {
    let (field, mut instance) = (Field::after(&[]), instance());
    let polka = field.certify(seats("01234"), field.vote(Ballot::Prevote(idle())));
    let entry = field.entry("01234", idle());
    for votes in [&polka, &entry] {
        for &(seat, signature) in &votes.signatures {
            instance.handle_vote(Signed { seat, body: votes.body.clone(), signature });
        }
    }
    assert_eq!((instance.poll_polka(), instance.decision()), (Some(polka), Some(entry)));
    assert_eq!(instance.poll_polka(), None);
}

#[test]
fn after_a_polka_has_come_to_nothing_the_leader_listens_for_locks_before_it_speaks() {
    let mut instance = instance();
    hear(&mut instance, "12345", 0, Ballot::Prevote(idle()));
    hear(&mut instance, "12345", 7, Ballot::GiveUp);
    instance.handle_time(at(0), false);
    assert!(instance.agreement().leads());
    let speaks = |now| instance.next_vote(&Aloof, now, ms(100), Seats::ALL).map(|it| it.ballot);
    assert_eq!(
        [at(1380) - MICROSECOND, at(1380)].map(speaks),
        [None, Some(Ballot::Prevote(idle()))]
    );
}
