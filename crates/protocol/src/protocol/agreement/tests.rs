//! Rounds, polkas and locks, as seat 0 of four sees them, and the waits that it takes among eight.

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
    fn in_touch(&self) -> Seats {
        Seats::USUAL
    }
    fn round_trip(&self) -> Duration {
        ms(100)
    }
}

impl Agreement<char, ()> {
    fn hear(&mut self, by: &str, round: Round, ballot: Ballot<char>, ms: u64) -> &mut Self {
        seats(by).iter().for_each(|seat| self.record(seat, round, ballot.clone(), (), at(ms)));
        self.handle_time(at(ms), true);
        self
    }

    fn polka(&mut self, round: Round, body: char, ms: u64) -> &mut Self {
        self.record_polka(round, Certificate { body, signatures: Vec::new() }, at(ms));
        self.hear("", round, GiveUp, ms)
    }

    fn says(&self, likes: &'static str, ms: u64) -> Option<Ballot<char>> {
        self.next(&Likes(likes), at(ms))
    }
}

/// Seat `n` leads round `n`, from round 2 on.
fn after(ballots: &[(&str, Round, Ballot<char>)]) -> Agreement<char, ()> {
    let mut agreement = Agreement::new(seat(0), seats("0123"), 3, 1);
    ballots
        .iter()
        .for_each(|(by, round, ballot)| _ = agreement.hear(by, *round, ballot.clone(), 0));
    agreement
}

fn eight() -> Agreement<char, ()> {
    Agreement::new(seat(0), Seats::USUAL, 5, 1)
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
    assert!(agreement.highest_polkas().next().is_none());
    assert!(agreement.is_news(seat(1), 1, &Prevote('a')));
}

#[test]
fn a_peer_prevotes_precommits_and_gives_up_once_a_round() {
    let mut agreement = after(&[("12", 0, Prevote('a'))]);
    assert_eq!(agreement.says("", 0), None);
    for ballot in [Prevote('a'), Precommit('a'), GiveUp] {
        assert_eq!(agreement.says("a", 9000), Some(ballot.clone()));
        agreement.hear("0", 0, ballot, 0);
    }
    assert_eq!(agreement.says("a", 9000), None);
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
    let next = |proposal, likes| after(&[("123", 1, GiveUp), proposal]).says(likes, 0);
    assert_eq!(next(("2", 2, Prevote('b')), "ab"), Some(Prevote('b')));
    assert_eq!(next(("2", 2, Prevote('b')), "a"), None);
    assert_eq!(next(("1", 2, Prevote('b')), "ab"), None);
    assert_eq!(next(("2", 1, Prevote('b')), "ab"), None);
}

#[test]
fn after_one_split_round_each_peer_says_again_what_it_wishes() {
    let agreement = after(&[("0", 0, Prevote('b')), ("123", 0, GiveUp)]);
    assert_eq!((agreement.leader(), agreement.says("a", 750)), (None, Some(Prevote('a'))));
}

#[test]
fn a_lock_holds_until_a_later_polka_for_something_else() {
    let next = |polka_in, polka, proposal| {
        let mut agreement = after(&[("123", 1, Prevote('a')), ("0", 1, Precommit('a'))]);
        agreement.polka(polka_in, polka, 0);
        agreement.hear("123", 2, GiveUp, 0).hear("3", 3, Prevote(proposal), 0);
        agreement.says("b", 0)
    };
    assert_eq!(next(0, 'b', 'a'), Some(Prevote('a')));
    assert_eq!(next(0, 'b', 'b'), None);
    assert_eq!(next(2, 'c', 'b'), None);
    assert_eq!(next(2, 'c', 'c'), Some(Prevote('c')));
}

#[test]
fn a_leader_listens_for_locks_and_then_proposes_the_latest_polka_before_its_own_wish() {
    let agreement = after(&[("123", 1, Prevote('b')), ("123", 3, GiveUp)]);
    assert_eq!([1499, 1500].map(|ms| agreement.says("a", ms)), [None, Some(Prevote('b'))]);
}

#[test]
fn an_earlier_lifes_precommit_is_no_lock() {
    let agreement = after(&[("0", 0, Precommit('b')), ("123", 3, GiveUp)]);
    assert_eq!(agreement.says("a", 0), Some(Prevote('a')));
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
        agreement.hear("2", 2, Prevote(proposal), 0);
        agreement.says("a", 0)
    };
    assert_eq!([next('b'), next('c')], [Some(Prevote('b')), None]);
}

#[test]
fn a_polka_that_two_doubt_is_precommitted_only_after_time_for_a_rival() {
    let says = |by, ms| eight().hear(by, 0, Prevote('a'), 0).says("a", ms);
    assert_eq!(says("0123456", 0), Some(Precommit('a')));
    assert_eq!([1500, 1501].map(|ms| says("012345", ms)), [None, Some(Precommit('a'))]);
}

