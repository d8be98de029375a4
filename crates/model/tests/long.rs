//! The larger cases: `cargo test -p skidline-model --test long -- --ignored --show-output`.

use skidline_model::check::Sight::*;
use skidline_model::check::{Case, Vote, search, walk};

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

    two_inputs_are_late: search(Case::of(3).late(&[0, 1]).firm(&[1]).acknowledged()) => [Betrayal];
    a_late_seat_and_its_juror_are_struck: search(Case::of(3).late(&[0]).suspects(&[0, 2])) => [Undone];
    a_liar_gives_its_word: search(Case::of(4).liar(3).late(&[0]).acknowledged()) => [Drop, Betrayal];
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
