//! `many_lives`, `whisper`, `yo_yo`, `squat` and `take_turns`: a seat that sends no inputs, and
//! misuses its right to knock.

use std::time::Duration;

use skidline_sync::wire::{Knock, Message};
use skidline_sync::{Bytes, Frame, Seat, Seats};

use super::{Cheat, Letter, Timer, Turn, Versions, claims, gossip, show};

/// Each knock is replaced as soon as it can be, and so before it is passed on.
const REPEAT: Duration = Duration::from_millis(15);

/// A squatter knocks about as often as an honest seat, and makes an offer with one knock in this many.
const SQUAT_REPEAT: Duration = Duration::from_millis(400);
const SQUAT_OFFERS: u32 = 5;
/// Seconds from one turn to the next. A liar knocks for the first half of the first.
const TURN: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trick {
    /// Each seat is shown lives of its own, ever new.
    ManyLives,
    /// Only the victims hear it.
    Whisper,
    /// Its session's knocks go out as they are, so it is readmitted and lost again and again.
    YoYo,
    /// It keeps its window open with offers that lapse before a second voter hears of them.
    Squat,
    /// The gang knock one at a time, each often enough to keep its window open.
    TakeTurns,
}

pub(super) struct Knocker {
    trick: Trick,
    /// How far ahead of the race it offers to return. At zero it makes no offer.
    lead: i32,
    genuine: Option<Knock>,
    attempt: u32,
    repeat: Timer,
}

impl Knocker {
    pub fn new(trick: Trick, lead: i32) -> Knocker {
        Knocker { trick, lead, genuine: None, attempt: 1 << 16, repeat: Timer::default() }
    }

    fn offers(&self) -> bool {
        self.lead > 0 && (self.trick != Trick::Squat || self.attempt.is_multiple_of(SQUAT_OFFERS))
    }

    fn audience(&self, turn: &Turn) -> Seats {
        match self.trick {
            Trick::Whisper => turn.victims,
            Trick::Squat if self.offers() => {
                let place = (self.attempt / SQUAT_OFFERS) as usize % turn.victims.len().max(1);
                turn.victims.iter().skip(place).take(1).collect()
            }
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

    fn knock_for(&self, to: Seat, genuine: Knock, turn: &Turn) -> Knock {
        let forger = turn.forger;
        let now = turn.outsiders().iter().map(|seat| forger.held[seat]).max().unwrap_or(Frame(0));
        let life = match self.trick {
            Trick::ManyLives => Bytes::of(format!("{to} {}", self.attempt).as_bytes()),
            _ => genuine.life,
        };
        let term = forger.log.lineup().terms(forger.me).len() as u16;
        let from = self.offers().then_some(now + self.lead);
        Knock { life, attempt: self.attempt, term, from, ..genuine }
    }
}

impl Cheat for Knocker {
    /// Only a knock of its session's can tell it the race's setup.
    fn keeps_up_pretence(&self) -> bool {
        self.genuine.is_none()
    }

    fn forge(&mut self, turn: &mut Turn, genuine: &Message, versions: &mut Versions) {
        let Message::Knock(knock) = genuine else { return };
        self.genuine = Some(knock.body);
        if turn.on_for.is_some() && self.trick != Trick::YoYo {
            show(versions, Seats::ALL, None);
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let out = turn.forger.log.lineup().suspended().contains(turn.forger.me);
        let Some(genuine) = self.genuine.filter(|_| out && self.trick != Trick::YoYo) else {
            return;
        };
        let every = if self.trick == Trick::Squat { SQUAT_REPEAT } else { REPEAT };
        if self.repeat.fires(turn.now, every) {
            self.attempt += 1;
            for to in self.audience(turn) {
                let knock = turn.forger.sign(self.knock_for(to, genuine, turn));
                turn.send(to, vec![gossip(Message::Knock(knock))]);
            }
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        if turn.on_for.is_some() && claims::remove(letter, turn.forger.me) {
            turn.attempt();
        }
    }
}
