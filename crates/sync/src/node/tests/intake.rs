//! What a peer will not look at, and which signatures it spares itself.

use super::*;
use crate::policy::intake::{self, Declined};

impl Rig {
    fn checks(&mut self, part: Part) -> u64 {
        let before = self.node.public_key_operations();
        self.send(1, part).node.public_key_operations() - before
    }
}

#[test]
fn a_second_proof_against_one_seat_is_not_checked() {
    let mut rig = Rig::racing(10);
    let forks = [2, 3].map(|value| Part::Inputs(rig.field.claim(2, 10, &[(value, 8)])));
    assert_eq!(forks.map(|fork| rig.checks(fork)), [2, 0]);
}

#[test]
fn a_join_request_is_checked_once_however_many_votes_carry_it() {
    let mut rig = Rig::racing(10);
    let vote =
        rig.field.vote(Ballot::Prevote(rig.field.admission(7, REBORN, rig.node.identity.setup())));
    let votes = [2, 3].map(|by| Message::Vote(rig.field.sign(by, vote.clone())));
    assert_eq!(votes.map(|vote| rig.checks(Part::Gossip(vote.into()))), [2, 1]);
}

#[test]
fn what_is_bound_to_the_start_is_early_in_the_lobby_and_no_forgery() {
    let proof = Message::Proof(Rig::racing(10).field.equivocation(2));
    let slot = intake::slot(&Rig::lobby(REBORN).node.facts(), &proof);
    assert!(matches!(slot, Err(Declined::Early)));
}

#[test]
fn an_offer_that_a_longer_log_might_make_a_quorum_is_no_forgery() {
    let rig = Rig::restarted();
    let heeds = |signers| {
        let offer = rig.field.certificate(signers, checkpoint(120, 1));
        intake::heeds_offer(&rig.node.facts(), Some(&offer))
    };
    assert_eq!(["1234", "12345"].map(heeds), [false, true]);
}

#[test]
fn a_complaint_of_a_later_turn_is_early_and_one_of_an_earlier_is_stale() {
    let mut rig = Rig::racing(130);
    rig.rule(idle());
    let slot = |turn| {
        let complaint = rig.field.sign(2, Complaint { turn, ..complaint(7, 120) });
        intake::slot(&rig.node.facts(), &Message::Complaint(complaint))
    };
    assert!(matches!([2, 0].map(slot), [Err(Declined::Early), Err(Declined::Stale)]));
}

#[test]
fn a_complaint_after_the_end_is_stale() {
    let mut rig = Rig::racing(10);
    let complaint = Message::Complaint(rig.field.sign(2, complaint(7, 0)));
    assert!(!rig.rule(void(3)).takes(complaint));
}

#[test]
#[should_panic = "the log has no gap"]
fn a_ruling_that_is_not_the_next_is_never_enacted() {
    let mut rig = Rig::racing(10);
    rig.field.rule(idle());
    rig.rule(idle());
}
