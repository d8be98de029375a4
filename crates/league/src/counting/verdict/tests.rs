use skidline_protocol::wire::{Decision, Finisher, Lineup, Ruling};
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
fn gone(race: &[Did], version: u32) -> (Vec<Seat>, Finishers) {
    let (seats, crossed) = (Seats::first(SEATS), |seat: Seat| race[seat.index()].crossed());
    let removed = Vec::from_iter(seats.filter(|it| !matches!(race[it.index()], Stay { .. })));
    let leavers = seats.filter(|it| matches!(race[it.index()], Leave { .. }));
    let ahead = |seat| seats.filter(|it| crossed(it) < crossed(seat));
    if version == 4 {
        let ahead = seats.iter().map(|it| (ahead(it) & leavers).len()).collect();
        return (removed, Finishers { seats: leavers, ahead, beaten_by: Vec::new() });
    }
    let mut lineup = Lineup::new(seats);
    for &seat in &removed {
        let frame = Frame(seat.index() as i32);
        let decisions = vec![Decision { seat, change: Change::Remove, frame, why: Why::Left }];
        let open = seats.without(seat).filter(|it| crossed(it) == crossed(seat));
        let finishers =
            leavers.contains(seat).then_some(Finisher { seat, ahead: ahead(seat), open });
        lineup.apply(&Ruling::Record { frame, decisions, finishers: Vec::from_iter(finishers) });
    }
    let beaten_by = seats.iter().map(|it| lineup.beaten_by(it)).collect();
    (removed, Finishers { seats: lineup.finishers(), beaten_by, ahead: Vec::new() })
}

/// Whether the papers put `one` ahead of `other`, by what happened and not by tiers.
fn is_shown(
    (race, version): (&[Did], u32),
    standings: &[Seat],
    cheaters: Seats,
    one: Seat,
    other: Seat,
) -> bool {
    let (its, others) = (race[one.index()], race[other.index()]);
    let has_left = |it: Did| matches!(it, Leave { .. });
    // Version 4 said of a finisher who had crossed no later. Now the log has each finisher's own place.
    let is_fixed = |from: Did, to: Did| {
        let between = from.crossed().saturating_add((version > 4).into())..to.crossed();
        race.iter().any(|&it| has_left(it) && between.contains(&it.crossed()))
            || version > 4 && from.crossed() < to.crossed() && (has_left(from) || has_left(to))
    };
    match (its, others) {
        _ if cheaters.contains(one) || cheaters.contains(other) => cheaters.contains(other),
        (Quit, _) | (_, Quit) => others == Quit && (its != Quit || one > other),
        _ if is_fixed(its, others) => true,
        _ if is_fixed(others, its) => false,
        _ => standings.iter().skip_while(|&&it| it != one).any(|&it| it == other),
    }
}

#[test]
fn the_pairs_that_the_papers_order_are_rated_if_they_are_all_or_there_is_a_finisher() {
    let seats = Seats::first(SEATS);
    let all = Vec::from_iter(seats);
    let mut deeds = vec![Quit, NeverCome];
    deeds.extend((1..=4).flat_map(|crossed| [Stay { crossed }, Leave { crossed }]));
    // Each race comes in every order of its seats, so one order of the standings stands for all.
    let standings = [&all[..], &[], &all[..2], &all[1..], &[all[1], all[0], all[1]]];
    for (race, version) in
        lists(&deeds, SEATS).into_iter().flat_map(|it| [(it.clone(), 4), (it, 5)])
    {
        let showed_up = seats.filter(|it| race[it.index()] != NeverCome);
        let (removed, finishers) = gone(&race, version);
        for cheaters in showed_up.iter().map(|it| Seats::NONE.with(it)).chain([Seats::NONE]) {
            for (n, ranking) in standings.into_iter().enumerate() {
                // A seat that is in them twice is where it first is.
                let meant = if n == 4 { &ranking[..2] } else { ranking };
                let is_ahead = |a, b| a != b && is_shown((&race, version), meant, cheaters, a, b);
                let is_ordered = |a, b| a == b || is_ahead(a, b) || is_ahead(b, a);
                let is_known = showed_up.iter().all(|a| showed_up.iter().all(|b| is_ordered(a, b)));
                let is_rated = is_known || race.iter().any(|it| matches!(it, Leave { .. }));
                let place = |seat| {
                    let ahead = showed_up.filter(|it| is_ahead(it, seat)).len() as u8;
                    let has_a_rival = showed_up.without(seat).iter().any(|it| is_ordered(seat, it));
                    let is_placed = is_known || is_rated && has_a_rival;
                    (is_placed && showed_up.contains(seat)).then_some(ahead + 1)
                };
                let fates =
                    as_it_stood(seats, showed_up, ranking, (&removed, &finishers), cheaters);
                assert!(
                    fates.iter().map(|it| it.place).eq(seats.iter().map(place)),
                    "{race:?} with {ranking:?} and cheaters {cheaters:?} gives {fates:?}"
                );
                for (a, b) in
                    seats.iter().flat_map(|a| seats.without(a).iter().map(move |b| (a, b)))
                {
                    let counts = is_rated && showed_up.contains(a) && showed_up.contains(b);
                    let due =
                        (counts && is_ordered(a, b)).then(|| is_ahead(b, a).cmp(&is_ahead(a, b)));
                    let rated = fates[a.index()].against(b.index(), &fates[b.index()]);
                    assert_eq!(rated, due, "{race:?} {ranking:?} {cheaters:?}: {a} and {b}");
                }
                assert_eq!(seats.filter(|it| fates[it.index()].blame > 0.0), cheaters);
            }
        }
    }
}

