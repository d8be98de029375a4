//! Runs with no chain, which are checked together at the tick.

use super::*;

impl Rig {
    /// The eight frames up to `last`.
    fn stick(&self, of: usize, last: i32, value: u64) -> Claim {
        let claim = self.field.claim(of, last, &[(value, 1), (1, 7)]);
        self.field.reworded(&claim, |run| {
            (run.anchor, run.marks[0].value) = (ChainLink::default(), self.usual_mark(seat(of)))
        })
    }

    fn send_stick(&mut self, from: usize, of: usize, last: i32) -> &mut Rig {
        self.send(from, Part::Inputs(self.stick(of, last, 1)))
    }

    fn send_forgery(&mut self, from: usize, of: usize, last: i32) -> &mut Rig {
        let run = forged(self.stick(of, last, 9).run);
        self.send(from, Part::Inputs(Claim { run, same: None }))
    }

    fn checked(&mut self) -> [i32; 3] {
        self.node.check_runs();
        [2, 3, 4].map(|of| self.held(of))
    }
}

#[test]
fn they_wait_for_the_tick() {
    let mut rig = Rig::racing(10);
    rig.send_stick(2, 2, 11).send_stick(3, 3, 12).send_stick(2, 2, 13);
    assert_eq!([rig.held(2), rig.held(3)], [10, 10]);
    rig.node.tick(rig.now, |_, _| {});
    assert_eq!([rig.held(2), rig.held(3)], [13, 12]);
}

#[test]
fn a_forgery_displaces_no_honest_run_whenever_it_comes_and_whoever_sends_it() {
    for (liar, last) in [1, 2].into_iter().flat_map(|liar| [11, 12, 13].map(|last| (liar, last))) {
        let mut rig = Rig::racing(10);
        rig.send_forgery(liar, 2, last).send_stick(2, 2, 12).send_stick(3, 3, 11);
        assert_eq!(rig.send_forgery(liar, 2, last).checked(), [12, 11, 10], "{liar}, {last}");
        assert_eq!(rig.stream(2).newest_cell().unwrap().value, 1);
    }
}

#[test]
fn a_flood_of_forgeries_keeps_no_honest_run_out_and_only_its_sender_is_distrusted() {
    let mut rig = Rig::racing(10);
    rig.send_stick(3, 3, 11);
    (0..200).for_each(|_| _ = rig.send_forgery(1, 4, 12));
    assert_eq!(rig.send_stick(2, 2, 11).send_stick(4, 4, 11).checked(), [11; 3]);
    assert_eq!(rig.node.network.links().seats(|link| link.is_suspect(rig.now())), seats("1"));
}

#[test]
fn a_run_that_follows_on_one_that_waits_is_not_lost() {
    let mut rig = Rig::racing(10);
    assert_eq!(rig.send_stick(2, 2, 18).send_stick(2, 2, 26).checked(), [26, 10, 10]);
}

#[test]
fn two_that_contradict_each_other_make_a_proof() {
    let mut rig = Rig::racing(10);
    let other = Part::Inputs(rig.stick(2, 11, 5));
    rig.send_stick(2, 2, 11).send(1, other).checked();
    assert_eq!(rig.proposal(), Some(void(2)));
}
