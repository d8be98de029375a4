//! `churn`: signed messages that ask for nothing in earnest.

use std::time::Duration;

use skidline_sync::wire::{Ballot, CheckpointVote, Height, Message, Ruling, Snapshot, Vote};
use skidline_sync::{Frame, Hash, Outcome, Seats};

use super::{Cheat, Timer, Turn, Versions, gossip, show};

/// Fills every place that it has on the others' boards, again and again, for them to pass on.
pub(super) struct Churn {
    /// How far ahead its checkpoint votes are. At zero it leaves those alone.
    lead: i32,
    count: u32,
    repeat: Timer,
}

impl Churn {
    /// Leaves each message time to be passed on.
    const EVERY: Duration = Duration::from_millis(150);
    const PADDING: usize = 1000;

    pub fn new(lead: i32) -> Churn {
        Churn { lead, count: 0, repeat: Timer::default() }
    }
}

impl Cheat for Churn {
    fn act(&mut self, turn: &mut Turn) {
        let forger = turn.forger;
        if !forger.is_racing() || !self.repeat.fires(turn.now, Self::EVERY) {
            return;
        }
        self.count += 1;
        let (height, round, hash) = (forger.log.height(), self.count, Hash::default());
        let ranking = vec![forger.me; Self::PADDING];
        let ruling =
            Ruling::End(Outcome::Finished { frame: Frame(0), hash, ranking }, Default::default());
        let give_up = Message::Vote(forger.sign(Vote { height, round, ballot: Ballot::GiveUp }));
        let checkpoint = |place: u32| {
            let frame = Frame(120 * (4 * self.count + place / 2) as i32) + self.lead;
            let checkpoint = Snapshot::of_bytes(frame, place.to_le_bytes().into(), &[]).checkpoint;
            Message::Checkpoint(forger.sign(CheckpointVote { checkpoint, height: Height::MAX }))
        };
        let votes = forger.votes_for(height, round, &ruling).into_iter().chain([give_up]);
        let places = if self.lead > 0 { 0..8 } else { 0..0 };
        let parts: Vec<_> = votes.chain(places.map(checkpoint)).map(gossip).collect();
        turn.victims.iter().for_each(|to| turn.send_past_uplink(to, parts.clone()));
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Vote(_)) {
            show(versions, Seats::ALL, None);
        }
    }
}
