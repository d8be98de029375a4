//! Rounds, polkas and locks, as seat 0 of four sees them.

use crate::fixture::*;
use crate::protocol::agreement::Agreement;
use Ballot::{GiveUp, Precommit, Prevote};

/// Proposes its first letter, and accepts any of them.
pub struct Likes(&'static str);

impl Opinion<char> for Likes {
    fn proposal(&self) -> Option<char> {
        self.0.chars().next()
    }
    fn accepts(&self, value: &char) -> bool {
        self.0.contains(*value)
    }
}

/// Seat `n` leads round `n`, from round 2 on.
fn after(ballots: &[(&str, Round, Ballot<char>)]) -> Agreement<char, ()> {
    let mut agreement = Agreement::new(seat(0), seats("0123"), 3, 1);
    for (voters, round, ballot) in ballots {
        seats(voters).iter().for_each(|seat| agreement.record(seat, *round, ballot.clone(), ()));
    }
    agreement
}

#[test]
fn it_takes_a_quorum_of_voters_alike_in_one_round_to_decide() {
    let decided = |last| after(&[("12", 1, Precommit('a')), last]).decision();
    let (round, certificate) = decided(("3", 1, Precommit('a'))).unwrap();
    assert_eq!((round, certificate.body, certificate.signers()), (1, 'a', seats("123")));
    assert_eq!(decided(("3", 1, Precommit('b'))), None);
    assert_eq!(decided(("3", 0, Precommit('a'))), None);
    assert_eq!(decided(("3", 1, Prevote('a'))), None);
    assert_eq!(decided(("4", 1, Precommit('a'))), None);
    assert_eq!(decided(("2", 1, Precommit('a'))), None);
}

#[test]
fn a_second_vote_in_a_round_is_not_counted() {
    let agreement = after(&[("1", 0, Prevote('b')), ("123", 0, Prevote('a'))]);
    assert!(agreement.polka().is_none() && !agreement.has_polka_in(0));
    assert!(agreement.is_news(seat(1), 1, &Prevote('a')));
}

#[test]
fn a_peer_prevotes_precommits_and_gives_up_once_a_round() {
    let mut agreement = after(&[("12", 0, Prevote('a'))]);
    assert_eq!(agreement.next(&Likes(""), false), None);
    for ballot in [Prevote('a'), Precommit('a'), GiveUp] {
        assert_eq!(agreement.next(&Likes("a"), true), Some(ballot.clone()));
        agreement.record(seat(0), 0, ballot, ());
    }
    assert_eq!(agreement.next(&Likes("a"), true), None);
}

#[test]
fn a_round_opens_when_a_quorum_has_given_up_the_one_before() {
    let round = |ballots: &[_]| (after(ballots).round(), after(ballots).leader());
    assert_eq!(round(&[("12", 7, GiveUp)]), (0, None));
    assert_eq!(round(&[("12", 7, GiveUp), ("3", 1, GiveUp)]), (2, Some(seat(2))));
    assert_eq!(round(&[("123", 5, Prevote('a'))]), (5, Some(seat(1))));
}

#[test]
fn only_the_leaders_proposal_of_this_round_is_followed_and_only_if_acceptable() {
    let next = |proposal, likes| after(&[("123", 1, GiveUp), proposal]).next(&Likes(likes), false);
    assert_eq!(next(("2", 2, Prevote('b')), "ab"), Some(Prevote('b')));
    assert_eq!(next(("2", 2, Prevote('b')), "a"), None);
    assert_eq!(next(("1", 2, Prevote('b')), "ab"), None);
    assert_eq!(next(("2", 1, Prevote('b')), "ab"), None);
}

#[test]
fn after_one_split_round_each_peer_says_again_what_it_wishes() {
    let agreement = after(&[("0", 0, Prevote('b')), ("123", 0, GiveUp)]);
    assert_eq!(
        (agreement.leader(), agreement.next(&Likes("a"), false)),
        (None, Some(Prevote('a')))
    );
}

#[test]
fn a_lock_holds_until_a_later_polka_for_something_else() {
    let next = |polka_in, polka, proposal| {
        let mut agreement = after(&[("123", 1, Prevote('a')), ("0", 1, Precommit('a'))]);
        agreement.record_polka(polka_in, Certificate { body: polka, signatures: Vec::new() });
        seats("123").iter().for_each(|seat| agreement.record(seat, 2, GiveUp, ()));
        agreement.record(seat(3), 3, Prevote(proposal), ());
        agreement.next(&Likes("b"), false)
    };
    assert_eq!(next(0, 'b', 'a'), Some(Prevote('a')));
    assert_eq!(next(0, 'b', 'b'), None);
    assert_eq!(next(2, 'c', 'b'), None);
    assert_eq!(next(2, 'c', 'c'), Some(Prevote('c')));
}

#[test]
fn a_leader_proposes_the_latest_polka_before_its_own_wish() {
    let agreement = after(&[("123", 1, Prevote('b')), ("123", 3, GiveUp)]);
    assert_eq!(agreement.next(&Likes("a"), false), Some(Prevote('b')));
}

#[test]
fn an_earlier_lifes_precommit_is_no_lock() {
    let agreement = after(&[("0", 0, Precommit('b')), ("123", 3, GiveUp)]);
    assert_eq!(agreement.next(&Likes("a"), false), Some(Prevote('a')));
}

#[test]
fn a_round_is_split_once_no_polka_can_come_of_it() {
    let split = |ballots: &[_], hoped_for| after(ballots).is_split(seats(hoped_for));
    let two_to_one = [("01", 0, Prevote('a')), ("2", 0, Prevote('b'))];
    assert!(split(&two_to_one, "012") && !split(&two_to_one, "0123"));
    assert!(!split(&two_to_one[..1], "01"));
    assert!(!split(&[("0", 0, Prevote('a')), ("2", 1, Prevote('b'))], "02"));
    assert!(!split(&[("0", 0, Prevote('a')), ("1", 0, Prevote('b'))], "0123"));
}

#[test]
fn a_peer_prevotes_again_in_a_later_round_for_what_a_polka_backs_even_if_it_dislikes_it() {
    let next = |proposal| {
        let before = [("0", 0, Prevote('a')), ("123", 0, Prevote('b')), ("123", 1, GiveUp)];
        let mut agreement = after(&before);
        agreement.record(seat(2), 2, Prevote(proposal), ());
        agreement.next(&Likes("a"), false)
    };
    assert_eq!([next('b'), next('c')], [Some(Prevote('b')), None]);
}
