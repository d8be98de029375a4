//! Bugs that are open. Each test is expected to fail, and goes red once its bug is fixed.

use crate::by_hand::peer;
use crate::one_start::{enrol_by_hand, lose_disks};
use crate::{Bench, Running};

/// No peer can tell this from a first start: see `journal/bugs/W1-a-race-is-run-twice.md`.
#[test]
#[should_panic(expected = "known issue W1")]
fn a_roster_with_no_first_lives_has_one_result_though_every_disk_is_lost() {
    let bench = Bench::new();
    let flags = enrol_by_hand(&bench, 7750);
    let race = || [0, 1].map(|seat| peer(&bench, seat, &flags[seat])).map(Running::ok);
    race();
    bench.ok("verify data-0/result.json --roster roster.json");
    lose_disks(&bench, 2);
    assert!(!race()[0].starts_with("finished"), "known issue W1: the race was run twice");
}
