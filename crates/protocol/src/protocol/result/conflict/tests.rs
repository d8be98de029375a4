//! Results that conflict, each really signed by a quorum.

use crate::fixture::*;
use crate::{InvalidResult, RaceResult, Statement};

/// One side of a fork.
struct Side(Field);

impl Side {
    fn started() -> Side {
        Side(Field::after(&[]))
    }

    fn rule(mut self, ruling: Ruling, round: Round, voters: &str) -> Side {
        let vote = Vote { round, ..self.0.vote(Ballot::Precommit(ruling)) };
        let entry = self.0.certify(seats(voters), vote);
        self.0.log.push(entry, &mut self.0.context);
        self
    }

    /// Admits a new process of seat 4.
    fn restart(self, round: Round, voters: &str) -> Side {
        let admission = self.0.admission(4, Bytes([44; _]), Hash::default());
        self.rule(admission, round, voters)
    }

    fn endorsed(self, signers: &str) -> RaceResult {
        let Field { log, context } = self.0;
        let statement = Statement::of(&log, context.roster()).unwrap().text();
        let signatures = seats(signers).iter().map(|by| (by, key(by).sign(statement.as_bytes())));
        let (signatures, log) = (signatures.collect(), log.entries().to_vec());
        RaceResult { signatures, statement, log, proof: None, old: None }
    }
}

fn won_by(winner: usize) -> Ruling {
    let ranking = (winner..8).chain(0..winner).map(seat).collect();
    let outcome = Outcome::Finished { frame: Frame(9), hash: Hash::default(), ranking };
    Ruling::End(outcome, Tally::default())
}

/// Who voted twice and who endorsed twice, which the order of the two must not change.
fn named_in(roster: &Roster, a: &RaceResult, b: &RaceResult) -> Option<[Seats; 2]> {
    let conflict = a.conflict(b, roster).unwrap();
    assert_eq!(conflict, b.conflict(a, roster).unwrap());
    conflict.map(|it| [it.voted_twice, it.endorsed_twice])
}

fn named(a: &RaceResult, b: &RaceResult) -> Option<[Seats; 2]> {
    named_in(&roster("field"), a, b)
}

#[test]
fn one_statement_with_other_signers_and_rounds_is_no_conflict() {
    let a = Side::started().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = Side::started().rule(won_by(0), 1, "34567").endorsed("34567");
    assert_eq!(named(&a, &b), None);
}

#[test]
fn two_precommits_in_one_round_and_two_endorsements_each_name_a_key() {
    let a = Side::started().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = Side::started().rule(won_by(7), 0, "34567").endorsed("23567");
    assert_eq!(named(&a, &b), Some([seats("34"), seats("23")]));
}

#[test]
fn an_honest_voter_may_change_its_mind_in_a_later_round() {
    let a = Side::started().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = Side::started().rule(won_by(7), 1, "04567").endorsed("23567");
    assert_eq!(named(&a, &b), Some([Seats::NONE, seats("23")]));
}

#[test]
fn an_honest_seat_that_restarted_and_signed_for_both_is_not_named() {
    // Its two lives even precommit in one round of one height, beyond the fork.
    let a = Side::started().rule(suspend("7", 5), 0, "01234").rule(won_by(0), 0, "01234");
    let b = Side::started().restart(0, "23567").rule(won_by(7), 0, "34567");
    assert_eq!(named(&a.endorsed("01234"), &b.endorsed("34567")), Some([seats("23"), seats("3")]));
}

#[test]
fn nor_can_a_quorum_of_liars_frame_it_by_leaving_its_restart_out_of_the_log() {
    let a = Side::started().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = Side::started().restart(0, "23567").rule(won_by(7), 0, "34567").endorsed("34567");
    let log = Side::started().rule(won_by(7), 0, "23567").endorsed("").log;
    let framed = a.conflict(&RaceResult { log, ..b }, &roster("field"));
    assert_eq!(framed, Err(InvalidResult::OtherStatement));
}

#[test]
fn nor_by_moving_its_later_vote_into_the_other_log() {
    let shared = || Side::started().rule(suspend("7", 5), 0, "01234");
    let a = shared().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = Side::started().restart(0, "23567").rule(won_by(7), 0, "34567").endorsed("");
    let mut spliced = shared().rule(won_by(7), 0, "23567").endorsed("23567");
    spliced.log[2] = b.log[2].clone();
    let conflict = a.conflict(&spliced, &roster("field")).ok().flatten();
    assert!(conflict.is_none_or(|it| !(it.voted_twice | it.endorsed_twice).contains(seat(4))));
}

#[test]
fn a_restart_that_both_logs_have_excuses_nothing() {
    let shared = || Side::started().restart(0, "01235");
    let a = shared().rule(won_by(0), 0, "01234").endorsed("01234");
    let b = shared().rule(won_by(7), 1, "34567").endorsed("34567");
    assert_eq!(named(&a, &b), Some([Seats::NONE, seats("34")]));
}

/// As earlier versions raced.
fn bare_roster() -> Roster {
    let mut bare = serde_json::json!(roster("field"));
    bare["first_lives"].take();
    serde_json::from_value(bare).unwrap()
}

#[test]
fn two_starts_name_a_voter_only_if_the_roster_has_its_first_life() {
    for (roster, voted_twice) in [(bare_roster(), ""), (roster("field"), "2345")] {
        let race = |present, voters| {
            let side =
                Side(Field::of(roster.clone())).rule(start(present, Hash::default()), 0, voters);
            side.rule(won_by(0), 0, voters).endorsed(voters)
        };
        let [by_votes, _] =
            named_in(&roster, &race("012345", "012345"), &race("234567", "234567")).unwrap();
        assert_eq!(by_votes, seats(voted_twice));
    }
}

#[test]
fn a_race_that_honest_seats_ran_twice_names_nobody() {
    let again = PerSeat::from_fn(|seat| Some(Bytes([100 + u8::from(seat); _])));
    let again = Ruling::Start { lives: again, setup: Hash::default(), teams: Vec::new() };
    let race = |start, winner| {
        let side = Side(Field::of(bare_roster())).rule(start, 0, "01234567");
        side.rule(won_by(winner), 0, "01234").endorsed("01234")
    };
    let (a, b) = (race(start("01234567", Hash::default()), 0), race(again, 7));
    assert_eq!(named_in(&bare_roster(), &a, &b), Some([Seats::NONE; 2]));
}
