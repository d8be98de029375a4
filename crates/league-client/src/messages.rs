//! What a player sends, and what comes back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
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
    /// The version of the protocol that it calls races for. A league that does not say can verify only version 3.
    #[serde(default)]
    pub protocol: Option<u32>,
}

/// A request for a race.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// What others see the player as. Up to 40 bytes.
    pub name: String,
    /// The life of the process that will race. Asking again with the same one is the same entry.
    #[schema(value_type = String)]
    pub life: Life,
    /// The game's build. Only players with the same one meet.
    pub build: String,
    /// It must be the league's.
    pub protocol: u32,
    /// Where the player is, for one who has measured nothing.
    #[serde(default)]
    pub region: Option<String>,
    /// Milliseconds, one way, to each of up to 16 regions.
    #[serde(default)]
    pub delays: BTreeMap<String, u16>,
    /// How rivals reach the player, in any form that the game likes. Only they are told it.
    pub address: String,
    /// If there is only one way to reach the player, such as the relay that it hides behind, a name for that of up to 200 bytes.
    /// Players who name different ones are never matched.
    #[serde(default)]
    pub only_via: Option<String>,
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

/// The league's word that it has saved what was handed in, which the player keeps beside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub race: String,
    /// What it is for: the SHA-256 hash of a result's `statement`, of a record's `abandonment`, or of all of a proof.
    #[schema(value_type = String)]
    pub paper: Bytes<32>,
    /// That paper is a record of abandonment.
    pub is_for_a_record: bool,
    pub state: RaceState,
    /// The identity of the result that was counted, if one was.
    #[schema(value_type = Option<String>)]
    pub result: Option<Bytes<32>>,
    /// When the race came to be in this state, in milliseconds of Unix time.
    pub since: i64,
    /// The seats that the paper, if it is a proof or a record, proves to have cheated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cheaters: Vec<usize>,
    /// A database that has reached this has the paper. A receipt of an earlier release has none.
    #[serde(default)]
    pub folio: Option<Folio>,
}

/// One commit of a league's database. Each copy numbers its own in a book, and begins a new book if the database has gone back.
/// So no number is ever given twice, and a backup that has one has all that was committed before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Folio {
    #[schema(value_type = String)]
    pub book: Bytes<8>,
    pub number: i64,
}

/// How far a league's database has come in the books that were asked about.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reached {
    /// The last folio of each that it has.
    pub folios: Vec<Folio>,
    /// If they were many, one folio from after all of those. While the database has that, they need not be asked about.
    pub cover: Option<Folio>,
}

impl Sealed for Receipt {
    const KIND: &str = "skidline league receipt";
}

/// The identity by which a [`Receipt`] names this file. It takes no knowledge of the file's version.
pub fn paper_id(file: &[u8]) -> Option<Bytes<32>> {
    #[derive(Deserialize)]
    struct File {
        #[serde(alias = "abandonment")]
        statement: String,
    }
    Some(Bytes(Sha256::digest(serde_json::from_slice::<File>(file).ok()?.statement).into()))
}

/// The same for a proof, which has no signed text.
pub fn proof_id(file: &[u8]) -> Bytes<32> {
    Bytes(Sha256::digest(file).into())
}

/// The most receipts, or books, that one request may ask about.
pub const MOST_RECEIPTS: usize = 64;

/// The races of which the league has lost a paper that it gave a receipt for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Lost {
    pub races: Vec<String>,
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
