use skidline_protocol::wire::{Ballot, Certificate, Decision, Finisher, Vote};
use skidline_sync::{Change, Why};

use super::*;

const SEATS: usize = 4;

/// What a seat did. One that crashed is a member still, like one that stayed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Did {
    Stay { crossed: u8 },
    Leave { crossed: u8 },
    Quit,
    NeverCome,
}
use Did::*;

impl Did {
    fn crossed(self) -> u8 {
        match self {
            Stay { crossed } | Leave { crossed } => crossed,
            Quit | NeverCome => u8::MAX,
        }
    }
}

/// Every list of `len` of these.
fn lists<T: Copy>(of: &[T], len: usize) -> Vec<Vec<T>> {
    let longer = |it: &Vec<T>| Vec::from_iter(of.iter().map(|&last| [it, &[last][..]].concat()));
    (0..len).fold(vec![vec![]], |all, _| all.iter().flat_map(longer).collect())
}

/// The seats that are removed, in seat order, and what the log then says of them.
fn gone(race: &[Did]) -> (Vec<Seat>, Finishers) {
    let (seats, did) = (Seats::first(SEATS), |seat: Seat| race[seat.index()]);
    let removed = Vec::from_iter(seats.filter(|it| !matches!(did(it), Stay { .. })));
    let entry = |&seat: &Seat| {
        let frame = Frame(seat.index() as i32);
        let decisions = vec![Decision { seat, change: Change::Remove, frame, why: Why::Left }];
        let no_later = seats.filter(|it| did(it).crossed() <= did(seat).crossed());
        let finishers = matches!(did(seat), Leave { .. }).then_some(Finisher {
            seat,
            ahead: Seats::NONE,
            open: no_later,
        });
        let ruling = Ruling::Record { frame, decisions, finishers: Vec::from_iter(finishers) };
        let body = Vote { height: 0, round: 0, ballot: Ballot::Precommit(ruling) };
        Certificate { body, signatures: Vec::new() }
    };
    let finishers = Finishers::of(&Vec::from_iter(removed.iter().map(entry)), seats);
    (removed, finishers)
}

/// Whether the papers put `one` ahead of `other`, by what happened and not by tiers.
fn is_shown(race: &[Did], standings: &[Seat], cheaters: Seats, one: Seat, other: Seat) -> bool {
    let (its, others) = (race[one.index()], race[other.index()]);
    let left_between = |from: Did, to: Did| {
        let between = from.crossed()..to.crossed();
        race.iter().any(|it| matches!(it, Leave { crossed } if between.contains(crossed)))
    };
    match (its, others) {
        _ if cheaters.contains(one) || cheaters.contains(other) => cheaters.contains(other),
        (Quit, _) | (_, Quit) => others == Quit && (its != Quit || one > other),
        _ if left_between(its, others) => true,
        _ if left_between(others, its) => false,
        _ => standings.iter().skip_while(|&&it| it != one).any(|&it| it == other),
    }
}

#[test]
fn a_race_is_rated_just_if_its_papers_order_every_pair_and_then_in_that_order() {
    let seats = Seats::first(SEATS);
    let all = Vec::from_iter(seats);
    let mut deeds = vec![Quit, NeverCome];
    deeds.extend((1..=4).flat_map(|crossed| [Stay { crossed }, Leave { crossed }]));
    // Each race comes in every order of its seats, so one order of the standings stands for all.
    let standings = [&all[..], &[], &all[..2], &all[1..], &[all[1], all[0], all[1]]];
    for race in lists(&deeds, SEATS) {
        let showed_up = seats.filter(|it| race[it.index()] != NeverCome);
        let (removed, finishers) = gone(&race);
        for cheaters in showed_up.iter().map(|it| Seats::NONE.with(it)).chain([Seats::NONE]) {
            for (n, ranking) in standings.into_iter().enumerate() {
                // A seat that is in them twice is where it first is.
                let meant = if n == 4 { &ranking[..2] } else { ranking };
                let is_ahead = |a, b| a != b && is_shown(&race, meant, cheaters, a, b);
                let is_ordered = |a, b| a == b || is_ahead(a, b) || is_ahead(b, a);
                let is_known = showed_up.iter().all(|a| showed_up.iter().all(|b| is_ordered(a, b)));
                let place = |seat| {
                    let ahead = showed_up.filter(|it| is_ahead(it, seat)).len() as u8;
                    (is_known && showed_up.contains(seat)).then_some(ahead + 1)
                };
                let fates =
                    as_it_stood(seats, showed_up, ranking, (&removed, &finishers), cheaters);
                assert!(
                    fates.iter().map(|it| it.place).eq(seats.iter().map(place)),
                    "{race:?} with {ranking:?} and cheaters {cheaters:?} gives {fates:?}"
                );
                assert_eq!(seats.filter(|it| fates[it.index()].blame > 0.0), cheaters);
            }
        }
    }
}

#[test]
fn a_dead_heat_of_a_leaver_and_one_who_stayed_goes_by_the_standings() {
    let race = [Leave { crossed: 1 }, Stay { crossed: 1 }, Stay { crossed: 2 }, Quit];
    let (seats, (removed, finishers)) = (Seats::first(SEATS), gone(&race));
    let standings = Vec::from_iter(seats);
    let fates = as_it_stood(seats, seats, &standings, (&removed, &finishers), Seats::NONE);
    assert_eq!(Vec::from_iter(fates.iter().map(|it| it.place)), [1, 2, 3, 4].map(Some));
}
