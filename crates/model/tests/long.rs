//! The larger cases: `cargo test -p skidline-model --test long -- --ignored --show-output`.

use skidline_model::check::Sight::*;
use skidline_model::check::{
    Case, Claim, Design, Field, Sight, Vote, agree, decide, declare, impose, race, release, search,
    walk,
};
use skidline_sync::MAX_SEATS;
use skidline_sync::wire::minority;

macro_rules! sound {
    ($($name:ident: $check:expr => $sights:expr;)*) => {$(
        #[test]
        #[ignore = "takes many seconds"]
        fn $name() {
            $check.assert_sound(&$sights);
        }
    )*};
}

sound! {
    four_seats_agree_in_three_rounds: Vote::of(4, 3).search() => [ChangedLock];
    five_seats_agree: Vote::of(5, 2).search() => [ChangedLock];

    two_inputs_are_late: search(Case::of(3).late(&[0, 1])) => [Drop];
    a_late_seat_and_its_juror_are_struck: search(Case::of(3).late(&[0]).suspects(&[0, 2])) => [Undone];
    a_liar_is_late_and_struck: search(Case::of(4).liar(3).late(&[3]).suspects(&[3])) => [Undone];
    a_lying_juror_is_struck: search(Case::of(4).liar(3).late(&[0]).suspects(&[3])) => [Undone];

    three_seats: walk(Case::wild(3), 1000..21_000) => [Undone, Readmission, Resumption];
    four_seats_with_a_restart: walk(Case::wild(4), 1000..11_000) => [Undone, Readmission, Resumption];
    four_seats_with_a_liar: walk(Case::wild(4).liar(3).reborn(&[]), 1000..11_000) => [Undone, Resumption];
    four_seats_with_both: walk(Case::wild(4).liar(3), 1000..11_000) => [Undone, Resumption];
    five_seats_with_both: walk(Case::wild(5).liar(4), 1000..9000) => [Undone, Resumption];
    eight_seats_with_a_restart: walk(Case::wild(8), 1000..4000) => [Drop, Undone];
    eight_seats_with_a_liar: walk(Case::wild(8).liar(7).reborn(&[]), 1000..4000) => [Drop, Undone];
    eight_seats_with_both: walk(Case::wild(8).liar(7), 1000..4000) => [Drop, Undone];
}

/// Makes a module of tests, one for each number of seats, with so many runs.
macro_rules! sizes {
    ($name:ident: $check:ident, $field:expr => $sights:expr; $($size:ident: $seats:literal x $runs:literal),*) => {
        mod $name {
            use super::*;
            sound! { $($size: $check($field(Field::of($seats)), FRESH..FRESH + $runs) => $sights;)* }
        }
    };
}

/// Beyond the seeds of the quick tests.
const FRESH: u64 = 1_000_000;

fn most_liars(field: Field) -> Field {
    field.liars(minority(field.seats))
}

/// One liar is all that a bad network leaves room for, and three seats have room for none.
fn lone_liar(field: Field) -> Field {
    field.liars(usize::from(field.seats >= 4))
}

sizes! { liars_get_no_two_entries: agree, most_liars => [Decision];
    five: 5 x 200_000, six: 6 x 200_000, seven: 7 x 200_000, eight: 8 x 600_000
}
sizes! { nor_does_a_faulty_minority: agree, Field::faulty_minority => [Decision];
    two: 2 x 100_000, three: 3 x 100_000, four: 4 x 100_000, five: 5 x 100_000, six: 6 x 100_000,
    seven: 7 x 100_000, eight: 8 x 100_000
}
sizes! { nor_does_any_network: agree, |it| lone_liar(it).on_any_network() => [Decision];
    two: 2 x 50_000, three: 3 x 50_000, four: 4 x 50_000, five: 5 x 50_000, six: 6 x 50_000,
    seven: 7 x 50_000, eight: 8 x 50_000
}

sizes! { a_bare_quorum_decides: decide, Field::bare_quorum => [Decision];
    two: 2 x 100_000, three: 3 x 100_000, four: 4 x 100_000, five: 5 x 100_000, six: 6 x 100_000,
    seven: 7 x 100_000, eight: 8 x 400_000
}
sizes! { all_decide_after_an_outage: decide, |it| lone_liar(it).after_an_outage() => [Decision];
    two: 2 x 30_000, three: 3 x 30_000, four: 4 x 30_000, five: 5 x 30_000, six: 6 x 30_000,
    seven: 7 x 30_000, eight: 8 x 30_000
}

sizes! { even_with_two_liars: decide, |it: Field| it.liars(2).after_an_outage().only(Claim::Decides) => [Rival];
    eight: 8 x 30_000
}

