use skidline_lab::plan::Plan;
use skidline_lab::scenario::Scenario;
use skidline_lab::seed::Seed;
use skidline_lab::sim::Sim;
use skidline_sync::Ending;

use super::*;

/// As that of a process which has come back at the finish, and has learnt the result from the others.
#[test]
fn a_tape_with_no_way_into_the_race_still_tells_the_result() {
    let scenario = "players = 2\nseconds = 3\n[network]\nregion = [0, 0]\ndelay_ms = [[10]]";
    let (plan, mut tape) =
        (Plan::new(Scenario::parse(scenario).unwrap(), Seed(7)), Tape::default());
    let mut sim = Sim::new(&plan);
    sim.observe(|racer, now| {
        let node = racer.node();
        if let Some(result) = node.ending().and_then(Ending::result) {
            tape.handle_race(node.roster(), node.conditions());
            tape.handle_log(node.insight().log.entries(), now);
            tape.splice(Some(Frame(120)));
            tape.handle_result(result);
        }
        0
    });
    sim.finish();
    let mut cursor = Cursor::new(Some(Frame(60)));
    while tape.read(&mut cursor, Time(0)).is_some() {}
    assert!(cursor.has_result());
}
