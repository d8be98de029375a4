//! `double_vote`: conflicting votes, each shown where it does the most harm.
//!
//! Whoever votes for anything is at once sent the liar's prevote and precommit for just that, so
//! every honest disagreement is pushed toward two decisions. Where its own session speaks first,
//! the victims are shown a rival.

use skidline_sync::wire::{
    Ballot, Halt, Height, Message, Part, Round, Ruling, Signed, Strike, Vote,
};
use skidline_sync::{Frame, Outcome, PerSeat, Seat, Seats, Time, Wake};

use super::forger::vote_in;
use super::votes::wrong_vote;
use super::{Cheat, Turn, Versions, gossip, show};

#[derive(Default)]
pub(super) struct DoubleVote {
    /// The last vote of each seat that it has agreed with.
    flattered: PerSeat<Option<(Height, Round)>>,
}

/// The nearest thing to `ruling` that can't stand beside it.
fn rival(ruling: &Ruling) -> Ruling {
    let mut rival = ruling.clone();
    match &mut rival {
        Ruling::Strike(Strike { after, .. }) | Ruling::BareStrike { after, .. } => {
            *after = *after - 1;
        }
        Ruling::Resume { frame, .. } | Ruling::Record { frame, .. } => *frame = *frame + 1,
        Ruling::End(Outcome::Finished { ranking, .. }, _) => ranking.reverse(),
        Ruling::Start { lives, .. } => lives.0.rotate_left(1),
        Ruling::Admit(_) | Ruling::End(..) => {
            return Ruling::Strike(Strike::bare(Frame(0), Seats::NONE));
        }
    }
    rival
}

impl Cheat for DoubleVote {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        for &Signed { seat, body: Vote { height, round, ref ballot }, .. } in
            parts.iter().filter_map(vote_in)
        {
            if let Some(ruling) = ballot.value().filter(|_| !turn.gang.contains(seat))
                && height == turn.forger.log.height()
                && self.flattered[seat] < Some((height, round))
            {
                self.flattered[seat] = Some((height, round));
                turn.send(seat, turn.forger.votes_for(height, round, ruling).map(gossip).into());
            }
        }
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        let forger = turn.forger;
        let other = match *genuine {
            Message::Vote(Signed { ref body, .. }) => {
                let ballot = match &body.ballot {
                    Ballot::Prevote(ruling) => Some(Ballot::Prevote(rival(ruling))),
                    Ballot::Precommit(ruling) => Some(Ballot::Precommit(rival(ruling))),
                    Ballot::GiveUp => None,
                };
                ballot.map(|ballot| Message::Vote(forger.sign(Vote { ballot, ..*body })))
            }
            Message::Halt(Signed { body, .. }) => {
                Some(Message::Halt(forger.sign(Halt { after: body.after - 2, ..body })))
            }
            Message::Checkpoint(Signed { body, .. }) => Some(wrong_vote(body, forger)),
            _ => return,
        };
        turn.attempt();
        show(versions, turn.victims, other);
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(super::ON_DATAGRAM)
    }
}
