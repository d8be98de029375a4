//! The larger cases: `cargo test -p skidline-model --test long -- --ignored --nocapture`.

use skidline_model::check::{Case, search, walk};

/// States for each case that is too large to search.
const SAMPLED: usize = 2_000_000;

macro_rules! sound {
    ($($name:ident: $check:expr;)*) => {$(
        #[test]
        #[ignore = "takes many seconds"]
        fn $name() {
            $check.assert_sound();
        }
    )*};
}

sound! {
    four_seats_agree_in_three_rounds: search(Case::rivals(4).with_rounds(3));
    five_seats_agree: search(Case::rivals(5));
    four_seats_start_in_two_rounds: search(Case::start(4));
    four_seats_seal_while_the_late_one_votes: search(Case::seals(4));
    four_seats_seal_in_two_rounds: search(Case::seals(4).with_last_silent().with_rounds(2));
    four_seats_shortcut_while_the_late_one_votes: search(Case::shortcut(4));
    four_seats_shortcut_in_two_rounds: search(Case::shortcut(4).with_last_silent().with_rounds(2));
    five_seats_shortcut: search(Case::shortcut(5).with_last_silent());
    four_seats_blackout_while_the_late_one_votes: search(Case::blackout(4));
    five_seats_readmit: search(Case::readmission(5).with_last_silent());
    eight_seats_start: walk(Case::start(8).with_rounds(3), 2, SAMPLED);
    eight_seats_seal: walk(Case::seals(8).with_rounds(3), 2, SAMPLED);
    eight_seats_shortcut: walk(Case::shortcut(8).with_rounds(3), 2, SAMPLED);
    six_seats_shortcut: walk(Case::shortcut(6).with_rounds(3), 2, SAMPLED);
    eight_seats_blackout: walk(Case::blackout(8).with_rounds(3), 2, SAMPLED);
    eight_seats_readmit: walk(Case::readmission(8).with_rounds(3), 2, SAMPLED);
    eight_seats_meet_everything: walk(Case::everything(8).with_rounds(3), 2, SAMPLED);
}
