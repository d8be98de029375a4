//! `many_lives`, `whisper`, `yo_yo` and `take_turns`: a seat that sends no inputs that count, and
//! misuses its right to come back.

use std::time::Duration;

use skidline_sync::wire::{JoinRequest, Message};
use skidline_sync::{Bytes, Seat, Seats};

use super::{Cheat, Letter, Timer, Turn, Versions, claims, gossip, show};

/// Each join request is replaced as soon as it can be, and so before it is passed on.
const REPEAT: Duration = Duration::from_millis(15);
/// Seconds from one turn to the next. A liar is heard for the first half of the first.
const TURN: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trick {
    /// Each seat is shown lives of its own, ever new.
    ManyLives,
    /// Only the victims hear its join requests, for one term after another.
    Whisper,
    /// It delivers while it is suspended, so it is readmitted and lost again and again.
    YoYo,
    /// The gang are heard one at a time, each often enough to keep its window open.
    TakeTurns,
}

pub(super) struct Joiner {
    trick: Trick,
    requests: u32,
    repeat: Timer,
}

impl Joiner {
    pub fn new(trick: Trick) -> Joiner {
        Joiner { trick, requests: 0, repeat: Timer::default() }
    }

    fn audience(&self, turn: &Turn) -> Seats {
        match self.trick {
            Trick::Whisper => turn.victims,
            Trick::TakeTurns => {
                let on_for = turn.on_for.unwrap_or_default();
                let second = on_for.as_secs();
                let whose = turn.gang.iter().cycle().nth((second / TURN) as usize);
                let its_turn = whose == Some(turn.forger.me)
                    && second.is_multiple_of(TURN)
                    && on_for.subsec_millis() < 500;
                if its_turn { turn.outsiders() } else { Seats::NONE }
            }
            _ => turn.outsiders(),
        }
    }

    fn join_request_for(&self, to: Seat, turn: &Turn) -> Option<JoinRequest> {
        let (forger, genuine) = (turn.forger, turn.forger.request?);
        let life = match self.trick {
            Trick::ManyLives => Bytes::of(format!("{to} {}", self.requests).as_bytes()),
            _ => genuine.life,
        };
        Some(JoinRequest { life, term: forger.log.lineup().next_term(forger.me)?, ..genuine })
    }
}

impl Cheat for Joiner {
    fn forge(&mut self, _: &mut Turn, genuine: &Message, versions: &mut Versions) {
        if matches!(genuine, Message::JoinRequest(_)) && self.trick != Trick::YoYo {
            show(versions, Seats::ALL, None);
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let out = turn.forger.is_suspended() || !turn.forger.log.started();
        if out && self.trick != Trick::YoYo && self.repeat.fires(turn.now, REPEAT) {
            self.requests += 1;
            for to in self.audience(turn) {
                let request =
                    self.join_request_for(to, turn).map(|request| turn.forger.sign(request));
                turn.send(to, Vec::from_iter(request.map(Message::JoinRequest).map(gossip)));
            }
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        let delivers = self.trick == Trick::YoYo && turn.forger.is_suspended();
        if !delivers && claims::remove(letter, turn.forger.me) {
            turn.attempt();
        }
        // Any datagram keeps a window open.
        if self.trick == Trick::TakeTurns && !self.audience(turn).contains(letter.to) {
            letter.parts.clear();
        }
    }
}
