//! What a member says of itself. Each part is sent whenever it changes, and all of them to whoever is new.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{Hash, MAX_SEATS, PublicKey};

use crate::cup::{self, Heat};
use crate::{
    Call, Contact, MAX_ADDRESS, MAX_BUILD, MAX_CHOICE, MAX_MESSAGE, MAX_NAME, MAX_SETTINGS, Place,
    Pledge, Vouch,
};

/// A [`Start`](crate::Start) is checked only by one who needs it.
type UncheckedStart = (Call, Vec<Vouch>);

#[derive(Clone, Default, PartialEq)]
pub struct Status {
    /// The protocol's version, and the game's build.
    pub version: Option<(u32, String)>,
    pub profile: Profile,
    /// Whom it takes for the host.
    pub host: Option<PublicKey>,
    /// Its copy of the host's.
    pub table: Table,
    /// Its round trips, while it is ready.
    pub trips: Vec<(PublicKey, Duration)>,
    /// The race that it counts under each number, by the hash of its call. It has the [`Heat`] of each.
    pub counted: BTreeMap<u32, Hash>,
    /// The heats that it lacks, and whom it asks for each.
    pub lacked: BTreeMap<Hash, PublicKey>,
    /// A host's, until that is a start or is called off.
    pub call: Option<Call>,
    /// The start of the race that it is in.
    pub start: Option<UncheckedStart>,
    pub stage: Stage,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub address: Vec<u8>,
    pub choice: Vec<u8>,
}

/// What the host decides.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// The longest-standing first. Those who have gone without a word stay for a while, and are called.
    pub rows: Vec<(Place, Contact)>,
    pub settings: Option<Vec<u8>>,
    /// The number of the last race to begin.
    pub races: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Idle,
    Ready(Pledge),
    Vouched(Hash, Vouch),
    /// `is_first` is whether it has the life that the roster names.
    In {
        call: Hash,
        step: Step,
        is_first: bool,
    },
    Left,
}

#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Step {
    Loading,
    Loaded,
    Racing,
    Finished,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// First, so that any later version can read it.
    Version(u32, String),
    Game(Vec<u8>),
    Profile(Profile),
    Lead(Option<PublicKey>, Table),
    Trips(Vec<(PublicKey, Duration)>),
    Counted(BTreeMap<u32, Hash>),
    /// With the call and the start, if either has changed. They are in one message, so that no call is seen to end before its start is seen.
    Progress(Stage, Option<Box<(Option<Call>, Option<UncheckedStart>)>>),
    Lacked(BTreeMap<Hash, PublicKey>),
    Heat(Box<Heat>),
}

impl Status {
    /// What brings one who holds `told` up to date.
    pub fn news_since(&self, told: &Status) -> Vec<Message> {
        let Status { version, profile, host, table, trips, counted, lacked, call, start, stage } =
            self;
        let papers = ((call, start) != (&told.call, &told.start))
            .then(|| Box::new((call.clone(), start.clone())));
        let version = version.clone().filter(|_| *version != told.version);
        let news = [
            version.map(|(protocol, build)| Message::Version(protocol, build)),
            (*profile != told.profile).then(|| Message::Profile(profile.clone())),
            (*counted != told.counted).then(|| Message::Counted(counted.clone())),
            (*lacked != told.lacked).then(|| Message::Lacked(lacked.clone())),
            ((host, table) != (&told.host, &told.table))
                .then(|| Message::Lead(*host, table.clone())),
            (*trips != told.trips).then(|| Message::Trips(trips.clone())),
            (*stage != told.stage || papers.is_some()).then_some(Message::Progress(*stage, papers)),
        ];
        news.into_iter().flatten().collect()
    }

    /// Takes a message that is within its limits. One that is no part of a status is handed back.
    pub fn apply(&mut self, message: Message) -> Option<Message> {
        match message {
            _ if !message.is_sound() => {}
            Message::Game(_) | Message::Heat(_) => return Some(message),
            Message::Version(protocol, build) => self.version = Some((protocol, build)),
            Message::Profile(profile) => self.profile = profile,
            Message::Lead(host, table) => (self.host, self.table) = (host, table),
            Message::Trips(trips) => self.trips = trips,
            Message::Counted(counted) => self.counted = counted,
            Message::Lacked(lacked) => self.lacked = lacked,
            Message::Progress(stage, papers) => {
                self.stage = stage;
                papers.into_iter().for_each(|it| (self.call, self.start) = *it);
            }
        }
        None
    }
}

impl Message {
    fn is_sound(&self) -> bool {
        match self {
            Message::Version(_, build) => build.len() <= MAX_BUILD,
            Message::Game(bytes) => bytes.len() <= MAX_MESSAGE,
            Message::Profile(Profile { name, address, choice }) => {
                name.len() <= MAX_NAME && address.len() <= MAX_ADDRESS && choice.len() <= MAX_CHOICE
            }
            Message::Lead(_, table) => table.is_sound(),
            Message::Trips(trips) => trips.len() <= MAX_SEATS,
            Message::Counted(counted) => counted.len() <= cup::LONGEST.into(),
            Message::Lacked(lacked) => lacked.len() <= MAX_SEATS * usize::from(cup::LONGEST),
            Message::Progress(..) | Message::Heat(_) => true,
        }
    }
}

impl Table {
    pub fn place_of(&self, key: &PublicKey) -> Option<Place> {
        self.rows.iter().find(|(_, it)| it.key == *key).map(|row| row.0)
    }

    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.rows.iter().map(|(_, contact)| contact.key)
    }

    fn is_sound(&self) -> bool {
        let is_sound = |(at, (place, contact)): (usize, &(Place, Contact))| {
            usize::from(*place) < MAX_SEATS
                && contact.address.len() <= MAX_ADDRESS
                && self.rows[..at].iter().all(|it| it.0 != *place && it.1.key != contact.key)
        };
        self.rows.iter().enumerate().all(is_sound)
            && self.settings.as_ref().is_none_or(|it| it.len() <= MAX_SETTINGS)
    }
}
