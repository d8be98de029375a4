//! How a race is agreed, whoever carries the messages and whoever lies.
//!
//! 1. Each player draws a [`Ticket`], and shows its [`Pledge`]: a first life, and the hash of a secret.
//! 2. Anyone puts the pledges in a [`Call`], with the choices and the settings.
//! 3. Each player spends its ticket on that one call. Its [`Vouch`] has its signature on the call, and its secret.
//! 4. With every vouch the call is a [`Start`]. The seed is the hash of the call and of all the secrets.
//!
//! The call fixes the seed before any secret is shown. All that is left to one who has seen the seed and dislikes it is to
//! keep its own vouch back, which those who have vouched can see. The race's name has the call's hash, so nothing that
//! is signed in one race counts in a race with other choices.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skidline_sync::{
    Bytes, Config, Hash, Life, PROTOCOL_VERSION, PublicKey, Roster, Seat, SecretKey, Signature,
};

use crate::error::within;
use crate::{Error, MAX_BUILD, MAX_CHOICE, MAX_NAME, MAX_SETTINGS, Place, encode};

/// One player's first life and share of the seed, for one call. It can't be copied or stored, and vouching uses it up.
pub struct Ticket {
    life: Life,
    secret: Bytes<32>,
}

/// What a player shows of its [`Ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// Its first life.
    pub life: Life,
    commitment: Hash,
}

/// One seat of a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its player's key.
    pub key: PublicKey,
    /// Its player's place in the party, by the host's word, as the race was called.
    pub place: Place,
    /// What its player is called.
    pub name: String,
    /// What its player chose. A cheater can choose any bytes at all.
    pub choice: Vec<u8>,
    /// What its player showed of its ticket.
    pub pledge: Pledge,
}

/// A race as the host proposes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The party's name, with which the race's begins.
    pub party: String,
    /// Which of the party's races it is, from 1.
    pub number: u32,
    /// The build of the game.
    pub build: String,
    /// The host's settings. A cheater can set any bytes at all.
    pub settings: Vec<u8>,
    /// In seat order.
    pub seats: Vec<Entry>,
    terms: Terms,
}

/// What all seats must have alike in their [`Config`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    input_delay: u8,
    max_rollback: u8,
    checkpoint_interval: u16,
    rejoin_window: Duration,
}

/// A player's word that it races this call and no other with its ticket, and its share of the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    secret: Bytes<32>,
    signature: Signature,
}

/// A race that every one of its seats has vouched for. All who race it hold the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Call, Vec<Vouch>)", into = "(Call, Vec<Vouch>)")]
pub struct Start {
    call: Call,
    vouches: Vec<Vouch>,
}

impl Ticket {
    /// `random` must come from a secure source, and be used for nothing else.
    pub fn new(random: [u8; 32]) -> Ticket {
        let life = Bytes::of(&blake3::derive_key("skidline party life", &random));
        Ticket { life, secret: Bytes(blake3::derive_key("skidline party secret", &random)) }
    }

    /// What to tell whoever makes the call.
    pub fn pledge(&self) -> Pledge {
        Pledge { life: self.life, commitment: commitment(&self.secret) }
    }

    /// Spends it. First see that the call is [true to](Call::is_true_to) this player.
    pub fn vouch(self, call: &Call, key: &SecretKey) -> Vouch {
        Vouch { secret: self.secret, signature: key.sign(&vouched(call.hash())) }
    }
}

pub(crate) fn roster_of(race: String, keys: &[PublicKey], lives: &[Life]) -> Result<Roster, Error> {
    Ok(match (keys, lives) {
        (&[key], &[life]) => Roster::alone(race, key, life),
        _ => Roster::new(race, keys, lives),
    }?)
}

fn commitment(secret: &Bytes<32>) -> Hash {
    Bytes(blake3::derive_key("skidline party commitment", &secret.0))
}

fn vouched(call: Hash) -> Vec<u8> {
    [&b"skidline/vouch/1"[..], &call.0].concat()
}

