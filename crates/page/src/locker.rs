//! What a seat keeps, and what its last race is made from.

use serde::{Deserialize, Serialize};
use skidline_kart::Pick;
use skidline_league_client::{Call, Client, Relay, Signed, http_client};
use skidline_lobby::{Card, Link, Secret};
use skidline_sync::{
    Bytes, Life, MAX_GUESTS, MAX_SEATS, PROTOCOL_VERSION, PublicKey, Roster, SecretKey, Setup,
};
use skidline_webrtc::{IceServer, Meeting, random};
use wasm_bindgen::prelude::*;

/// All that must outlast a reload. The page stores it as JSON. It never holds a life.
#[derive(Serialize, Deserialize)]
pub struct Locker {
    #[serde(flatten)]
    pub organiser: Organiser,
    pub seed: Bytes<32>,
    pub name: String,
    /// For a host: how long its races last, and with how many people the first starts by itself.
    pub seconds: u32,
    pub expected: usize,
    /// And their input delay, if that is not fitted.
    pub fixed_delay: Option<u8>,
    /// And up to how many karts the game's own bots fill them.
    #[serde(default)]
    pub grid: u8,
    /// This player's kart, and how many more play at its keyboard.
    #[serde(default)]
    pub pick: Pick,
    /// The last race that got as far as the start.
    pub card: Option<Card>,
    pub is_over: bool,
    pub result: Option<String>,
    /// What goes beside each place of its ranking.
    #[serde(default)]
    pub notes: Vec<String>,
    /// How the race ended for this seat, in words, and whether the player left it.
    pub summary: Option<String>,
    #[serde(default)]
    pub has_left: bool,
    /// The signed record of a race that broke off with no result.
    pub abandonment: Option<String>,
    /// Of cheating that came to light after the finish.
    pub proof: Option<String>,
    /// The player has asked for another race since.
    pub wants_more: bool,
    /// There was none to be had.
    #[serde(default)]
    pub was_turned_back: bool,
    /// If spectators may watch through this seat, how many seconds behind.
    pub feed: Option<u32>,
    /// Whether its address is kept from its rivals. A link that is opened again without `hide` must not show it.
    #[serde(default)]
    pub hides: bool,
}

/// Who makes this player's races.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Organiser {
    Link(Link),
    League(League),
}

#[derive(Serialize, Deserialize)]
pub struct League {
    pub url: String,
    pub key: PublicKey,
    /// To the race of the card. Its signature was checked as it came.
    pub call: Option<Signed>,
}

/// What a player of this name is called in a race.
#[wasm_bindgen]
pub fn label(name: &str) -> String {
    skidline_lobby::label(name)
}

/// The locker of a player who follows `link`.
#[wasm_bindgen]
pub fn locker_to_join(link: &str, name: String) -> Result<String, JsError> {
    Ok(serde_json::to_string(&Locker::new(Organiser::Link(link.parse()?), random(), name))?)
}

/// The locker of a player who opens a race of their own.
#[wasm_bindgen]
pub fn locker_to_host(
    page: String,
    introducer: String,
    name: String,
    seconds: u32,
    expected: usize,
    delay: Option<u32>,
) -> Result<String, JsError> {
    let seed = random();
    let link = Link {
        page,
        introducer,
        secret: Secret::draw(),
        host: SecretKey::from_seed(seed.0).public(),
    };
    let (seconds, expected) = (seconds.clamp(1, 3600), expected.clamp(2, MAX_SEATS));
    let fixed_delay = delay.map(|it| it.clamp(2, 12) as u8);
    let locker = Locker::new(Organiser::Link(link), seed, name);
    Ok(serde_json::to_string(&Locker { seconds, expected, fixed_delay, ..locker })?)
}

/// The locker of the player whose key has this `seed`, in the league with that `key`.
#[wasm_bindgen]
pub fn locker_to_queue(
    url: String,
    key: &str,
    seed: &str,
    name: String,
) -> Result<String, JsError> {
    let league = Organiser::League(League { url, key: read_key(key)?, call: None });
    Ok(serde_json::to_string(&Locker::new(league, read_key(seed)?, name))?)
}