#[test]
fn among_three_one_doubter_is_enough() {
    let says =
        |by| Agreement::new(seat(0), seats("012"), 2, 1).hear(by, 0, Prevote('a'), 0).says("a", 0);
    assert_eq!(["01", "012"].map(says), [None, Some(Precommit('a'))]);
}

#[test]
fn a_rival_or_two_contrary_prevotes_end_the_first_round_at_once() {
    let mut agreement = eight();
    agreement.hear("01234", 0, Prevote('a'), 0).hear("5", 0, Prevote('b'), 0);
    assert_eq!(agreement.says("a", 0), None);
    assert_eq!(agreement.clone().hear("6", 0, Prevote('c'), 0).says("a", 0), Some(GiveUp));
    assert_eq!(agreement.polka(0, 'b', 0).says("a", 9000), Some(GiveUp));
    assert!(!agreement.is_new_polka(0, &'c') && agreement.highest_polkas().count() == 2);
}

#[test]
fn a_rival_that_comes_late_backs_nothing() {
    let follows = |rival_at| {
        let mut agreement = eight();
        agreement.polka(0, 'a', 0).polka(0, 'b', rival_at).hear("12345", 1, GiveUp, 800);
        agreement.hear("2", 2, Prevote('b'), 800).says("b", 800)
    };
    assert_eq!([750, 751].map(follows), [Some(Prevote('b')), None]);
}

#[test]
fn a_polka_locks_only_if_it_is_known_early_in_the_round() {
    let follows = |polka_at| {
        let mut agreement = eight();
        agreement.hear("12345", 1, GiveUp, 0).polka(0, 'a', polka_at);
        agreement.hear("2", 2, Prevote('b'), 800).says("b", 800)
    };
    assert_eq!([750, 751].map(follows), [None, Some(Prevote('b'))]);
}

#[test]
fn a_peer_changes_its_mind_only_once_a_polka_for_its_last_prevote_would_have_come() {
    let mut agreement = eight();
    agreement.hear("0", 0, Prevote('a'), 0).hear("12345", 0, GiveUp, 100);
    assert_eq!(agreement.says("a", 100), Some(Prevote('a')));
    assert_eq!([849, 850].map(|ms| agreement.says("b", ms)), [None, Some(Prevote('b'))]);
    assert_eq!(agreement.polka(0, 'b', 100).says("a", 100), Some(Prevote('b')));
}

#[test]
fn it_changes_at_once_if_a_quorum_has_prevoted_otherwise() {
    let says = |others| {
        let mut agreement = eight();
        agreement.hear("0", 0, Prevote('a'), 0).hear("123", 0, Prevote('b'), 0);
        agreement.hear(others, 0, Prevote('c'), 0).hear("12345", 0, GiveUp, 100).says("b", 100)
    };
    assert_eq!(["4", "45"].map(says), [None, Some(Prevote('b'))]);
}

#[test]
fn after_a_split_it_goes_with_the_most_if_it_can() {
    let says = |(most, likes)| {
        let mut agreement = eight();
        agreement.hear(most, 0, Prevote('b'), 0).hear("56", 0, Prevote('a'), 0);
        agreement.hear("12345", 0, GiveUp, 100).says(likes, 100)
    };
    let cases = [("1234", "ab"), ("1234", "a"), ("123", "ab")];
    assert_eq!(cases.map(says), ['b', 'a', 'a'].map(|it| Some(Prevote(it))));
}

#[test]
fn each_round_is_longer_than_the_last() {
    for (round, length) in [(0_u32, 320), (1, 1190), (2, 1310), (99, 3950)] {
        let mut agreement = eight();
        agreement.hear(if round > 0 { "12345" } else { "" }, round.saturating_sub(1), GiveUp, 0);
        assert_eq!([length - 1, length].map(|ms| agreement.says("", ms)), [None, Some(GiveUp)]);
    }
}

#[test]
fn a_peer_runs_the_timer_only_for_its_own_wish_or_a_polka() {
    let runs = |voters, has_proposal| {
        let mut agreement = eight();
        agreement.hear(voters, 0, Prevote('a'), 0).handle_time(at(0), has_proposal);
        agreement.is_under_way()
    };
    assert!(runs("12345", false) && runs("", true) && !runs("1234", false));
}

#[test]
fn a_leaderless_round_that_is_split_does_not_wait_for_one_last_vote() {
    let says = |round, contrary| {
        let mut agreement = eight();
        (0..round).for_each(|round| _ = agreement.hear("34567", round, GiveUp, 0));
        agreement.hear("0123", round, Prevote('a'), 0).hear(contrary, round, Prevote('b'), 0);
        agreement.says("a", 0)
    };
    assert_eq!([0, 1, 2].map(|round| says(round, "456")), [Some(GiveUp), Some(GiveUp), None]);
    assert_eq!(says(0, "45"), None);
}

#[test]
fn a_round_in_which_it_has_prevoted_runs_out_though_it_has_lost_its_proposal() {
    let mut agreement = eight();
    agreement.hear("0", 0, Prevote('a'), 0).handle_time(at(100), false);
    assert_eq!(agreement.says("", 400), Some(GiveUp));
}
