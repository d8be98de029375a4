//! A party with no I/O: time, datagrams and randomness are handed in.
//!
//! Each member has a link to every other, and says its [`Status`] on it. All else is a function of those statuses.

mod hosting;
mod post;
mod scoring;
mod starting;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use skidline_sync::{Bytes, Config, Hash, MAX_SEATS, PROTOCOL_VERSION, PublicKey, SecretKey, Time};

use crate::cup;
use crate::error::within;
use crate::link::Link;
use crate::spikes::Spikes;
use crate::status::{Message, Profile, Stage, Status};
use crate::{
    Contact, Error, Invitation, MAX_ADDRESS, MAX_BUILD, MAX_CHOICE, MAX_MESSAGE, MAX_NAME,
    MAX_SETTINGS, encode,
};
pub use view::{Event, Member, Phase};

/// The most pieces that may wait for one member before the game is told to hold back.
const LONGEST_BACKLOG: usize = 512;

/// A member's number, under [`MAX_SEATS`]. It keeps it for as long as it stays.
pub type Place = u8;

/// Whom a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum To {
    /// Every other member.
    All,
    /// The member in this place.
    One(Place),
}

/// How one member takes part.
#[derive(Clone, Debug)]
pub struct Options {
    /// What the others see this player as.
    pub name: String,
    /// The game's [build](skidline_sync::Game::build). Members of different builds keep apart.
    pub build: String,
    /// The settings of its races. What all seats must have alike is the host's.
    pub config: Config,
    /// Whether, as the host, it lowers the input delay as far as the round trips [allow](Config::input_delay_for).
    pub fits_input_delay: bool,
    /// The most members that it lets in as the host, from 1 to 12.
    pub capacity: u8,
    /// How many races make a cup, from 1 to 16. Give every member the same.
    pub cup_races: u8,
    /// How long it waits for a seat that is still loading. The race then begins without that.
    pub loading_wait: Duration,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            name: String::new(),
            build: String::new(),
            config: Config::default(),
            fits_input_delay: true,
            capacity: MAX_SEATS as u8,
            cup_races: 4,
            loading_wait: Duration::from_secs(120),
        }
    }
}

impl Options {
    fn check(&self) -> Result<(), Error> {
        within("name", self.name.as_bytes(), MAX_NAME)?;
        within("build", self.build.as_bytes(), MAX_BUILD)?;
        let problem = if !(1..=MAX_SEATS).contains(&self.capacity.into()) {
            Some("capacity is not between 1 and 12")
        } else if !(1..=cup::LONGEST).contains(&self.cup_races) {
            Some("cup_races is not between 1 and 16")
        } else {
            self.config.problem()
        };
        problem.map_or(Ok(()), |it| Err(Error::BadOptions(it)))
    }
}

/// One member's end of a party, for a caller that has its own network and clock. A game wants a [`Party`](crate::Party).
///
/// Give it each datagram by [`receive`](Core::receive). Some tens of times a second, [`tick`](Core::tick) it, send what
/// it gives, and keep a way open to its [`contacts`](Core::contacts). Its other methods are a `Party`'s.
pub struct Core {
    key: SecretKey,
    me: PublicKey,
    invitation: Invitation,
    options: Options,
    random: blake3::OutputReader,
    /// When it began to run, or ran again after a pause.
    began: Time,
    /// When it last had a place, or turned to another host.
    knocked: Time,
    now: Time,
    own: Status,
    /// It has founded the party, and so takes no member's word for what went before.
    is_founder: bool,
    peers: BTreeMap<PublicKey, Peer>,
    /// What it passes on for others.
    outbox: Vec<(PublicKey, Vec<u8>)>,
    starting: starting::Starting,
    scoring: scoring::Scoring,
    shown: view::Shown,
    events: VecDeque<Event>,
    spikes: Spikes,
}

struct Peer {
    link: Link,
    status: Status,
    told: Status,
    /// The game's messages, until there is room for their events.
    inbox: VecDeque<Vec<u8>>,
    /// The heats that it asks for, and has been sent.
    given: BTreeSet<Hash>,
    /// Where this machine hears it, if the network can tell.
    seen_at: Option<Vec<u8>>,
    /// When it was last there, or else first called.
    missed_since: Time,
}

impl Core {
    /// Founds the party of `invitation`, which must be new. `random` must come from a secure source.
    pub fn host(
        key: SecretKey,
        invitation: Invitation,
        options: Options,
        random: [u8; 32],
        now: Time,
    ) -> Result<Core, Error> {
        let mut core = Core::join(key, invitation, options, random, now)?;
        (core.own.host, core.is_founder) = (Some(core.me), true);
        core.settle();
        Ok(core)
    }

