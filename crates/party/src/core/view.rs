//! What the game sees of its party.

use std::time::Duration;

use skidline_sync::PublicKey;

use super::post::SILENCE;
use super::{Core, Place};
use crate::status::{Stage, Step};
use crate::{Cup, Start};

/// With so many events unread, the others' messages wait.
const MOST_EVENTS: usize = 4096;
/// How long the host has to give a newcomer a place, before the party is taken to be full.
const SEATING: Duration = Duration::from_secs(5);

/// One who is in the party now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its number in the party.
    pub place: Place,
    /// Its key, which is proved.
    pub key: PublicKey,
    /// What it calls itself. That may be any text, and another's name.
    pub name: String,
    /// What it has chosen.
    pub choice: Vec<u8>,
    /// Whether it hosts.
    pub is_host: bool,
    /// What it is doing: [`Phase::Gathering`], or one of those after that.
    pub phase: Phase,
    /// The least of the latest round trips to it, once one is known.
    pub round_trip: Option<Duration>,
}

/// What a member is doing. In the first four it has no place yet, and keeps trying.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// It is looking for the party.
    #[default]
    Joining,
    /// Nobody has answered for 10 s.
    Unanswered,
    /// Those who answer have another build of the game, or of this library.
    OtherBuild,
    /// The host has no place for it.
    Full,
    /// It is in the party, and not ready.
    Gathering,
    /// It is ready for the next race.
    Ready,
    /// The host has called a race, and the seats are vouching for it.
    Starting,
    /// It is loading.
    Loading,
    /// It has loaded, and waits for the others.
    Loaded,
    /// It is in a race.
    Racing,
}

/// News of a party, in the order it happened.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// Somebody is in this place now. That is told of this member too.
    Joined(Place),
    /// The member in this place has left, restarted, or been silent for 10 s.
    Left(Place),
    /// The member in this place hosts from now on.
    Host(Place),
    /// A phase, a choice, the settings or the cup has changed.
    Changed,
    /// A member has sent these bytes.
    Message {
        /// Its place.
        from: Place,
        /// What it sent.
        bytes: Vec<u8>,
    },
    /// This player has a seat in this race. Load it, and then say [`loaded`](crate::Party::loaded).
    ///
    /// After a restart it may be a race that is under way.
    Load(Box<Start>),
    /// The wait for those who load is over. Call [`race`](crate::Party::race) at once.
    Go,
    /// The race that was called will not be run. Show it: to call races off is the only way to try for another seed,
    /// and whoever does that is named here each time.
    ///
    /// Before [`Load`](Event::Load) the player is still ready. After it, it is not.
    CalledOff {
        /// The seats that had not vouched, or had not loaded. Before `Load` another member who hosts is always among them,
        /// since it can make any seat seem late by keeping the call from it.
        waited_for: Vec<PublicKey>,
    },
}

/// What the game was last told.
#[derive(Default, PartialEq)]
pub struct Shown {
    members: Vec<Member>,
    phase: Phase,
    settings: Vec<u8>,
    cup: Option<Cup>,
}

impl Core {
    /// As [`Party::poll`](crate::Party::poll).
    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// As [`Party::place`](crate::Party::place).
    pub fn place(&self) -> Option<Place> {
        self.own.table.place_of(&self.me)
    }

    /// As [`Party::is_host`](crate::Party::is_host).
    pub fn is_host(&self) -> bool {
        self.own.host == Some(self.me)
    }

    /// As [`Party::settings`](crate::Party::settings).
    pub fn settings(&self) -> &[u8] {
        self.own.table.settings.as_deref().unwrap_or_default()
    }

