use super::*;
use crate::scenario::FaultKind;
use crate::seed::Seed;

#[test]
fn only_what_matters_is_left() {
    let text = "seconds = 5\nnetwork.loss = 0.1\nfault = [
        { kind = 'pause', seats = [1] }, { kind = 'kill', seats = [2, 3] }]";
    let killed = |plan: &Plan| plan.scenario.named_by(|f| f.kind == FaultKind::Kill).len();
    let left = shrink(Plan::new(Scenario::parse(text).unwrap(), Seed(1)), |p| killed(p) > 0);
    let wanted = Scenario::parse("seconds = 5\nfault = [{ kind = 'kill', seats = [3] }]");
    assert_eq!(Ok(left.scenario), wanted);
}