#[test]
fn a_dead_heat_of_a_leaver_and_one_who_stayed_goes_by_the_standings() {
    let race = [Leave { crossed: 1 }, Stay { crossed: 1 }, Stay { crossed: 2 }, Quit];
    let (seats, (removed, finishers)) = (Seats::first(SEATS), gone(&race, 5));
    let standings = Vec::from_iter(seats);
    let fates = as_it_stood(seats, seats, &standings, (&removed, &finishers), Seats::NONE);
    assert_eq!(Vec::from_iter(fates.iter().map(|it| it.place)), [1, 2, 3, 4].map(Some));
}

fn fixture(path: &str) -> String {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/protocol-4");
    std::fs::read_to_string(format!("{folder}/{path}")).unwrap()
}

#[test]
fn papers_of_version_4_are_read_by_its_own_rules() {
    let roster = |race| serde_json::from_str(&fixture(&format!("{race}/roster.json"))).unwrap();
    let abandoned = "../saved-by-96d1da74/abandoned";
    let record =
        Abandonment::from_json(&fixture(&format!("{abandoned}/data/abandonment.json"))).unwrap();
    for by in 0..2 {
        let paper = of_record(&record, by, &roster(abandoned)).unwrap();
        let it = paper.gist.record().unwrap();
        assert_eq!((it.interval, it.shows_inputs()), (120, by == it.seat.index()));
    }
    // That void has no standings.
    for (race, is_rated) in [("clean", true), ("left", true), ("struck-and-void", false)] {
        let file = fixture(&format!("{race}/data/result.json"));
        let (result, roster) = (RaceResult::from_json(&file).unwrap(), roster(race));
        let Gist::Result(_, fates) = of_result(&result, &roster).unwrap().gist else { panic!() };
        assert!(fates.iter().all(|it| it.place.is_some() == is_rated), "{race}: {fates:?}");
        assert_eq!(fates.iter().any(|it| it.note == Note::Cheated), !is_rated);
    }
}

#[test]
fn papers_of_version_6_are_rated_as_they_rank() {
    let saved = |race, file| fixture(&format!("../saved-by-054b4d11/{race}/{file}"));
    let roster = |race| serde_json::from_str(&saved(race, "roster.json")).unwrap();
    for (race, places) in [
        ("strike", &[6, 4, 8, 2, 1, 5, 7, 3][..]),
        ("removal", &[1, 5, 3, 2, 4]),
        ("void", &[1, 2, 4, 3]),
    ] {
        let result = RaceResult::from_json(&saved(race, "data/result.json")).unwrap();
        let Gist::Result(_, fates) = of_result(&result, &roster(race)).unwrap().gist else {
            panic!()
        };
        assert_eq!(Vec::from_iter(fates.iter().filter_map(|it| it.place)), places, "{race}");
    }
    let proof = LateProof::from_json(&saved("late-proof", "proof.json")).unwrap();
    let cheaters = of_proof(&proof, &roster("late-proof")).unwrap().gist.cheaters();
    assert_eq!(Vec::from_iter(cheaters.iter().map(Seat::index)), [7]);
}

/// Each side is the seats whose records are alike, their certificate's frame, and the last inputs that they show, with the terms.
/// They are as the release of version 4 saved them.
#[test]
fn in_version_4_a_late_certificate_gives_way_to_one_from_before_a_members_last_input() {
    type Side = (&'static [u8], i32, &'static [(u8, i32, u8)]);
    let late: Side = (&[1], 1800, &[(1, 1900, 0), (2, 1900, 0), (3, 1900, 0)]);
    let cases: [(&str, usize, bool, [Side; 2], i32); 6] = [
        ("a cheater in a paused quorum", 4, false, [(&[2], 240, &[(0, 330, 0)]), late], 240),
        ("it had restarted", 4, true, [(&[0, 2, 3], 240, &[(0, 330, 1)]), late], 240),
        ("quitters", 4, false, [(&[0, 1], 120, &[(0, 130, 0)]), (&[2], 720, &[(0, 400, 0)])], 720),
        (
            "it never raced",
            4,
            true,
            [(&[0], 120, &[(0, 130, 0)]), (&[2], 720, &[(1, 730, 0)])],
            720,
        ),
        (
            "they say that it did",
            4,
            true,
            [(&[0, 1], 120, &[(0, 130, 1)]), (&[2, 3], 720, &[])],
            720,
        ),
        (
            "a minority's lead",
            5,
            false,
            [(&[0, 1], 120, &[(0, 130, 0)]), (&[2, 3, 4], 3000, &[])],
            3000,
        ),
    ];
    for (case, seats, has_restarted, sides, due) in cases {
        let records = |(by, frame, inputs): Side| {
            let record = move |seat| {
                serde_json::json!({
                    "seat": seat, "last_inputs": inputs, "admissions": Vec::from_iter(has_restarted.then_some((0, 1))),
                    "interval": 120, "showed_up": 255, "removed": [], "finishers": { "seats": 0, "ahead": [0, 0, 0, 0] },
                    "cheater": null, "ranking": [], "progress": [false, frame, 1],
                })
            };
            by.iter().map(move |it| serde_json::from_value::<Record>(record(it)).unwrap())
        };
        let records = Vec::from_iter(sides.into_iter().flat_map(records));
        let rated_by = newest(&Vec::from_iter(&records), Seats::first(seats)).unwrap();
        assert_eq!(rated_by.progress.1, Some(Frame(due)), "{case}");
    }
}