    /// As [`Party::phase`](crate::Party::phase).
    pub fn phase(&self) -> Phase {
        let waited = self.now - self.began;
        let host =
            self.own.host.filter(|key| self.status(key).is_some_and(|it| it.host == Some(*key)));
        let is_other =
            |it: &super::Peer| it.status.version.is_some() && it.status.version != self.own.version;
        match (self.own.stage, self.others().next()) {
            _ if self.is_calling() => Phase::Starting,
            (stage @ Stage::In { .. }, _) => phase_of(stage),
            (stage, _) if self.place().is_some() => phase_of(stage),
            _ if host.is_some() && self.now - self.knocked > SEATING => Phase::Full,
            (_, None) if self.peers.values().any(is_other) => Phase::OtherBuild,
            (_, None) if waited > SILENCE => Phase::Unanswered,
            _ => Phase::Joining,
        }
    }

    /// As [`Party::members`](crate::Party::members).
    pub fn members(&self) -> Vec<Member> {
        let rows = self.own.table.rows.iter().filter(|_| self.place().is_some());
        let members = rows.filter_map(|&(place, crate::Contact { key, .. })| {
            let its = self.status(&key)?;
            Some(Member {
                place,
                key,
                name: its.profile.name.clone(),
                choice: its.profile.choice.clone(),
                is_host: self.own.host == Some(key),
                phase: if key == self.me { self.phase() } else { phase_of(its.stage) },
                round_trip: self.peers.get(&key).and_then(|it| it.link.round_trip()),
            })
        });
        members.collect()
    }

    pub(super) fn tell(&mut self, event: Event) {
        // Only a game that has stopped reading altogether loses any.
        if self.events.len() < 2 * MOST_EVENTS {
            self.events.push_back(event);
        }
    }

    /// Its stream has broken off, so whatever was on its way is lost.
    pub(super) fn show_departure(&mut self, key: &PublicKey) {
        if let Some(at) = self.shown.members.iter().position(|it| it.key == *key) {
            let place = self.shown.members.remove(at).place;
            self.tell(Event::Left(place));
        }
    }

    pub(super) fn show_changes(&mut self) {
        let members = self.members().into_iter().map(|it| Member { round_trip: None, ..it });
        let (settings, cup) = (self.settings().into(), Some(self.cup()));
        let shown = Shown { members: members.collect(), phase: self.phase(), settings, cup };
        if shown == self.shown {
            return;
        }
        let (was, is) = (&self.shown.members, &shown.members);
        let find = |among: &[Member], member: &Member| {
            among
                .iter()
                .find(|it| (it.key, it.place) == (member.key, member.place))
                .map(|it| it.is_host)
        };
        let left = was.iter().filter(|it| find(is, it).is_none()).map(|it| Event::Left(it.place));
        let joined =
            is.iter().filter(|it| find(was, it).is_none()).map(|it| Event::Joined(it.place));
        let host = is.iter().find(|it| it.is_host && find(was, it) != Some(true));
        let news = Vec::from_iter(left.chain(joined).chain(host.map(|it| Event::Host(it.place))));
        news.into_iter().for_each(|it| self.tell(it));
        if self.events.back() != Some(&Event::Changed) {
            self.tell(Event::Changed);
        }
        self.shown = shown;
    }

    pub(super) fn hand_over_messages(&mut self) {
        for &Member { key, place: from, .. } in &self.shown.members {
            let Some(peer) = self.peers.get_mut(&key) else { continue };
            let room = MOST_EVENTS.saturating_sub(self.events.len()).min(peer.inbox.len());
            self.events
                .extend(peer.inbox.drain(..room).map(|bytes| Event::Message { from, bytes }));
        }
    }
}

fn phase_of(stage: Stage) -> Phase {
    match stage {
        Stage::Idle | Stage::Left => Phase::Gathering,
        Stage::Ready(_) => Phase::Ready,
        Stage::Vouched(..) => Phase::Starting,
        Stage::In { step: Step::Loading, .. } => Phase::Loading,
        Stage::In { step: Step::Loaded, .. } => Phase::Loaded,
        Stage::In { .. } => Phase::Racing,
    }
}
