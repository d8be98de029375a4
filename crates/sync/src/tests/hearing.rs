//! The timers of a hearing, and the limit on petitions in vain.

use super::*;
use crate::rulings::hearing::{Hearing, Petitions};

const RELEASE: Say = Say::Ballot(0, Ballot::Prevote(Ruling::Release));

fn hear(hearing: &mut Hearing, by: &str, say: Say, now: Time) {
    seats(by).iter().for_each(|seat| hearing.record(seat, say.clone(), Bytes::default()));
    hearing.watch(now, &Petitions::default());
}

fn hearing() -> Hearing {
    Hearing::new(seat(0), &Field::after(&[]).log)
}

#[track_caller]
fn assert_turns_at(moment: Time, mut holds: impl FnMut(Time) -> bool) {
    assert_eq!([holds(moment - MICROSECOND), holds(moment)], [false, true]);
}

#[test]
fn patience_runs_from_the_first_petition_or_this_peers_own_seal() {
    let mut hearing = hearing();
    hear(&mut hearing, "", RELEASE, at(0));
    assert_eq!(hearing.patience(at(9000), ms(100)), Patience::Waiting);
    let sealed = Say::Answer(Answer::Seal(seal("7", 10)));
    for (by, say, now, ends) in
        [("1", RELEASE, 1000, 1170), ("2", sealed.clone(), 1100, 1600), ("0", sealed, 5000, 5600)]
    {
        hear(&mut hearing, by, say, at(now));
        assert_turns_at(at(ends), |now| hearing.patience(now, ms(100)) == Patience::WaitedOut);
        let exhausted = |now| hearing.patience(now, ms(100)) == Patience::Exhausted;
        assert_turns_at(at(ends + 3000), exhausted);
    }
}

#[test]
fn each_round_is_longer_and_one_without_its_leader_is_short() {
    let lasts = |given_up: Option<Round>, in_touch, length: u64| {
        let mut hearing = hearing();
        hearing.round_expired(at(given_up.map_or(1000, |_| 0)), ms(100), Seats::ALL);
        if let Some(round) = given_up {
            hear(&mut hearing, "12345", Say::Ballot(round, Ballot::GiveUp), at(0));
        }
        hearing.round_expired(at(1000), ms(100), Seats::ALL);
        assert_turns_at(at(1000 + length), |now| hearing.round_expired(now, ms(100), in_touch));
    };
    lasts(None, Seats::ALL, 320);
    lasts(Some(0), Seats::ALL, 440);
    lasts(Some(0), seats("0234567"), 120);
    lasts(Some(99), Seats::ALL, 3200);
}

#[test]
fn a_split_round_is_over_at_once() {
    let mut hearing = hearing();
    hear(&mut hearing, "0123", RELEASE, at(0));
    hear(&mut hearing, "4567", Say::Ballot(0, Ballot::Prevote(remove(7, 9))), at(0));
    assert!(hearing.round_expired(at(0), ms(100), Seats::ALL));
}

#[test]
fn polkas_and_decisions_come_out_as_certificates_that_others_can_check() {
    let (field, mut hearing) = (Field::after(&[]), hearing());
    let polka = field.certify(seats("01234"), field.vote(Ballot::Prevote(Ruling::Release)));
    let entry = field.entry("01234", Ruling::Release);
    for votes in [&polka, &entry] {
        for &(seat, signature) in &votes.signatures {
            hearing.record(seat, Say::Ballot(0, votes.body.ballot.clone()), signature);
        }
    }
    assert_eq!((hearing.polka(), hearing.decision()), (Some(polka), Some(entry)));
}

#[test]
fn whoever_spoke_first_or_asked_for_more_than_a_release_is_to_blame() {
    let mut hearing = hearing();
    hear(&mut hearing, "12", RELEASE, at(0));
    hear(&mut hearing, "3", Say::Answer(Answer::Refusal), at(0));
    hear(&mut hearing, "4", Say::Answer(Answer::Seal(seal("7", 10))), at(0));
    hear(&mut hearing, "5", Say::Ballot(0, Ballot::Prevote(remove(7, 9))), at(0));
    assert_eq!(hearing.instigators, seats("145"));
}

#[test]
fn petitions_in_vain_wait_ever_longer_until_they_are_forgotten() {
    let (mut petitions, mut now) = (Petitions::default(), at(1));
    for (pause, wait) in [0, 0, 250, 500, 1000, 2000, 4000, 8000, 8000]
        .map(|wait| (0, wait))
        .into_iter()
        .chain([(10_000, 8000), (10_001, 0)])
    {
        now += ms(pause);
        petitions.were_in_vain(seats("1"), now);
        now += ms(wait);
        assert_turns_at(now, |now| petitions.is_free(seat(1), now));
        let mut hearing = hearing();
        hearing.record(seat(1), RELEASE, Bytes::default());
        hearing.watch(now, &petitions);
        assert_turns_at(now, |now| hearing.obliging(now));
    }
}
