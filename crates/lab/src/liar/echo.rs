//! `echo`: keeping what the victims sign, and saying it again once they have a new life.

use std::time::Duration;

use skidline_sync::wire::{Message, Part, Signed};
use skidline_sync::{Life, PerSeat, Seat};

use super::forger::author;
use super::{Cheat, Timer, Turn, claims};

/// A little longer than peers make a seat wait before it replaces a message.
const REPEAT: Duration = Duration::from_millis(85);
/// Parts other than join requests that go out with each.
const AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Echo {
    hoards: PerSeat<Hoard>,
    repeat: Timer,
}

#[derive(Default)]
struct Hoard {
    /// The life that began the race. Its join requests are never passed on while it lasts.
    life: Option<Life>,
    outlived: bool,
    requests: Vec<Part>,
    rest: Vec<Part>,
    echoes: usize,
}

impl Hoard {
    /// Says whether the session may hear `part` too.
    fn keep(&mut self, part: &Part) -> bool {
        let life = match part {
            Part::Gossip(message) => match **message {
                Message::JoinRequest(Signed { body, .. }) => Some(body.life),
                _ => None,
            },
            _ => None,
        };
        self.outlived |= life.is_some() && life != self.life;
        let pile = if life.is_some() { &mut self.requests } else { &mut self.rest };
        if !self.outlived && !pile.contains(part) {
            pile.push(part.clone());
        }
        self.outlived || life.is_none()
    }

    /// The join requests go in order, so that each is news. The rest go newest first.
    fn next(&mut self) -> Vec<Part> {
        let request = self.requests.iter().cycle().nth(self.echoes);
        let rest = self.rest.iter().rev().cycle().skip(self.echoes * AT_ONCE).take(AT_ONCE);
        self.echoes += 1;
        request.into_iter().chain(rest).cloned().collect()
    }
}

impl Cheat for Echo {
    fn hear(&mut self, turn: &mut Turn, _: Seat, parts: &mut Vec<Part>) {
        for seat in turn.victims {
            self.hoards[seat].life = turn.forger.log.lineup().terms(seat).first().map(|it| it.life);
        }
        let heard = parts.len();
        parts.retain(|part| {
            let signer = match part {
                Part::Gossip(message) => author(message),
                _ => claims::stream_of(part),
            };
            let victim = signer.filter(|&seat| turn.victims.contains(seat));
            victim.is_none_or(|seat| self.hoards[seat].keep(part))
        });
        *turn.attempts += (heard - parts.len()) as u64;
    }

    fn act(&mut self, turn: &mut Turn) {
        if self.repeat.fires(turn.now, REPEAT) {
            for hoard in self.hoards.0.iter_mut().filter(|hoard| hoard.outlived) {
                let parts = hoard.next();
                turn.outsiders().iter().for_each(|to| turn.send(to, parts.clone()));
            }
        }
    }
}
