//! The timers of a hearing, and the certificates that come of it.

use super::*;
use crate::consensus::instance::Instance;

/// Wishes for nothing, and accepts nothing.
struct Aloof;

impl Opinion<Ruling> for Aloof {
    fn wish(&self) -> Option<Ruling> {
        None
    }
    fn accepts(&self, _: &Ruling) -> bool {
        false
    }
}

fn hearing() -> Instance {
    Instance::new(seat(0), &Field::after(&[]).log)
}

fn hear(hearing: &mut Instance, by: &str, round: Round, ballot: Ballot<Ruling>) {
    let body = Vote { height: 1, round, ballot };
    for seat in seats(by) {
        hearing.handle_vote(Signed { seat, body: body.clone(), signature: Bytes::default() });
    }
}

fn gives_up(hearing: &Instance, now: Time, in_touch: Seats) -> bool {
    hearing.next_vote(&Aloof, now, ms(100), in_touch).is_some_and(|it| it.ballot == Ballot::GiveUp)
}

#[test]
fn each_round_is_longer_and_one_without_its_leader_is_short() {
    let lasts = |given_up: Option<Round>, in_touch, length: u64| {
        let mut hearing = hearing();
        hearing.handle_time(at(given_up.map_or(1000, |_| 0)), true);
        if let Some(round) = given_up {
            hear(&mut hearing, "12345", round, Ballot::GiveUp);
        }
        hearing.handle_time(at(1000), true);
        let moments = [at(1000 + length) - MICROSECOND, at(1000 + length)];
        assert_eq!(moments.map(|now| gives_up(&hearing, now, in_touch)), [false, true]);
    };
    lasts(None, Seats::ALL, 320);
    lasts(Some(0), Seats::ALL, 440);
    lasts(Some(1), seats("0"), 180);
    lasts(Some(99), Seats::ALL, 3200);
}

#[test]
fn a_split_round_is_over_at_once() {
    let mut hearing = hearing();
    hear(&mut hearing, "0123", 0, Ballot::Prevote(idle()));
    hear(&mut hearing, "4567", 0, Ballot::Prevote(remove(7, 9)));
    hearing.handle_time(at(0), true);
    assert!(gives_up(&hearing, at(0), Seats::ALL));
}

#[test]
fn a_peer_sits_only_for_its_own_wish_or_a_polka() {
    let sits = |voters, wishes| {
        let mut hearing = hearing();
        hear(&mut hearing, voters, 0, Ballot::Prevote(idle()));
        hearing.handle_time(at(0), wishes);
        hearing.is_under_way()
    };
    assert!(sits("12345", false) && sits("", true) && !sits("1234", false));
}

#[test]
fn polkas_and_decisions_come_out_as_certificates_that_others_can_check() {
    let (field, mut hearing) = (Field::after(&[]), hearing());
    let polka = field.certify(seats("01234"), field.vote(Ballot::Prevote(idle())));
    let entry = field.entry("01234", idle());
    for votes in [&polka, &entry] {
        for &(seat, signature) in &votes.signatures {
            hearing.handle_vote(Signed { seat, body: votes.body.clone(), signature });
        }
    }
    assert_eq!((hearing.poll_polka(), hearing.decision()), (Some(polka), Some(entry)));
    assert_eq!(hearing.poll_polka(), None);
}
