//! `echo`: keeping what the victims sign, and saying it again once they have a new life.

use std::time::Duration;

use skidline_sync::wire::{Height, Message, Part};
use skidline_sync::{PerSeat, Seat, Time, Wake};

use super::forger::author;
use super::{Cheat, Timer, Turn, claims};

/// A little longer than peers make a seat wait before it replaces a message.
const REPEAT: Duration = Duration::from_millis(85);
/// Parts other than join requests that go out with each.
const AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Echo {
    hoards: PerSeat<Hoard>,
}

#[derive(Default)]
struct Hoard {
    /// The length of its log, by its last report.
    height: Height,
    /// What its present life has signed, and what those before it did.
    fresh: Vec<Part>,
    requests: Vec<Part>,
    rest: Vec<Part>,
    echoes: usize,
    repeat: Timer,
}

fn is_request(part: &Part) -> bool {
    matches!(part, Part::Gossip(message) if matches!(**message, Message::JoinRequest(_)))
}

impl Hoard {
    /// A new life reports an empty log a round trip before it can ask to join. That is the time to
    /// ask in the name of the last one.
    fn handle_height(&mut self, height: Height) {
        if std::mem::replace(&mut self.height, height) > 0 && height == 0 {
            let (requests, rest): (Vec<_>, Vec<_>) = self.fresh.drain(..).partition(is_request);
            self.requests.extend(requests);
            self.rest.extend(rest);
            (self.echoes, self.repeat) = Default::default();
        }
    }

    /// The newest go first.
    fn next(&mut self) -> Vec<Part> {
        let request = self.requests.iter().rev().cycle().nth(self.echoes);
        let rest = self.rest.iter().rev().cycle().skip(self.echoes * AT_ONCE).take(AT_ONCE);
        self.echoes += 1;
        request.into_iter().chain(rest).cloned().collect()
    }
}

impl Cheat for Echo {
    /// Its session hears no victim ask to join, or it would pass that on.
    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        if let Some(report) = turn.forger.reports[from] {
            self.hoards[from].handle_height(report.height);
        }
        let heard = parts.len();
        parts.retain(|part| {
            let signer = match part {
                Part::Gossip(message) => author(message),
                _ => claims::stream_of(part),
            };
            let Some(victim) = signer.filter(|&seat| turn.victims.contains(seat)) else {
                return true;
            };
            if !self.hoards[victim].fresh.contains(part) {
                self.hoards[victim].fresh.push(part.clone());
            }
            !is_request(part)
        });
        *turn.attempts += (heard - parts.len()) as u64;
    }

    fn act(&mut self, turn: &mut Turn) {
        for hoard in self.hoards.0.iter_mut().filter(|hoard| !hoard.rest.is_empty()) {
            if hoard.repeat.fires(turn.now, REPEAT) {
                let parts = hoard.next();
                turn.outsiders().iter().for_each(|to| turn.send(to, parts.clone()));
            }
        }
    }

    fn wake(&self, _: Time) -> Option<Wake> {
        Some(super::ON_DATAGRAM)
    }
}
