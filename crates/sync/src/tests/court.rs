//! Seals, cuts and promises, as seat 0 of eight sees them.

use super::*;
use crate::Outcome;
use crate::rulings::seals::Seals;
use Patience::{Exhausted, WaitedOut, Waiting};

const VOID: fn() -> Ruling = || Ruling::End(Outcome::Void { cheater: seat(1) });

/// Wishes for what it holds, and accepts anything.
struct Wish(Option<Ruling>);

impl Opinion<Ruling> for Wish {
    fn wish(&self) -> Option<Ruling> {
        self.0.clone()
    }
    fn accepts(&self, _: &Ruling) -> bool {
        true
    }
}

fn sealed(lost: &str, frame: i32) -> Say {
    Say::Answer(Answer::Seal(seal(lost, frame)))
}

const REFUSAL: Say = Say::Answer(Answer::Refusal);

fn prevote(round: Round, ruling: Ruling) -> Say {
    Say::Ballot(round, Ballot::Prevote(ruling))
}

fn court_of(members: &str, active: &str, said: &[(&str, Say)]) -> Court<()> {
    let quorum = quorum(seats(members).len());
    let mut court = Court::new(seat(0), 1, seats(members), seats(active), quorum);
    for (by, say) in said {
        seats(by).iter().for_each(|seat| court.record(seat, say.clone(), ()));
    }
    court
}

fn court(said: &[(&str, Say)]) -> Court<()> {
    court_of("01234567", "01234567", said)
}

fn view(doubted: &str, patience: Patience) -> View {
    let (held, doubted) = (held_but(100, "7", 20), seats(doubted));
    View { held, doubted, patience, obliging: true, ..View::default() }
}

