//! The certificates that come of an instance.

use crate::consensus::instance::Instance;
use crate::fixture::*;

#[test]
fn polkas_and_decisions_come_out_once_as_certificates_that_others_can_check() {
    let field = Field::after(&[]);
    let mut instance = Instance::new(seat(0), &field.log);
    let polka = |ruling| field.certify(seats("01234"), field.vote(Ballot::Prevote(ruling)));
    let (first, rival, entry) = (polka(idle()), polka(void(2)), field.entry("01234", idle()));
    for votes in [&first, &entry] {
        for &(seat, signature) in &votes.signatures {
            instance.handle_vote(Signed { seat, body: votes.body.clone(), signature }, at(0));
        }
    }
    assert_eq!((instance.poll_polka(), instance.decision()), (Some((first, false)), Some(entry)));
    instance.handle_polka(rival.clone(), at(0));
    assert_eq!([instance.poll_polka(), instance.poll_polka()], [Some((rival, true)), None]);
}
