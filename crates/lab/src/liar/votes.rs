//! `bad_hash` and `no_votes`: playing on, without a true word on the state.

use skidline_sync::wire::{Checkpoint, CheckpointVote, Message, Part};
use skidline_sync::{Hash, Seats};

use super::forger::Forger;
use super::{Cheat, Letter, Turn, Versions, show};

/// A vote for a state that never was. The whole gang arrives at the same one.
pub(super) fn wrong_vote(genuine: CheckpointVote, forger: &Forger) -> Message {
    let state = Hash::of(&genuine.checkpoint.state.0);
    let checkpoint = Checkpoint { state, ..genuine.checkpoint };
    Message::Checkpoint(forger.sign(CheckpointVote { checkpoint, ..genuine }))
}

pub(super) struct BadHash;

impl Cheat for BadHash {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Checkpoint(vote) = genuine {
            turn.attempt();
            show(versions, Seats::ALL, Some(wrong_vote(vote.body, turn.forger)));
        }
    }
}

pub(super) struct NoVotes;

impl Cheat for NoVotes {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if !matches!(genuine, Message::Knock(_) | Message::Farewell(_)) {
            turn.attempt();
            show(versions, Seats::ALL, None);
        }
    }

    /// Its session counts its own votes, so they must not get out inside a certificate either.
    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let signers = |part: &Part| match part {
            Part::Ruled(entry) => entry.signers(),
            Part::Offer(Some(certificate)) => certificate.signers(),
            Part::Gossip(message) => match &**message {
                Message::Polka(polka) => polka.signers(),
                _ => Seats::NONE,
            },
            _ => Seats::NONE,
        };
        letter.parts.retain(|part| !signers(part).contains(turn.forger.me));
    }
}
