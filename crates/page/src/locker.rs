//! What a seat keeps, and what its last race is made from.

use serde::{Deserialize, Serialize};
use skidline_lobby::{Card, Link, Secret};
use skidline_sync::{Bytes, Life, MAX_SEATS, Roster, SecretKey, Setup};
use skidline_webrtc::{Meeting, random};
use wasm_bindgen::prelude::*;

/// All that must outlast a reload. The page stores it as JSON. It never holds a life.
#[derive(Serialize, Deserialize)]
pub struct Locker {
    pub link: Link,
    pub seed: Bytes<32>,
    pub name: String,
    /// For a host: how long its races last, and with how many people the first starts by itself.
    pub seconds: u32,
    pub expected: usize,
    /// And their input delay, if that is not fitted.
    pub fixed_delay: Option<u8>,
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

/// What a player of this name is called in a race.
#[wasm_bindgen]
pub fn label(name: &str) -> String {
    skidline_lobby::label(name)
}

/// The locker of a player who follows `link`.
#[wasm_bindgen]
pub fn locker_to_join(link: &str, name: String) -> Result<String, JsError> {
    Ok(serde_json::to_string(&Locker::new(link.parse()?, random(), name))?)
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
    let locker = Locker::new(link, seed, name);
    Ok(serde_json::to_string(&Locker { seconds, expected, fixed_delay, ..locker })?)
}

impl Locker {
    fn new(link: Link, seed: Bytes<32>, name: String) -> Locker {
        let (card, result) = (None, None);
        Locker {
            link,
            seed,
            name,
            seconds: 0,
            expected: 0,
            fixed_delay: None,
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

    pub fn meeting(&self) -> Meeting {
        Meeting { hide_address: self.hides, ..self.link.meeting() }
    }

    pub fn roster(&self) -> Result<Roster, JsError> {
        Ok(self.card.as_ref().ok_or_else(|| JsError::new("there has been no race"))?.roster()?)
    }

    pub fn setup(&self, life: Life) -> Result<Setup, JsError> {
        let config = self.card.as_ref().map(Card::config).unwrap_or_default();
        Ok(Setup { config, ..Setup::new(self.roster()?, SecretKey::from_seed(self.seed.0), life) })
    }

    /// The last race's `roster.json`. It has the players' names, which the race's own name vouches for.
    pub fn roster_file(&self) -> Option<String> {
        let card = self.card.as_ref()?;
        let mut roster = serde_json::to_value(self.roster().ok()?).ok()?;
        roster["protocol"] = card.protocol().into();
        roster["names"] = card.names().0[..card.players.len()].into();
        Some(roster.to_string())
    }
}
