//! Proof of equivocation: two things that one seat signed, and that no honest peer would both sign.

use serde::{Deserialize, Serialize};

use super::run::Claim;
use crate::rulings::seals::Stance;
use crate::signing::{Notary, Signed};
use crate::{Frame, Seat};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    /// Two values for one frame of one term.
    Inputs(Claim, Claim),
    /// Two answers to the seals of one height.
    Stances(Signed<Stance>, Signed<Stance>),
}

impl Proof {
    pub fn cheater(&self) -> Seat {
        match self {
            Proof::Inputs(one, _) => one.seat(),
            Proof::Stances(one, _) => one.seat,
        }
    }

    pub fn holds(&self, notary: &Notary) -> bool {
        match self {
            Proof::Inputs(one, other) => {
                let differs =
                    |frame| one.value(frame).zip(other.value(frame)).is_some_and(|(a, b)| a != b);
                (one.seat(), one.term()) == (other.seat(), other.term())
                    && one.holds(notary)
                    && other.holds(notary)
                    && (one.first().0..=one.last().0).map(Frame).any(differs)
            }
            Proof::Stances(one, other) => {
                one.seat == other.seat
                    && one.body.height == other.body.height
                    && one.body.answer.contradicts(&other.body.answer)
                    && notary.check(one)
                    && notary.check(other)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inputs::run::{MAX_RUN, Run, Span};
    use crate::link::gossip::Message;
    use crate::link::packet::{Packet, Part};

    #[test]
    fn any_two_well_formed_claims_fit_one_datagram() {
        let longest = |spans: i32| {
            let spans = vec![Span { value: u64::MAX, frames: 1 }; spans as usize];
            let (term, news, last) = (u16::MAX, u32::MAX, Frame::NEVER);
            let body = Run { term, news, last, spans, anchor: Default::default() };
            let run = Signed { seat: Seat::new(7).unwrap(), body, signature: Default::default() };
            Claim { run, same: Some((1, Default::default())) }
        };
        let claim = (1..=MAX_RUN).map(longest).rfind(Claim::is_well_formed).unwrap();
        let proof = Message::Proof(Proof::Inputs(claim.clone(), claim));
        assert!(Packet::default().push(&Part::Gossip(Box::new(proof))));
    }
}
