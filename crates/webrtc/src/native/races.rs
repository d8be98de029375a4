//! The races that an endpoint is in. The last may still linger when the next begins, so each has its own wires and inbox.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use skidline_sync::{PublicKey, Time};
use str0m::{Candidate, CandidateKind};

use super::bare::Inbox;
use super::check::digest;
use super::copies::Copies;
use super::paths::Ends;
use super::wire::{Home, Wire};
use crate::whereabouts::Address;
use crate::{Whereabouts, random};

/// How often a rival who is sought gets a letter.
const WRITE: Duration = Duration::from_millis(500);

pub type RaceId = u64;

pub struct Races {
    pub home: Home,
    /// The newest last.
    all: BTreeMap<RaceId, Race>,
    next_id: RaceId,
    write_at: Time,
}

#[derive(Default)]
pub struct Race {
    pub wires: BTreeMap<PublicKey, Wire>,
    /// The other seats, which the switchboard links.
    pub dialled: Vec<PublicKey>,
    /// Where those are met, and any rival whom no check reaches.
    pub venue: Option<Venue>,
    pub inbox: Inbox,
    copies: Copies,
    holders: usize,
}

/// A room at an introducer.
#[derive(Clone, PartialEq, Eq)]
pub struct Venue {
    pub url: String,
    pub room: String,
}

impl Races {
    pub fn new() -> Races {
        let (whereabouts, sources) = (Whereabouts::default(), Vec::new());
        let home = Home { run: random(), digest: digest(&whereabouts), whereabouts, sources };
        Races { home, all: BTreeMap::new(), next_id: 0, write_at: Time(0) }
    }

    /// It lasts until each who [holds](Races::hold) it has let go, and so has the caller.
    pub fn add(&mut self) -> (RaceId, &mut Race) {
        self.next_id += 1;
        (
            self.next_id,
            self.all.entry(self.next_id).or_insert(Race { holders: 1, ..Race::default() }),
        )
    }

    /// The race that meets in `room`, or else a new one with no wires.
    pub fn hold(&mut self, room: &str) -> (RaceId, &mut Race) {
        let is_it = |it: &Race| it.venue.as_ref().is_some_and(|it| it.room == room);
        let Some((&id, _)) = self.all.iter().rfind(|it| is_it(it.1)) else { return self.add() };
        let race = self.get(id);
        race.holders += 1;
        (id, race)
    }

    pub fn let_go(&mut self, id: RaceId) {
        self.get(id).holders -= 1;
        self.all.retain(|_, it| it.holders > 0);
    }

    pub fn get(&mut self, id: RaceId) -> &mut Race {
        self.all.get_mut(&id).expect("a race is kept while it is held")
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The newest race's first.
    pub fn wires(&self) -> impl Iterator<Item = (&PublicKey, &Wire)> {
        self.all.values().rev().flat_map(|it| &it.wires)
    }

    pub fn wire(&self, key: &PublicKey) -> Option<&Wire> {
        self.all.values().rev().find_map(|it| it.wires.get(key))
    }

    /// A data channel does not say which race its datagram is of.
    pub fn newest_to_dial(&self, key: &PublicKey) -> Option<RaceId> {
        self.all.iter().rfind(|it| it.1.dialled.contains(key)).map(|it| *it.0)
    }

    pub fn has_bare(&self, id: RaceId) -> bool {
        self.all.get(&id).is_some_and(|it| !it.inbox.is_empty())
    }

    pub fn has_any_bare(&self) -> bool {
        self.all.values().any(|it| !it.inbox.is_empty())
    }

    /// That of the newest race which needs an introducer just now.
    pub fn venue(&self, now: Time) -> Option<&Venue> {
        let needs =
            |it: &&Race| !it.dialled.is_empty() || it.wires.values().any(|it| it.is_sought(now));
        self.all.values().rev().filter(needs).find_map(|it| it.venue.as_ref())
    }

    /// Says whether that race has a wire to send it on.
    pub fn send(&mut self, now: Time, id: RaceId, to: &PublicKey, datagram: &[u8]) -> bool {
        let Some(Race { wires, copies, .. }) = self.all.get_mut(&id) else { return false };
        copies.earn(datagram, wires.len());
        wires.get_mut(to).map(|it| it.send(now, &self.home, datagram, copies)).is_some()
    }

    /// Each race's session tells its own by their tags.
    pub fn handle_bare(&mut self, at: Time, source: SocketAddr, marked: &[u8]) {
        self.all.values_mut().for_each(|it| it.inbox.push(source, at, marked.into()));
    }

    pub fn handle_check(&mut self, (now, at): (Time, Time), ends: Ends, datagram: &[u8]) {
        for wire in self.all.values_mut().rev().flat_map(|it| it.wires.values_mut()) {
            if wire.handle_check(at, &self.home, ends, datagram) {
                return wire.tick(now, &self.home);
            }
        }
    }

    pub fn handle_letter(&mut self, now: Time, room: &str, from: &PublicKey, its: Whereabouts) {
        let wire = self.in_room(room).and_then(|it| it.wires.get_mut(from));
        wire.into_iter().for_each(|it| it.handle_letter(now, its.clone()));
    }

    /// The rivals in `room` to send this end's whereabouts to now.
    pub fn poll_sought(&mut self, now: Time, room: &str) -> Vec<PublicKey> {
        if now < self.write_at {
            return Vec::new();
        }
        self.write_at = now + WRITE;
        let wires = self.in_room(room).into_iter().flat_map(|it| &it.wires);
        wires.filter(|it| it.1.is_sought(now)).map(|it| *it.0).collect()
    }

    pub fn handle_candidates(&mut self, usual: &[Candidate], reserves: &[Candidate]) {
        let address = |it: &Candidate| Address {
            at: it.addr(),
            is_relayed: it.kind() == CandidateKind::Relayed,
            is_reserve: reserves.contains(it),
        };
        let candidates = || usual.iter().chain(reserves);
        let whereabouts = Whereabouts::of(candidates().map(address));
        if whereabouts != self.home.whereabouts {
            let sources = candidates().filter(|it| it.kind() != CandidateKind::ServerReflexive);
            let (sources, digest) = (sources.map(address).collect(), digest(&whereabouts));
            self.home = Home { whereabouts, digest, sources, ..self.home };
        }
    }

    pub fn tick(&mut self, now: Time) {
        let wires = self.all.values_mut().flat_map(|it| it.wires.values_mut());
        wires.for_each(|it| it.tick(now, &self.home));
    }

    pub fn poll_transmits(&mut self) -> impl Iterator<Item = (Ends, Vec<u8>)> {
        self.all
            .values_mut()
            .flat_map(|it| it.wires.values_mut())
            .flat_map(|it| it.outbox.drain(..))
    }

    fn in_room(&mut self, room: &str) -> Option<&mut Race> {
        self.all.values_mut().rfind(|it| it.venue.as_ref().is_some_and(|it| it.room == room))
    }
}
