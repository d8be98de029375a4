//! `double_vote`: conflicting votes, each shown where it does the most harm.
//!
//! Whoever votes for anything is at once sent the liar's prevote and precommit for just that, so
//! every honest disagreement is pushed toward two decisions. Where its own session speaks first,
//! the victims are shown a rival.

use skidline_sync::wire::{Answer, Ballot, Height, Message, Part, Round, Ruling, Seal};
use skidline_sync::wire::{Signed, Stance, Vote};
use skidline_sync::{Config, Outcome, PerSeat, Seat, Time, Wake};

use super::forger::vote_in;
use super::votes::wrong_vote;
use super::{Cheat, Turn, Versions, gossip, show};
use crate::seed::Seed;

pub(super) struct DoubleVote {
    seed: Seed,
    /// The last vote of each seat that it has agreed with.
    flattered: PerSeat<Option<(Height, Round)>>,
}

impl DoubleVote {
    pub fn new(seed: Seed) -> DoubleVote {
        DoubleVote { seed, flattered: PerSeat::default() }
    }

    /// Two seals are a proof that ends the race, and with it the other attacks. So the gang tosses
    /// a coin for each ruling.
    fn dares_two_seals(&self, height: Height) -> bool {
        self.seed.derive("two seals", height as usize).0.is_multiple_of(2)
    }
}

/// The nearest thing to `ruling` that can't stand beside it.
fn rival(ruling: &Ruling) -> Ruling {
    let mut rival = ruling.clone();
    match &mut rival {
        Ruling::Suspend { cuts } => cuts.0.iter_mut().flatten().for_each(|cut| *cut = *cut - 1),
        Ruling::Readmit { frame, .. } | Ruling::Remove { frame, .. } => *frame = *frame + 1,
        Ruling::End(Outcome::Finished { ranking, .. }) => ranking.reverse(),
        Ruling::Start { lives, .. } => lives.0.rotate_left(1),
        _ => return Ruling::Release,
    }
    rival
}

fn rival_answer(answer: Answer, turn: &Turn) -> Answer {
    let lower = |seal: Seal| Seal { holds: PerSeat(seal.holds.0.map(|frame| frame - 2)), ..seal };
    match answer {
        Answer::Seal(seal) => Answer::Seal(lower(seal)),
        Answer::LateSeal(seal) => Answer::LateSeal(lower(seal)),
        Answer::Refusal => Answer::Seal(Seal { lost: turn.victims, holds: turn.forger.held }),
    }
}

impl Cheat for DoubleVote {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        for &Signed { seat, body: Vote { height, round, ref ballot }, .. } in
            parts.iter().filter_map(vote_in)
        {
            if let Some(ruling) = ballot.value().filter(|_| !turn.gang.contains(seat))
                && self.flattered[seat] < Some((height, round))
            {
                self.flattered[seat] = Some((height, round));
                turn.send(seat, turn.forger.votes_for(height, round, ruling).map(gossip).into());
            }
        }
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        let forger = turn.forger;
        let interval = i32::from(Config::default().checkpoint_interval);
        let other = match *genuine {
            Message::Vote(Signed { ref body, .. }) => {
                let ballot = match &body.ballot {
                    Ballot::Prevote(ruling) => Some(Ballot::Prevote(rival(ruling))),
                    Ballot::Precommit(ruling) => Some(Ballot::Precommit(rival(ruling))),
                    Ballot::GiveUp => None,
                };
                ballot.map(|ballot| Message::Vote(forger.sign(Vote { ballot, ..*body })))
            }
            Message::Stance(Signed { body, .. }) if self.dares_two_seals(body.height) => {
                let answer = rival_answer(body.answer, turn);
                Some(Message::Stance(forger.sign(Stance { answer, ..body })))
            }
            // Two checkpoints in a row would have it removed.
            Message::Checkpoint(Signed { body, .. })
                if body.checkpoint.frame.0 % (2 * interval) != 0 =>
            {
                Some(wrong_vote(body, forger))
            }
            _ => return,
        };
        turn.attempt();
        show(versions, turn.victims, other);
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(super::ON_DATAGRAM)
    }
}
