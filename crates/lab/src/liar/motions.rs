//! `false_farewell`, `false_promise`, `churn` and `filibuster`: signed messages that ask for nothing
//! in earnest.

use std::time::Duration;

use skidline_sync::wire::{
    Ballot, Checkpoint, CheckpointVote, Farewell, Height, Message, Ruling, Vote,
};
use skidline_sync::{Frame, Hash, Outcome, Seats, Why};

use super::{Cheat, Letter, Timer, Turn, Versions, claims, gossip, show};
use crate::network::Lane;

/// A little longer than peers make a seat wait before it replaces a message.
const REPEAT: Duration = Duration::from_millis(100);

fn broadcast(turn: &mut Turn, message: &Message) {
    turn.outsiders().iter().for_each(|to| turn.send(to, vec![gossip(message.clone())]));
}

pub(super) struct FalseFarewell {
    lead: i32,
    farewell: Option<Message>,
    repeat: Timer,
}

impl FalseFarewell {
    pub fn new(lead: i32) -> FalseFarewell {
        FalseFarewell { lead, farewell: None, repeat: Timer::default() }
    }
}

impl Cheat for FalseFarewell {
    fn act(&mut self, turn: &mut Turn) {
        let forger = turn.forger;
        let farewell = Farewell { frame: forger.held[forger.me] + self.lead };
        if self.repeat.fires(turn.now, REPEAT) {
            let sign = || Message::Farewell(forger.sign(farewell));
            broadcast(turn, self.farewell.get_or_insert_with(sign));
        }
    }
}

/// A lag switch with an excuse: a seat that has promised a frame is not late for it.
#[derive(Default)]
pub(super) struct FalsePromise {
    promise: Option<(Height, Message)>,
    /// It keeps below the number of petitions in vain after which it would be ignored.
    made: u32,
    rest: Timer,
}

impl FalsePromise {
    const IN_A_ROW: u32 = 3;
    /// After this long its petitions are forgotten.
    const REST: Duration = Duration::from_secs(12);
    /// Lets the inputs that it held back get through.
    const BREATH: Duration = Duration::from_millis(500);
}

impl Cheat for FalsePromise {
    fn act(&mut self, turn: &mut Turn) {
        let (forger, height) = (turn.forger, turn.forger.log.height());
        if self.promise.take_if(|(made_at, _)| *made_at < height).is_some() {
            let spent = self.made.is_multiple_of(Self::IN_A_ROW);
            self.rest = Timer(turn.now + if spent { Self::REST } else { Self::BREATH });
        }
        let racing = forger.is_racing() && forger.log.lineup().active().contains(forger.me);
        if let Some(last) = forger.sent.last().filter(|_| racing && turn.now >= self.rest.0) {
            let (_, vote) = self.promise.get_or_insert_with(|| {
                self.made += 1;
                let ruling = Ruling::Remove { seat: forger.me, frame: last + 1, why: Why::Left };
                let [prevote, _] = forger.votes_for(height, 0, &ruling);
                (height, prevote)
            });
            broadcast(turn, vote);
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if self.promise.is_some() {
            claims::remove(letter, turn.forger.me);
        }
    }
}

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
        let ruling = Ruling::End(Outcome::Finished { frame: Frame(0), hash, ranking });
        let give_up = Message::Vote(forger.sign(Vote { height, round, ballot: Ballot::GiveUp }));
        let checkpoint = |place: u32| {
            let frame = Frame(120 * (4 * self.count + place / 2) as i32) + self.lead;
            let state = Hash::of(&place.to_le_bytes());
            let checkpoint = Checkpoint { frame, state, inputs: Default::default(), outline: None };
            Message::Checkpoint(forger.sign(CheckpointVote { checkpoint, height: Height::MAX }))
        };
        let votes = forger.votes_for(height, round, &ruling).into_iter().chain([give_up]);
        let places = if self.lead > 0 { 0..8 } else { 0..0 };
        let parts: Vec<_> = votes.chain(places.map(checkpoint)).map(gossip).collect();
        for to in turn.victims {
            turn.attempt();
            turn.outbox.push(Letter { lane: Lane::Bypass, ..Letter::new(to, parts.clone()) });
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Vote(_)) {
            show(versions, Seats::ALL, None);
        }
    }
}

/// Votes for nothing but a release, which anyone accepts of a leader. That ends the height, and
/// with it whatever the others would have come round to in a later round.
#[derive(Default)]
pub(super) struct Filibuster {
    repeat: Timer,
}

impl Cheat for Filibuster {
    fn act(&mut self, turn: &mut Turn) {
        let forger = turn.forger;
        let (height, round) = (forger.log.height(), forger.round());
        if forger.is_racing() && round > 0 && self.repeat.fires(turn.now, REPEAT / 2) {
            let votes = forger.votes_for(height, round, &Ruling::Release);
            votes.iter().for_each(|vote| broadcast(turn, vote));
        }
    }

    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::Vote(vote) if vote.body.ballot != Ballot::GiveUp) {
            show(versions, Seats::ALL, None);
        }
    }
}
