use skidline_sync::Bytes;

use super::*;

const PAIRS: Rules = Rules { full: 2, fewest: 2, patience_ms: 30_000, has_relays: false };

/// Player `n` is the `n`th to queue.
fn queue<const N: usize>(change: impl Fn(usize, &mut Ticket)) -> [Ticket; N] {
    std::array::from_fn(|n| {
        let mut it = Ticket { key: Bytes([n as u8; 32]), since: n as i64, ..Ticket::default() };
        change(n, &mut it);
        it
    })
}

fn races(waiting: &[Ticket], rules: &Rules, seconds: i64) -> Vec<Vec<u8>> {
    let players = |group: Vec<&Ticket>| BTreeSet::from_iter(group.iter().map(|it| it.key.0[0]));
    group(waiting, rules, 10 + seconds * 1000)
        .into_iter()
        .map(players)
        .map(Vec::from_iter)
        .collect()
}

#[test]
fn like_ratings_meet_at_once_and_unlike_ones_after_a_wait() {
    let waiting = queue::<4>(|n, it| it.rating = [10.0, 25.0, 11.0, 26.0][n]);
    assert_eq!(races(&waiting, &PAIRS, 0), [[0, 2], [1, 3]]);
    assert_eq!([7, 9].map(|seconds| races(&waiting[..2], &PAIRS, seconds).len()), [0, 1]);
}

#[test]
fn neighbours_meet_before_those_who_are_far_apart() {
    let delays: [&[_]; 4] =
        [&[("eu", 20)], &[("us", 20)], &[("eu", 25), ("us", 90)], &[("eu", 95), ("us", 10)]];
    let waiting =
        queue::<4>(|n, it| it.delays = delays[n].iter().map(|&(to, ms)| (to.into(), ms)).collect());
    assert_eq!(races(&waiting, &PAIRS, 0), [[0, 2], [1, 3]]);
    assert_eq!([13, 15].map(|seconds| races(&waiting[..2], &PAIRS, seconds).len()), [0, 1]);
}

#[test]
fn those_who_often_meet_are_kept_apart_while_there_are_others() {
    let waiting = queue::<4>(|n, it| it.met = vec![Bytes([n as u8 ^ 1; 2]); 8]);
    for seconds in [0, 60] {
        let races = races(&waiting, &PAIRS, seconds);
        assert!(races.len() == 2 && !races.contains(&vec![0, 1]), "{races:?}");
    }
    assert_eq!([3, 5].map(|seconds| races(&waiting[..2], &PAIRS, seconds).len()), [0, 1]);
}

#[test]
fn one_pair_that_often_meets_holds_up_no_race_of_eight_but_a_whole_field_does() {
    let rules = Rules { full: 8, fewest: 8, ..PAIRS };
    let one_pair = queue::<8>(|n, it| it.met = vec![Bytes([1; 2]); if n == 0 { 8 } else { 0 }]);
    assert_eq!(races(&one_pair, &rules, 0).len(), 1);
    let field = queue::<8>(|_, it| it.met = (0..24).map(|n| Bytes([n % 8; 2])).collect());
    assert_eq!([3, 5].map(|seconds| races(&field, &rules, seconds).len()), [0, 1]);
}

#[test]
fn other_builds_and_protocols_never_meet() {
    let waiting = queue::<3>(|n, it| it.build = (["a", "a", "b"][n].into(), [1, 2, 2][n]));
    assert!(races(&waiting, &PAIRS, 3600).is_empty());
}

#[test]
fn a_race_is_short_handed_only_after_a_wait() {
    let (waiting, rules) = (queue::<13>(|_, _| {}), Rules { full: 8, fewest: 4, ..PAIRS });
    let sizes_at = |seconds| Vec::from_iter(races(&waiting, &rules, seconds).iter().map(Vec::len));
    assert_eq!((sizes_at(29), sizes_at(31)), (vec![8], vec![8, 5]));
    assert!(races(&waiting[..3], &rules, 3600).is_empty());
}

/// The first twenty are at one address, and each of the rest has its own.
#[test]
fn one_address_gets_too_few_seats_of_a_strangers_race_to_stop_it() {
    let rules = Rules { full: 8, fewest: 4, patience_ms: 30_000, has_relays: false };
    let waiting = queue::<25>(|n, it| {
        (it.origin, it.since) = (Bytes([n.max(19) as u8; 4]), (n % 5) as i64);
    });
    let strangers = |race: &Vec<u8>| race.iter().filter(|&&it| it >= 20).count();
    let counts = BTreeSet::from_iter(races(&waiting, &rules, 0).iter().map(strangers));
    assert_eq!(counts, [0, 5].into());
    // A household of three and a stranger meet in the end, however long the three have waited.
    let few = queue::<4>(|n, it| {
        (it.origin, it.since) = [(Bytes([0; 4]), 0), (Bytes([1; 4]), 20_000)][n / 3]
    });
    assert_eq!([31, 51].map(|seconds| races(&few, &rules, seconds).len()), [0, 1]);
}