    /// Joins a party, or comes back to it, whether as its host or not.
    pub fn join(
        key: SecretKey,
        invitation: Invitation,
        options: Options,
        random: [u8; 32],
        now: Time,
    ) -> Result<Core, Error> {
        options.check()?;
        let (me, invitation) = (key.public(), invitation.checked()?);
        if !invitation.admits(&me) {
            return Err(Error::NotInvited);
        }
        let version = Some((PROTOCOL_VERSION, options.build.clone()));
        let profile = Profile { name: options.name.clone(), ..Profile::default() };
        Ok(Core {
            key,
            me,
            invitation,
            options,
            random: blake3::Hasher::new_keyed(&random).finalize_xof(),
            began: now,
            knocked: now,
            now,
            own: Status { version, profile, ..Status::default() },
            is_founder: false,
            peers: BTreeMap::new(),
            outbox: Vec::new(),
            starting: Default::default(),
            scoring: Default::default(),
            shown: Default::default(),
            events: VecDeque::new(),
            spikes: Spikes::default(),
        })
    }

    /// Does what is due, and gives `send` the datagrams to send.
    pub fn tick(&mut self, now: Time, send: impl FnMut(&PublicKey, &[u8])) {
        self.mind_the_clock(now);
        self.read_messages();
        self.settle();
        self.mind_the_links();
        self.transmit(send);
    }

    /// Says where the others can find this member.
    pub fn set_address(&mut self, address: Vec<u8>) -> Result<(), Error> {
        within("address", &address, MAX_ADDRESS)?;
        self.own.profile.address = address;
        Ok(())
    }

    /// As [`Party::invitation`](crate::Party::invitation).
    pub fn invitation(&self) -> Invitation {
        if self.invitation.is_closed || self.place().is_none() {
            return self.invitation.clone();
        }
        let own = self.own.table.rows.iter().map(|row| &row.1).find(|it| it.key == self.me);
        let fresh = || Contact { key: self.me, address: self.own.profile.address.clone() };
        let own = own.filter(|it| !it.address.is_empty()).cloned().unwrap_or_else(fresh);
        Invitation { contacts: vec![own], ..self.invitation.clone() }
    }

    /// As [`Party::way_back`](crate::Party::way_back).
    pub fn way_back(&self) -> Invitation {
        let contacts = self.own.table.rows.iter().map(|row| row.1.clone()).collect();
        let all = Invitation { contacts, ..self.invitation.clone() }.checked().ok();
        all.filter(|it| !it.is_closed).unwrap_or_else(|| self.invitation.clone())
    }

    /// As [`Party::send`](crate::Party::send).
    pub fn send(&mut self, to: To, bytes: &[u8]) -> Result<(), Error> {
        within("message", bytes, MAX_MESSAGE)?;
        let mut members = self.members();
        members.retain(|it| it.key != self.me && (to == To::All || to == To::One(it.place)));
        if let (To::One(place), []) = (to, &members[..]) {
            return Err(Error::NoSuchMember(place));
        }
        let is_behind = |it: &&Member| self.peers[&it.key].link.backlog() > LONGEST_BACKLOG;
        if let Some(member) = members.iter().find(is_behind) {
            return Err(Error::Backlog(member.place));
        }
        let message = encode(&Message::Game(bytes.into()));
        members.iter().for_each(|it| self.send_unchecked(&it.key, &message));
        Ok(())
    }

    /// As [`Party::choose`](crate::Party::choose).
    pub fn choose(&mut self, choice: &[u8]) -> Result<(), Error> {
        within("choice", choice, MAX_CHOICE)?;
        self.own.profile.choice = choice.into();
        Ok(())
    }

    /// As [`Party::set_settings`](crate::Party::set_settings).
    pub fn set_settings(&mut self, settings: &[u8]) -> Result<(), Error> {
        within("settings", settings, MAX_SETTINGS)?;
        self.is_host()
            .then(|| self.own.table.settings = Some(settings.into()))
            .ok_or(Error::NotHost)
    }

    /// Says goodbye. Go on ticking until it [has been heard](Core::is_flushed), or the others take it for a crash.
    pub fn leave(&mut self) {
        self.own.stage = Stage::Left;
    }

    /// Whether every member has all that this one has said.
    pub fn is_flushed(&self) -> bool {
        let mut peers = self.peers.values().filter(|it| self.is_present(it));
        peers.all(|it| it.link.backlog() == 0 && it.told == self.own)
    }

    fn settle(&mut self) {
        if self.own.stage != Stage::Left {
            // A leaver's last words come before the news that it has left.
            self.hand_over_messages();
            self.find_the_host();
            self.keep_the_table();
            self.advance();
            self.keep_the_cup();
            self.show_changes();
            self.hand_over_messages();
        }
    }

    fn is_present(&self, peer: &Peer) -> bool {
        peer.status.version == self.own.version && peer.status.stage != Stage::Left
    }

    /// What this member says, or another that is there.
    fn status(&self, key: &PublicKey) -> Option<&Status> {
        let other = self.peers.get(key).filter(|it| self.is_present(it)).map(|it| &it.status);
        other.or((*key == self.me).then_some(&self.own))
    }

    /// The others that are there, whether they have a place or not.
    fn others(&self) -> impl Iterator<Item = (PublicKey, &Status)> {
        let present = self.peers.iter().filter(|(_, it)| self.is_present(it));
        present.map(|(key, it)| (*key, &it.status))
    }

    fn draw<const N: usize>(&mut self) -> Bytes<N> {
        let mut bytes = [0; N];
        self.random.fill(&mut bytes);
        Bytes(bytes)
    }
}
