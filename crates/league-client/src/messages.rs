//! What a player sends, and what comes back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, Life, PublicKey, Roster};
use utoipa::ToSchema;

use crate::Sealed;

/// Who the league is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct About {
    /// The key that signs its rosters and receipts. Pin it.
    #[schema(value_type = String)]
    pub key: PublicKey,
    /// Its clock, in milliseconds of Unix time.
    pub time: i64,
}

/// A request for a race.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// What others see the player as. Up to 40 bytes.
    pub name: String,
    /// The life of the process that will race. Asking again with the same one is the same entry.
    #[schema(value_type = String)]
    pub life: Life,
    /// The game's build. Only players with the same build and protocol meet.
    pub build: String,
    pub protocol: u32,
    /// Where the player is, for one who has measured nothing.
    #[serde(default)]
    pub region: Option<String>,
    /// Milliseconds, one way, to each of up to 16 regions.
    #[serde(default)]
    pub delays: BTreeMap<String, u16>,
    /// How rivals reach the player, in any form that the game likes. Only they are told it.
    pub address: String,
    /// Handed on to the studio's accounts, and not kept.
    #[serde(default)]
    pub token: Option<String>,
}

/// The answer while there is no race yet. Ask again at once, or the entry lapses.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    pub waited_ms: i64,
}

/// The call to a race.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Call {
    /// As in `roster.json`, with `first_lives`, `start_by`, `build` and `protocol`.
    #[schema(value_type = Object)]
    pub roster: Roster,
    /// About how long the race is to last.
    pub seconds: u32,
    /// In seat order.
    pub entrants: Vec<Entrant>,
}

impl Sealed for Call {
    const KIND: &str = "skidline league call";
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Entrant {
    pub name: String,
    pub address: String,
}

/// What has become of a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RaceState {
    /// Nothing has been handed in.
    Open,
    /// A record of abandonment has been, and the league is waiting for the rest, or for a result.
    Reported,
    /// It is rated by its records of abandonment. A result still overrides them.
    Abandoned,
    Finished,
    Void,
    /// It has two results that differ, and so is undone.
    Conflict,
}

/// The league's word that it has saved what was handed in, which the player may now forget.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub race: String,
    pub state: RaceState,
    /// The identity of the result that was counted, if one was.
    #[schema(value_type = Option<String>)]
    pub result: Option<Bytes<32>>,
    /// When the race came to be in this state, in milliseconds of Unix time.
    pub since: i64,
}

impl Sealed for Receipt {
    const KIND: &str = "skidline league receipt";
}

/// Where a race can be watched. The league shows it, and never follows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Link {
    pub kind: LinkKind,
    /// `https` or `http`, and up to 2,000 bytes.
    pub url: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    Live,
    Replay,
}

/// Why a request was refused.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// A word for programs, such as `replayed`.
    pub error: String,
    /// A sentence for people.
    pub message: String,
}
