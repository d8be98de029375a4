//! The feeder: a few places for spectators, and a share of what may be sent for each.
//!
//! It sends only within the allowance that it is given, whatever anyone asks. So all that spectators
//! can take from it is one another's share.

mod viewer;

use std::collections::VecDeque;
use std::time::Duration;

use skidline_protocol::wire::encode;
use skidline_sync::{Hash, Time};

use crate::tape::Tape;
use crate::wire::{Answer, Ask, Datagram, LONGEST_LIST, Pass, Visit, prefix};
use crate::{Address, Carrier};
use viewer::Viewer;

/// The most answers that wait for strangers. They ask again.
const MOST_REPLIES: usize = 16;
/// How long a feed stays after the result: at least, for spectators between two feeds, and while strangers ask.
const STAY: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];

#[derive(Debug)]
pub struct Feeder {
    pub tape: Tape,
    race: Hash,
    secret: [u8; 32],
    places: usize,
    viewers: Vec<Viewer>,
    replies: VecDeque<(Address, Datagram)>,
    /// Who sends next: a viewer, or one beyond them the replies.
    turn: usize,
    /// When the tape had the result, and when a stranger last asked.
    ended: Option<Time>,
    asked: Time,
}

impl Feeder {
    pub fn new(race: Hash, places: usize, hold_back: Duration, secret: [u8; 32]) -> Feeder {
        let (viewers, replies, turn, ended, asked) = Default::default();
        let tape = Tape::new(hold_back);
        Feeder { tape, race, secret, places, viewers, replies, turn, ended, asked }
    }

    pub fn has_places(&self) -> bool {
        self.places > 0
    }

    pub fn viewers(&self) -> usize {
        self.viewers.len()
    }

    /// Whether a spectator may still want something of it. With no result it has nothing to stay for.
    ///
    /// `backlog` is how much of the race can have come out at once with the result, which those with a place have as long again to take.
    pub fn is_needed(&self, backlog: Duration, now: Time) -> bool {
        let stay = match self.viewers.iter().all(Viewer::has_all) {
            true => STAY[usize::from(now - self.asked < STAY[0])],
            false => STAY[1] + backlog,
        };
        self.has_places() && self.tape.has_result() && self.ended.is_none_or(|it| now - it < stay)
    }

    pub fn put_off_stay(&mut self, now: Time) {
        self.ended = self.ended.map(|_| now);
    }

    pub fn handle_ask(&mut self, (from, visit): (Address, Visit), ask: Ask, now: Time) {
        if let Some(viewer) = self.viewers.iter_mut().find(|it| it.is(from, visit)) {
            return viewer.handle_ask(ask, now);
        }
        let pass = self.pass(from);
        if ask.race != prefix(&self.race.0) {
            return;
        } else if ask.pass != pass {
            return self.reply(from, Datagram::Answer(visit, Answer::Pass(pass)));
        } else if ask.have > 0 {
            return self.reply(from, Datagram::Bye(visit));
        }
        self.asked = now;
        self.viewers.retain(|viewer| viewer.address != from);
        self.viewers.push(Viewer::new(from, visit, &ask, now));
        if self.viewers.len() > self.places {
            // One who feeds nobody makes way for one who does, or a few such could shut out the rest.
            let leaf = self.viewers.iter().rposition(|viewer| !viewer.feeds);
            let out = self.viewers.remove(leaf.unwrap_or(self.places));
            // With many places, each stranger hears of other ones.
            let feeding = self.viewers.iter().filter(|it| it.feeds).map(|it| it.address);
            let count = feeding.clone().count();
            let others = feeding.cycle().skip(visit.0[0].into()).take(count.min(LONGEST_LIST));
            self.reply(out.address, Datagram::Answer(out.visit, Answer::Full(others.collect())));
        }
    }

    pub fn handle_bye(&mut self, from: Address, visit: Visit) {
        self.viewers.retain(|viewer| !viewer.is(from, visit));
    }

    /// Sends at most `allowance` bytes, headers included, and says how many.
    pub fn transmit(&mut self, allowance: usize, carrier: &mut impl Carrier, now: Time) -> usize {
        self.ended = self.tape.has_result().then(|| self.ended.unwrap_or(now));
        let is_over = |viewer: &mut Viewer| viewer.is_over(&self.tape, now);
        for viewer in Vec::from_iter(self.viewers.extract_if(.., is_over)) {
            self.reply(viewer.address, Datagram::Bye(viewer.visit));
        }
        let (mut left, mut idle) = (allowance, 0);
        let (turns, mut turn) = (self.viewers.len() + 1, self.turn);
        while idle < turns {
            turn = (turn + 1) % turns;
            let fits = |to: Address, it: &Datagram| it.to_bytes().len() + to.overhead() <= left;
            let next = match self.viewers.get_mut(turn) {
                Some(viewer) => viewer.poll(&self.tape, left, now).map(|it| (viewer.address, it)),
                None => self.replies.pop_front_if(|(to, datagram)| fits(*to, datagram)),
            };
            idle += 1;
            if let Some((to, datagram)) = next {
                let bytes = datagram.to_bytes();
                carrier.send(to, &bytes);
                (left, idle, self.turn) = (left - bytes.len() - to.overhead(), 0, turn);
            }
        }
        allowance - left
    }

    fn reply(&mut self, to: Address, datagram: Datagram) {
        self.replies.retain(|(other, _)| *other != to);
        if self.replies.len() == MOST_REPLIES {
            self.replies.pop_front();
        }
        self.replies.push_back((to, datagram));
    }

    fn pass(&self, address: Address) -> Pass {
        prefix(blake3::keyed_hash(&self.secret, &encode(&address)).as_bytes())
    }
}