#[test]
fn players_who_cannot_reach_one_another_never_meet_however_long_they_wait() {
    let ways = [None, Some("one relay"), Some("another"), Some("one relay")];
    let waiting = queue::<4>(|n, it| it.only_via = ways[n].map(String::from));
    assert!(races(&waiting[1..3], &PAIRS, 1 << 30).is_empty());
    assert_eq!(races(&waiting, &Rules { full: 4, ..PAIRS }, 3600), [[0, 1, 3]]);
}

fn at(eu: u16, us: u16) -> BTreeMap<String, u16> {
    [("eu".into(), eu), ("us".into(), us)].into()
}

#[test]
fn a_far_pair_meets_only_if_both_agree() {
    let races_if = |ms: u16, agree: usize| {
        let waiting = queue::<2>(|n, it| {
            (it.delays, it.goes_far) = (if n == 0 { at(10, ms) } else { at(ms, 10) }, n < agree)
        });
        races(&waiting, &PAIRS, 3600).len()
    };
    assert_eq!(
        [races_if(100, 0), races_if(101, 0), races_if(101, 1), races_if(101, 2)],
        [1, 0, 0, 1]
    );
    let waiting = queue::<2>(|n, it| it.delays = [(n.to_string(), 5)].into());
    assert!(races(&waiting, &Rules { has_relays: true, ..PAIRS }, 3600).is_empty());
}

#[test]
fn four_race_four_across_an_ocean_only_when_patience_is_over() {
    let rules = Rules { full: 8, fewest: 8, ..PAIRS };
    let waiting = queue::<9>(|n, it| it.delays = if n % 2 == 0 { at(5, 50) } else { at(50, 5) });
    assert_eq!([29, 31].map(|seconds| races(&waiting[..8], &rules, seconds).len()), [0, 1]);
    let race = races(&waiting, &rules, 29).remove(0);
    assert_eq!(race.iter().filter(|&it| it % 2 == 0).count(), 5);
}

#[test]
fn those_who_race_over_ice_meet_nobody_else() {
    let waiting = queue::<3>(|n, it| it.only_via = (n != 1).then(|| ICE.into()));
    assert_eq!(races(&waiting, &Rules { full: 3, ..PAIRS }, 3600), [[0, 2]]);
}

/// The first three are a party.
fn with_a_party<const N: usize>(ratings: [f64; 3]) -> [Ticket; N] {
    queue(|n, it| {
        it.party = (n < 3).then_some((Bytes([1; 16]), 3));
        it.rating = ratings.get(n).copied().unwrap_or(25.0);
    })
}

#[test]
fn a_party_races_whole_by_its_mean_rating_or_not_at_all() {
    let (waiting, rules) =
        (with_a_party::<10>([5.0, 25.0, 45.0]), Rules { full: 8, fewest: 8, ..PAIRS });
    assert_eq!(races(&waiting, &rules, 0), [[0, 1, 2, 3, 4, 5, 6, 7]]);
    assert!(races(&waiting[1..], &rules, 3600).is_empty());
}

#[test]
fn a_party_is_in_no_race_that_it_could_deny_a_result() {
    let (mut waiting, rules) =
        (with_a_party::<8>([25.0; 3]), Rules { full: 8, fewest: 3, ..PAIRS });
    assert_eq!(races(&waiting, &rules, 31), [[0, 1, 2, 3, 4, 5, 6, 7]]);
    assert_eq!(races(&waiting[..7], &rules, 31), [[3, 4, 5, 6]]);
    waiting[3].since = -1;
    assert_eq!(races(&waiting[..7], &rules, 31), [[3, 4, 5, 6]]);
}

#[test]
fn parties_never_overfill_a_race() {
    let waiting = queue::<11>(|n, it| it.party = (n < 9).then_some((Bytes([n as u8 / 3; 16]), 3)));
    let races = races(&waiting, &Rules { full: 8, ..PAIRS }, 0);
    assert_eq!(races, [[0, 1, 2, 3, 4, 5, 9, 10]]);
}

#[test]
fn players_across_the_world_never_meet() {
    let waiting = queue::<2>(|n, it| it.delays = [("eu".into(), [10, 200][n])].into());
    assert!(races(&waiting, &PAIRS, 60).is_empty(), "they race 210 ms apart");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue L36")]
    fn one_who_hides_behind_a_relay_of_its_own_gets_a_race() {
        let waiting = queue::<2>(|n, it| it.only_via = Some(n.to_string()));
        assert!(!races(&waiting, &PAIRS, 3600).is_empty(), "known issue L36: it waits for ever");
    }
}

#[test]
fn ten_thousand_old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing() {
    let old = |n: u32| Ticket { build: (n.to_string(), 0), since: -1, ..Ticket::default() };
    let waiting = Vec::from_iter((0..10_000).map(old).chain(queue::<2>(|_, _| {})));
    assert_eq!(races(&waiting, &PAIRS, 0), [[0, 1]]);
}
