use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;

use super::*;

#[test]
fn the_record_says_that_a_person_had_a_seat() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::new(Scenario::built_in(), Seed(1));
    let mut heat = Heat::launch(0, plan, folder.path().into()).unwrap();
    assert!(!Record::read(folder.path()).unwrap().played);
    heat.vacate(Seat::new(2).unwrap()).unwrap();
    assert!(Record::read(folder.path()).unwrap().played);
}
