//! `bad_hash`, `no_votes` and `late_votes`: playing on, without a true and timely word on the state.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_sync::wire::{Cell, Checkpoint, CheckpointVote, Message, Part};
use skidline_sync::{Bytes, Frame, Hash, Seats, Time};

use super::forger::Forger;
use super::{Cheat, Letter, Turn, Versions, gossip, show};

/// They sign this many frames early. Where the clock jumps, the session would otherwise sign a true mark.
const LEAD: i32 = 4;

/// A vote for a state that never was. The whole gang arrives at the same one.
pub(super) fn wrong_vote(genuine: CheckpointVote, forger: &Forger) -> Message {
    let state = Hash::of(&genuine.checkpoint.state.0);
    let checkpoint = Checkpoint { state, ..genuine.checkpoint };
    Message::Checkpoint(forger.sign(CheckpointVote { checkpoint, ..genuine }))
}

/// A clock that jumps lets the session sign true marks, so those that are compared are signed well before.
fn lead(forger: &Forger) -> i32 {
    let mut others = forger.held.0;
    others.sort_unstable();
    let to_go = forger.interval - others[others.len() - 2].0.rem_euclid(forger.interval);
    if to_go <= 30 { to_go.max(LEAD) } else { LEAD }
}

pub(super) struct BadHash;

impl Cheat for BadHash {
    fn lead(&self, turn: &Turn) -> Option<i32> {
        Some(lead(turn.forger))
    }

    fn write(&mut self, turn: &mut Turn, _: Frame, cell: &mut Cell) {
        if turn.forger.last_checkpoint().is_some() {
            cell.mark.state = Bytes::of(&cell.mark.state.0);
        }
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if let Message::Checkpoint(vote) = genuine {
            turn.attempt();
            show(versions, Seats::ALL, Some(wrong_vote(vote.body, turn.forger)));
        }
    }
}

pub(super) struct NoVotes;

impl Cheat for NoVotes {
    fn lead(&self, turn: &Turn) -> Option<i32> {
        Some(lead(turn.forger))
    }

    /// Its marks stand for no checkpoint.
    fn write(&mut self, _: &mut Turn, _: Frame, cell: &mut Cell) {
        cell.mark.state = Bytes::default();
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if !matches!(genuine, Message::JoinRequest(_)) {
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
                Message::Naming(complaints) => complaints.signers(),
                _ => Seats::NONE,
            },
            _ => Seats::NONE,
        };
        letter.parts.retain(|part| !signers(part).contains(turn.forger.me));
    }
}

/// Holds each checkpoint vote back, so that voters find it missing just before it comes.
pub(super) struct LateVotes {
    delay: Duration,
    held: VecDeque<(Time, Message)>,
}

impl LateVotes {
    pub fn new(delay: Duration) -> LateVotes {
        LateVotes { delay, held: VecDeque::new() }
    }
}

impl Cheat for LateVotes {
    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Checkpoint(_)) {
            self.held.push_back((turn.now + self.delay, genuine.clone()));
            show(versions, Seats::ALL, None);
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        if let Some((_, vote)) = self.held.pop_front_if(|(due, _)| *due <= turn.now) {
            turn.victims.iter().for_each(|to| turn.send(to, vec![gossip(vote.clone())]));
        }
    }
}