impl Call {
    /// A call with no build and no settings yet. It takes from `config` what all seats must have alike.
    pub fn new(party: String, number: u32, seats: Vec<Entry>, config: &Config) -> Call {
        let &Config { input_delay, max_rollback, checkpoint_interval, rejoin_window, .. } = config;
        let terms = Terms { input_delay, max_rollback, checkpoint_interval, rejoin_window };
        Call { party, number, build: String::new(), settings: Vec::new(), seats, terms }
    }

    /// Of all of it, and of the protocol's version.
    pub fn hash(&self) -> Hash {
        Bytes(blake3::derive_key("skidline party call", &encode(&(PROTOCOL_VERSION, self))))
    }

    /// Whether it can be raced, and seats this player as it asked to be.
    pub fn is_true_to(&self, own: &Entry) -> bool {
        self.roster().is_ok() && self.seats.contains(own)
    }

    /// Whether `vouch` is that of the player with `key`, for this call.
    pub fn is_vouched_by(&self, key: &PublicKey, vouch: &Vouch) -> bool {
        self.roster().is_ok_and(|roster| {
            roster.seat_of(key).is_some_and(|seat| self.holds(&roster, seat, vouch))
        })
    }

    fn holds(&self, roster: &Roster, seat: Seat, vouch: &Vouch) -> bool {
        commitment(&vouch.secret) == self.seats[seat.index()].pledge.commitment
            && roster.signed(seat, &vouched(self.hash()), &vouch.signature)
    }

    fn config(&self, own: Config) -> Config {
        let Terms { input_delay, max_rollback, checkpoint_interval, rejoin_window } = self.terms;
        Config { input_delay, max_rollback, checkpoint_interval, rejoin_window, ..own }
    }

    fn roster(&self) -> Result<Roster, Error> {
        within("party's name", self.party.as_bytes(), MAX_NAME)?;
        within("build", self.build.as_bytes(), MAX_BUILD)?;
        within("settings", &self.settings, MAX_SETTINGS)?;
        for entry in &self.seats {
            within("name", entry.name.as_bytes(), MAX_NAME)?;
            within("choice", &entry.choice, MAX_CHOICE)?;
        }
        let problem = self.config(Config::default()).problem();
        if let Some(problem) = problem.or((self.number == 0).then_some("it has no number")) {
            return Err(Error::FalseCall(problem));
        }
        let (keys, lives): (Vec<_>, Vec<_>) =
            self.seats.iter().map(|it| (it.key, it.pledge.life)).unzip();
        let race = format!("{}-{}.{}", self.party, self.number, self.hash());
        let roster = roster_of(race, &keys, &lives)?;
        Ok(if self.build.is_empty() { roster } else { roster.with_build(&self.build) })
    }
}

impl Start {
    /// Checks the call, and each seat's vouch. They are in seat order.
    pub fn new(call: Call, vouches: Vec<Vouch>) -> Result<Start, Error> {
        let roster = call.roster()?;
        let holds = |(seat, vouch)| call.holds(&roster, seat, vouch);
        if vouches.len() != call.seats.len() || !roster.seats().iter().zip(&vouches).all(holds) {
            return Err(Error::FalseCall("not every seat has vouched for it"));
        }
        Ok(Start { call, vouches })
    }

    /// Who races, what they chose, and the host's settings.
    pub fn call(&self) -> &Call {
        &self.call
    }

    /// Random bytes that no seat knew before every other had vouched.
    pub fn seed(&self) -> [u8; 32] {
        let secrets = Vec::from_iter(self.vouches.iter().map(|it| it.secret));
        blake3::derive_key("skidline party seed", &encode(&(self.call.hash(), secrets)))
    }

    /// What the race's result is verified with.
    pub fn roster(&self) -> Roster {
        self.call.roster().expect("it was checked when it was made")
    }

    /// `own`, with the call's input delay, rollback, checkpoint interval and rejoin window.
    pub fn config(&self, own: Config) -> Config {
        self.call.config(own)
    }
}

impl TryFrom<(Call, Vec<Vouch>)> for Start {
    type Error = Error;
    fn try_from((call, vouches): (Call, Vec<Vouch>)) -> Result<Start, Error> {
        Start::new(call, vouches)
    }
}

impl From<Start> for (Call, Vec<Vouch>) {
    fn from(start: Start) -> Self {
        (start.call, start.vouches)
    }
}
