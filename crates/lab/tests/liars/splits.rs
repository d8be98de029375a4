//! Two or three keys that try to fork the log. `journal/liars.md` tells what each did when it was first tried.

use crate::race::{FAR, NEAR, Race, THREE, lie};

fn finishes(names: &[&str]) {
    for race in names.iter().flat_map(|name| Race::found(name, 1..=3)) {
        race.assert_bystanders_unharmed();
    }
}

#[test]
fn two_ends_for_one_stream_remove_nobody() {
    finishes(&["cut-metro", "cut-world"]);
}

#[test]
fn signing_with_both_sides_to_the_end_gives_one_result() {
    finishes(&["both-metro", "both-world"]);
}

#[test]
fn a_fork_that_no_screen_shows_cannot_be_kept_to_deny_the_result() {
    finishes(&["docket-metro"]);
}

#[test]
fn a_finish_and_a_void_are_never_both_ruled() {
    Race::found("end-metro", 1..=3).for_each(|race| race.assert_one_result_at_all_honest());
}

#[test]
fn splitting_again_and_again_gives_one_result() {
    for (network, gang) in [NEAR, FAR].into_iter().flat_map(|it| [(it, "[2, 5]"), (it, THREE)]) {
        Race::run(network, 20, 1, &[&lie("split_log", gang, "at_s = 1")])
            .assert_bystanders_unharmed();
    }
}
