use std::collections::BTreeSet;

use super::*;

fn copies(count: usize) -> Vec<Peer> {
    let (term, name) = Default::default();
    let at =
        |n| Peer { term, name, address: format!("10.0.0.{n}:1"), is_there: true, is_ready: true };
    (0..count).map(at).collect()
}

fn owners(seed: u64, copies: &[Peer]) -> Vec<String> {
    let owner =
        |at| Pool { seed, place: Some((at, 12)) }.owner(copies.iter()).unwrap().address.clone();
    (0..12).map(owner).collect()
}

#[test]
fn places_are_shared_evenly_and_most_stay_when_a_copy_goes() {
    let (all, mut moved) = (copies(6), 0);
    for seed in 0..100 {
        let (before, after) = (owners(seed, &all), owners(seed, &all[1..]));
        assert!(all.iter().all(|it| before.iter().filter(|&at| *at == it.address).count() == 2));
        moved += before.iter().zip(&after).filter(|(a, b)| a != b && **a != all[0].address).count();
    }
    assert!(moved < 300, "{moved} of 1,000 have moved for nothing");
}

#[test]
fn those_who_have_waited_meet_in_the_world_and_at_their_nearest_places() {
    let flags = "league --pool-by-place --region a --region b --region c";
    let settings: Settings = clap::Parser::parse_from(flags.split(' '));
    let delays = [("a", 200), ("b", 60), ("c", 5)].map(|(to, ms)| (to.into(), ms)).into();
    let ticket = Ticket { delays, ..Ticket::default() };
    let busy = BusyPools::default();
    let places = |waited_ms| {
        let place =
            |turn| Pool::of(&ticket, waited_ms, (&settings, &busy), turn * HOLD_MS + 1).0.place;
        BTreeSet::from_iter((0..12).map(|turn| place(turn).map(|it| it.0)))
    };
    assert_eq!(places(Some(4999)), [Some(2)].into());
    assert_eq!(places(Some(5000)), [None, Some(1), Some(2)].into());
    // It could never be told from one that has only just come.
    assert_eq!(places(None), [None].into());
}

#[test]
fn a_stall_sends_only_parties_on_tour_from_a_busy_pool_whichever_copy_they_ask() {
    let flags = "league --pool-by-place --region a --region b";
    let settings: Settings = clap::Parser::parse_from(flags.split(' '));
    let alone = Ticket { delays: [("b".into(), 5)].into(), ..Ticket::default() };
    let party = Ticket { party: Some((Bytes::default(), 2)), ..alone.clone() };
    let (home, [quiet, its, other]) = (Pool::home(&alone, &settings), <[BusyPools; 3]>::default());
    (0..100).for_each(|race| quiet.count(home, (race - 99) * 1000));
    (0..100).for_each(|race| its.count(home, (race - 99) * 100));
    other.hear(&its.own(0), 0);
    let stays =
        |ticket, busy, now| Pool::of(ticket, Some(60_000), (&settings, busy), now).0 == home;
    for busy in [&its, &other] {
        busy.forget_the_idle(60_000);
        assert!(stays(&alone, busy, 60_000) && !stays(&party, busy, 60_000));
        assert!(!stays(&alone, busy, 180_000));
    }
    assert!(!stays(&alone, &quiet, 0) && other.own(0).is_empty());
}