sizes! { a_settled_frame_is_final: race, |it| lone_liar(it).after_an_outage().settling() => [Spared];
    three: 3 x 5_000, four: 4 x 5_000, five: 5 x 1_000, six: 6 x 1_000, seven: 7 x 500, eight: 8 x 500
}
sizes! { within_its_bound: race, |it| most_liars(it).settling() => [Spared];
    three: 3 x 5_000, five: 5 x 2_000, six: 6 x 1_000, seven: 7 x 1_000, eight: 8 x 1_000
}

sizes! { a_race_withstands_liars: race, most_liars => [Undone, MissingHalt];
    three: 3 x 60_000, four: 4 x 20_000, five: 5 x 8_000, six: 6 x 5_000, seven: 7 x 4_000,
    eight: 8 x 10_000
}
sizes! { and_a_faulty_minority: race, Field::faulty_minority => [Belief];
    two: 2 x 5_000, three: 3 x 20_000, four: 4 x 10_000, five: 5 x 6_000, six: 6 x 4_000,
    seven: 7 x 3_000, eight: 8 x 4_000
}
sizes! { and_goes_on_with_a_bare_quorum: race, Field::bare_quorum => [Strike, Resumption];
    five: 5 x 4_000, seven: 7 x 2_000
}
sizes! { and_after_an_outage: race, |it| lone_liar(it).after_an_outage() => [Resumption];
    three: 3 x 10_000, four: 4 x 5_000, five: 5 x 2_000, eight: 8 x 1_000
}
sizes! { and_with_extra_delays: race, |it| most_liars(it).with_extra_delays() => [Undone, Belief];
    three: 3 x 10_000, four: 4 x 4_000, five: 5 x 2_000, eight: 8 x 1_000
}

sizes! { no_delay_is_imposed: impose, most_liars => [Drop, Debt, Strike];
    three: 3 x 2_000, four: 4 x 2_000, five: 5 x 2_000, six: 6 x 2_000, seven: 7 x 2_000,
    eight: 8 x 2_000
}
sizes! { nor_does_one_buy_time: declare, |it| it => [ShorterDeadline]; eight: 8 x 20_000 }

/// Runs `design` for each number of seats from `fewest` up. Larger fields get fewer of the `runs` that four seats get.
fn all_sizes(fewest: usize, design: impl Fn(usize) -> Option<Design>, runs: u64, sights: &[Sight]) {
    for (seats, design) in (fewest..=MAX_SEATS).filter_map(|it| Some((it, design(it)?))) {
        print!("{seats} seats: ");
        let runs = runs * 16 / seats.max(4).pow(2) as u64;
        release(design, FRESH..FRESH + runs).assert_sound(if seats > 3 { sights } else { &[] });
    }
}

macro_rules! designs {
    ($($name:ident: $fewest:literal, $design:expr, $runs:literal => $sights:expr;)*) => {
        mod release {
            use super::*;
            $(
                #[test]
                #[ignore = "takes many seconds"]
                fn $name() {
                    all_sizes($fewest, $design, $runs, &$sights);
                }
            )*
        }
    };
}

fn words(seats: usize) -> Design {
    Design::on_words(seats).liars(usize::from(seats >= 4))
}

fn holders(seats: usize) -> Design {
    Design::on_holders(seats).liars(usize::from(seats >= 4))
}

/// Among an odd number both sides of a fork can settle, whatever the rules.
fn fork(seats: usize, design: Design) -> Option<Design> {
    seats.is_multiple_of(2).then(|| design.forking())
}

const ALL: [Sight; 6] = [Drop, OnHolders, Kept, Readmission, Resumption, Removal];

designs! {
    on_words: 2, |it| Some(words(it)), 30_000 => [Readmission, Resumption, Removal];
    on_words_with_the_most_liars: 3, |it| Some(words(it).liars(minority(it))), 10_000 => [Strike];
    on_words_with_a_fork: 4, |it| fork(it, words(it)), 30_000 => [Strike];

    on_holders: 2, |it| Some(holders(it)), 50_000 => ALL;
    on_holders_with_no_liar: 4, |it| Some(holders(it).liars(0)), 30_000 => ALL;
    on_holders_with_the_most_liars: 3, |it| Some(holders(it).liars(minority(it))), 30_000 => [Kept];
    on_holders_with_a_fork: 4, |it| fork(it, holders(it)), 50_000 => [OnHolders, Kept];
    on_holders_at_full_scale: 2, |it| Some(holders(it).at_full_scale()), 3_000 => [OnHolders, Kept];

    // From six seats up a juror can be outvoted.
    with_a_juror_to_spare: 6, |it| Some(holders(it)), 75_000 => [Outvoted, Kept];
    and_a_fork: 6, |it| fork(it, holders(it)), 75_000 => [Outvoted, OnHolders];
}