/// The same `locker`, of a player with this kart and so many guests. If it hosts, bots fill its races up to `grid` karts.
#[wasm_bindgen]
pub fn locker_with(locker: &str, kart: &str, guests: u32, grid: u32) -> Result<String, JsError> {
    let model = kart.parse().map_err(JsError::new)?;
    let pick = Pick { model, guests: guests.min(MAX_GUESTS.into()) as u8 };
    let grid = grid.min(MAX_SEATS as u32) as u8;
    Ok(serde_json::to_string(&Locker { grid, pick, ..serde_json::from_str(locker)? })?)
}

pub fn read_key(hex: &str) -> Result<Bytes<32>, JsError> {
    hex.parse().or(Err(JsError::new("that is not a whole key: copy all of the link")))
}

impl Locker {
    fn new(organiser: Organiser, seed: Bytes<32>, name: String) -> Locker {
        let (card, result) = (None, None);
        Locker {
            organiser,
            seed,
            name,
            seconds: 0,
            expected: 0,
            fixed_delay: None,
            grid: 0,
            pick: Pick::default(),
            card,
            is_over: false,
            result,
            notes: Vec::new(),
            summary: None,
            has_left: false,
            abandonment: None,
            proof: None,
            wants_more: false,
            was_turned_back: false,
            feed: None,
            hides: false,
        }
    }

    pub fn link(&self) -> Option<&Link> {
        let Organiser::Link(link) = &self.organiser else { return None };
        Some(link)
    }

    pub fn client(&self) -> Result<Option<Client>, JsError> {
        let Organiser::League(league) = &self.organiser else { return Ok(None) };
        Ok(Some(Client::new(http_client(None)?, &league.url, league.key)))
    }

    fn call(&self) -> Option<Call> {
        let Organiser::League(league) = &self.organiser else { return None };
        serde_json::from_str(&league.call.as_ref()?.text).ok()
    }

    /// In a league all of it is the league's choice, and none a rival's. So one who hides can trust it.
    pub fn meeting(&self) -> Meeting {
        let server = |Relay { url, username, password }| IceServer { url, username, password };
        let meeting = match (&self.organiser, self.call()) {
            (Organiser::Link(link), _) => link.meeting(),
            (Organiser::League(league), None) => Meeting::new(&league.url, ""),
            (Organiser::League(league), Some(call)) => Meeting {
                ice_servers: call.relays.into_iter().map(server).collect(),
                ..Meeting::new(call.introducer.as_ref().unwrap_or(&league.url), call.roster.race())
            },
        };
        Meeting { hide_address: self.hides, ..meeting }
    }

    /// The version that the last race was made for.
    pub fn protocol(&self) -> u32 {
        let called = self.call().and_then(|it| it.roster.protocol());
        called.or(self.card.as_ref().map(Card::protocol)).unwrap_or(PROTOCOL_VERSION)
    }

    pub fn roster(&self) -> Result<Roster, JsError> {
        match (self.call(), &self.card) {
            (Some(call), _) => Ok(call.roster),
            (None, Some(card)) => Ok(card.roster()?),
            (None, None) => Err(JsError::new("there has been no race")),
        }
    }

    pub fn setup(&self, life: Life) -> Result<Setup, JsError> {
        let called = self.call().map(|it| it.config());
        let config = called.or(self.card.as_ref().map(Card::config)).unwrap_or_default();
        Ok(Setup { config, ..Setup::new(self.roster()?, SecretKey::from_seed(self.seed.0), life) })
    }

    /// The last race's `roster.json`. It has the players' names if the race's own name vouches for them.
    pub fn roster_file(&self) -> Option<String> {
        let card = self.card.as_ref()?;
        let mut roster = serde_json::to_value(self.roster().ok()?).ok()?;
        roster["protocol"] = self.protocol().into();
        if self.link().is_some() {
            roster["names"] = card.names().0[..card.players.len()].into();
        }
        Some(roster.to_string())
    }
}