fn wish(court: &Court<()>, view: View) -> Option<Ruling> {
    match court.next(&view, &Wish(None))? {
        Say::Ballot(0, Ballot::Prevote(ruling)) => Some(ruling),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_a_refusal_and_a_late_seal_go_together() {
    let (one, other) = (seal("7", 10), seal("7", 11));
    let answers = [
        Answer::Refusal,
        Answer::LateSeal(one),
        Answer::LateSeal(other),
        Answer::Seal(one),
        Answer::Seal(other),
    ];
    for (a, first) in answers.iter().enumerate() {
        assert_eq!(first.is_late(), a == 1 || a == 2);
        for (b, second) in answers.iter().enumerate() {
            let honest = a == b || (a.min(b) == 0 && a.max(b) <= 2);
            assert_eq!(first.contradicts(second), !honest, "{a} and {b}");
        }
    }
}

#[test]
fn the_cut_is_the_highest_of_a_quorum_of_seals_that_this_peer_can_back() {
    let mut seals = Seals::new(3);
    for (by, frame) in [10, 12, 11, 13].into_iter().enumerate() {
        seals.record(seat(by), Answer::Seal(seal("7", frame)));
    }
    seals.record(seat(1), Answer::Seal(seal("7", 5)));
    let cut = |pool, lost, held| seals.cuts(seats(pool), seats(lost), &held_but(100, "7", held));
    assert_eq!(cut("0123", "7", 13), Some((cuts("7", 13), seats("0123"))));
    assert_eq!(cut("0123", "7", 12), Some((cuts("7", 12), seats("012"))));
    assert_eq!([cut("0123", "7", 11), cut("014", "7", 13), cut("0123", "", 13)], [None; 3]);
    assert_eq!(["012", "014"].map(|pool| seals.condemned(seats(pool))), [seats("7"), seats("")]);
    let ahead = |held| seals.ahead_of(&held_but(50, "7", held));
    assert_eq!([11, 12, 13, 14].map(ahead), ["7", "7", "", ""].map(seats));
}

#[test]
fn a_vote_for_a_future_frame_is_a_promise_and_the_earliest_stands() {
    let promise = |rulings: &[Ruling]| {
        let said: Vec<_> =
            (0..).zip(rulings).map(|(n, it)| ("0", prevote(n, it.clone()))).collect();
        let court = court_of("01234567", "0123456", &said);
        assert_eq!(court.promise_of(seat(1)), Frame::NEVER);
        court.promise()
    };
    assert_eq!(promise(&[readmit(7, 50), readmit(7, 60)]), Frame(50));
    assert_eq!(promise(&[readmit(7, 50), remove(6, 40)]), Frame(40));
    assert_eq!(promise(&[remove(7, 40), suspend("6", 10), Ruling::Release]), Frame::NEVER);
}

#[test]
fn a_removed_seats_seal_is_not_heard() {
    let said = [("17", sealed("2", 10)), ("13", prevote(0, Ruling::Release))];
    assert_eq!(court_of("0123456", "0123456", &said).petitioners(), seats("13"));
}

#[test]
fn a_peer_seals_on_what_it_lost_or_a_quorum_did() {
    let lost = View { lost: seats("7"), ..view("", Waiting) };
    let own = seal("7", 20);
    assert_eq!(court(&[]).answer(&lost), Some(Answer::Seal(own)));
    assert_eq!(court(&[]).answer(&view("", Waiting)), None);
    assert_eq!(court(&[("0", sealed("7", 20))]).answer(&lost), None);
    assert_eq!(court(&[("0", REFUSAL)]).answer(&lost), Some(Answer::LateSeal(own)));
    let shown = court(&[("12345", sealed("7", 10))]);
    assert_eq!(shown.answer(&view("", Waiting)), Some(Answer::Seal(own)));
}

#[test]
fn a_peer_that_has_voted_refuses_before_it_seals() {
    let voted = ("0", prevote(0, Ruling::Release));
    let lost = View { lost: seats("7"), ..view("7", Waiting) };
    let alone = court(std::slice::from_ref(&voted));
    assert_eq!(
        (alone.answer(&lost), alone.answer(&view("", Waiting))),
        (Some(Answer::Refusal), None)
    );
    let accused = court(&[voted, ("1", sealed("7", 10))]);
    assert_eq!(accused.answer(&view("7", Waiting)), Some(Answer::Refusal));
}

#[test]
fn an_accusation_is_refused_unless_this_peer_has_doubts_too() {
    let refuses = |view| court(&[("1", sealed("7", 10))]).answer(&view) == Some(Answer::Refusal);
    assert!(refuses(view("6", Waiting)) && refuses(view("7", WaitedOut)));
    assert!(!refuses(view("7", Waiting)));
    assert!(!refuses(View { obliging: false, ..view("", Waiting) }));
}

#[test]
fn the_shortcut_needs_every_seal_alike_and_a_cut_that_no_quorum_can_miss() {
    let foregone = |said: &[_]| court(said).foregone(&view("7", Waiting));
    let [high, low] = [sealed("7", 20), sealed("7", 19)];
    assert_eq!(foregone(&[("0123", high.clone()), ("456", low.clone())]), Some(cuts("7", 20)));
    assert_eq!(foregone(&[("012", high.clone()), ("3456", low)]), None);
    let six = ("012345", high.clone());
    assert_eq!(foregone(std::slice::from_ref(&six)), None);
    for last in [REFUSAL, sealed("7", 21), sealed("57", 20)] {
        assert_eq!(foregone(&[six.clone(), ("6", last)]), None);
    }
    assert_eq!(foregone(&[("1234567", sealed("0", 20)), ("0", sealed("0", 20))]), None);

    let all = ("0123456", high);
    assert_eq!(court(std::slice::from_ref(&all)).foregone(&view("7", Exhausted)), None);
    let voted = |by, ruling| foregone(&[all.clone(), (by, prevote(0, ruling))]).is_some();
    assert!(voted("0", suspend("7", 20)) && voted("1", Ruling::Release));
    assert!(!voted("0", Ruling::Release) && !voted("0", suspend("7", 19)));
}

#[test]
fn the_shortcut_needs_a_quorum_that_stays() {
    let foregone = |rest, lost| court(&[(rest, sealed(lost, 20))]).foregone(&view(lost, Waiting));
    assert_eq!(foregone("01234", "567"), Some(cuts("567", 20)));
    assert_eq!(foregone("0123", "4567"), None);
}

#[test]
fn a_suspension_waits_a_while_for_every_seat_that_stays() {
    let wish = |sealers, patience| wish(&court(&[(sealers, sealed("7", 20))]), view("7", patience));
    assert_eq!(wish("0123456", Waiting), Some(suspend("7", 20)));
    assert_eq!(wish("01234", Waiting), None);
    assert_eq!(wish("01234", WaitedOut), Some(suspend("7", 20)));
    assert_eq!(wish("0123", WaitedOut), None);
    assert_eq!(wish("0123", Exhausted), Some(Ruling::Release));
}

#[test]
fn a_lost_seats_own_seal_counts_only_where_the_others_are_too_few() {
    let wish = |others| {
        let said = [(others, sealed("7", 10)), ("6", REFUSAL), ("7", sealed("7", 20))];
        wish(&court(&said), view("7", WaitedOut))
    };
    assert_eq!((wish("01234"), wish("0123")), (Some(suspend("7", 10)), Some(suspend("7", 20))));
}

#[test]
fn seals_fail_once_an_active_bystander_refuses_and_the_seat_is_back() {
    let wish = |refuser, view| {
        wish(&court_of("01234567", "0123457", &[("01", sealed("7", 10)), (refuser, REFUSAL)]), view)
    };
    assert_eq!(wish("2", view("", Waiting)), Some(Ruling::Release));
    assert_eq!(wish("2", view("7", Waiting)), None);
    assert_eq!(wish("2", view("7", WaitedOut)), Some(Ruling::Release));
    assert_eq!([wish("6", view("", WaitedOut)), wish("7", view("", WaitedOut))], [None, None]);
    let unbound = court(&[("0", sealed("7", 10)), ("1", sealed("67", 10)), ("7", REFUSAL)]);
    assert_eq!(self::wish(&unbound, view("", Waiting)), None);
}

#[test]
fn a_quorum_of_seals_suspends_only_a_seat_that_is_still_doubted_or_unrefused() {
    let refused = court(&[("012345", sealed("7", 20)), ("6", REFUSAL)]);
    assert_eq!(wish(&refused, view("7", WaitedOut)), Some(suspend("7", 20)));
    assert_eq!(wish(&refused, view("7", Exhausted)), Some(suspend("7", 20)));
    assert_eq!(wish(&refused, view("", WaitedOut)), Some(Ruling::Release));
    let unanimous = court(&[("0123456", sealed("7", 20))]);
    assert_eq!(wish(&unanimous, view("", Exhausted)), Some(suspend("7", 20)));
}

#[test]
fn a_peer_bound_by_its_seal_follows_a_leader_only_to_that_suspension_or_a_void() {
    let follows = |proposal: &Ruling, patience| {
        let gave_up = ("12345", Say::Ballot(0, Ballot::GiveUp));
        let said = [("01234", sealed("7", 20)), gave_up, ("1", prevote(1, proposal.clone()))];
        court(&said).next(&view("7", patience), &Wish(None)) == Some(prevote(1, proposal.clone()))
    };
    assert!(follows(&suspend("7", 20), WaitedOut) && follows(&VOID(), WaitedOut));
    assert!(!follows(&suspend("7", 19), WaitedOut) && !follows(&Ruling::Release, WaitedOut));
    assert!(follows(&Ruling::Release, Exhausted) && !follows(&suspend("7", 19), Exhausted));
    let bound = court(&[("0123456", sealed("7", 20))]);
    assert_eq!(bound.next(&view("7", Waiting), &Wish(Some(VOID()))), Some(prevote(0, VOID())));
}

#[test]
fn a_stranded_voter_is_released_after_a_wait() {
    let stranded = court(&[("1", prevote(0, readmit(7, 50)))]);
    assert_eq!(wish(&stranded, view("", WaitedOut)), Some(Ruling::Release));
    assert_eq!(wish(&stranded, view("", Waiting)), None);
    assert_eq!(wish(&stranded, View { obliging: false, ..view("", WaitedOut) }), None);
    assert_eq!(wish(&court(&[]), view("", WaitedOut)), None);
}

#[test]
fn a_peer_sits_only_for_its_own_vote_or_wish_or_a_polka() {
    let sits = |voters, wish| {
        court(&[(voters, prevote(0, Ruling::Release))]).is_sitting(&view("", Waiting), &Wish(wish))
    };
    assert!(sits("0", None) && sits("12345", None) && sits("", Some(Ruling::Release)));
    assert!(!sits("1234", None));
}

#[test]
fn the_seal_of_a_seat_that_was_already_suspended_does_not_move_the_cut() {
    let said = [("01234", sealed("7", 10)), ("5", REFUSAL), ("6", sealed("7", 20))];
    let court = court_of("01234567", "0123457", &said);
    assert_eq!(wish(&court, view("7", WaitedOut)), Some(suspend("7", 10)));
}
