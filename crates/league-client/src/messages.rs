//! What a player sends, and what comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use skidline_sync::{Bytes, Config, Finality, Life, PublicKey, Roster, SetupError};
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
    /// Time each, and give the delays in your entry.
    #[serde(default)]
    pub relays: Vec<Site>,
    /// What a player may queue for, the main one first.
    #[serde(default)]
    pub modes: Vec<Mode>,
    /// Those that have begun, the present one first.
    #[serde(default)]
    pub seasons: Vec<String>,
}

/// A kind of race, with a queue and ratings of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Mode {
    pub name: String,
    /// The players in a full race.
    pub seats: u8,
    /// The fewest, once someone has waited long.
    pub fewest: u8,
    /// About how long a race lasts.
    pub seconds: u32,
}

/// One mode in one season. Each has its own ratings and leaderboard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Board {
    pub mode: String,
    pub season: String,
}

impl Board {
    /// What to put after the path of a leaderboard or a player, for this board.
    pub fn query(&self) -> String {
        format!("?mode={}&season={}", self.mode, self.season)
    }
}

/// That of a league which names no modes and no seasons.
impl Default for Board {
    fn default() -> Board {
        Board { mode: "main".into(), season: "1".into() }
    }
}

/// A place where the league has TURN relays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Site {
    /// Its name among an entry's `delays`.
    pub name: String,
    /// One of them, as a browser takes it, such as `turn:HOST:PORT`.
    pub url: String,
    /// Another, in case that one has died. The quicker counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spare: Option<String>,
}

/// A request for the player's own two relays.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RelayRequest {
    /// Its `delays` say where. It is admitted as for the queue, and does not join that.
    pub entry: Entry,
    /// The addresses that the player was last given. It keeps them while they are near and alive.
    #[serde(default)]
    pub held: Vec<String>,
    /// Those that are of no use to it.
    #[serde(default)]
    pub unusable: Vec<String>,
}

/// The `only_via` of a player who races over ICE, through the relays of its call. It meets only others who do.
pub const ICE: &str = "ice";
/// No two players of a race are further apart than this, one way, unless both have said `goes_far`.
pub const FURTHEST_MS: u16 = 110;
/// The most `delays` in an entry.
pub const MOST_DELAYS: usize = 16;

/// The most bytes in an entry's `choice`.
pub const LONGEST_CHOICE: usize = 64;

/// A request for a race.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// What others see the player as. Up to 40 bytes.
    pub name: String,
    /// What the player has picked, such as a kart and a track, in any plain text of up to 64 bytes. The league only passes it on.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub choice: String,
    /// The life of the process that will race. Asking again with the same one is the same entry.
    #[schema(value_type = String)]
    pub life: Life,
    /// How long ago this life first asked, which is 0 the first time. The [`Client`](crate::Client) fills it in.
    /// A league that may have called it since, and has lost the record of that, then answers `missed`.
    #[serde(default)]
    pub waited_ms: Option<u32>,
    /// The game's build. Only players with the same one meet.
    pub build: String,
    /// It must be the league's.
    pub protocol: u32,
    /// One of the league's modes, or none for its main one.
    #[serde(default)]
    pub mode: Option<String>,
    /// Where the player is, for one who has measured nothing.
    #[serde(default)]
    pub region: Option<String>,
    /// Milliseconds, one way, to each of up to 16 of the league's places, or regions of the studio's.
    #[serde(default)]
    pub delays: BTreeMap<String, u16>,
    /// The player agrees to rivals who are over 110 ms away, if there are no nearer ones.
    // It finds a race for a player whom nobody is near; the wait saved was not measured. It is off since every seat of such
    // a race can have 16 frames of lag, where a near race has 6. Turn it on if the player asks. See `journal/near-races.md`.
    #[serde(default)]
    pub goes_far: bool,
    /// The player's last race, if it has no result of that. Once too many say so for it to be running, they need not wait for its likely end.
    #[serde(default)]
    pub gave_up: Option<String>,
    /// The friends that the player races with, or not at all.
    #[serde(default)]
    pub party: Option<Party>,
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

impl Entry {
    /// The relay or region that the player is nearest to.
    pub fn home(&self) -> Option<&str> {
        let nearest = self.delays.iter().min_by_key(|it| it.1).map(|it| it.0.as_str());
        nearest.or(self.region.as_deref())
    }
}

/// Players who queue together. They are rated as any others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Party {
    /// Any text that all of them give, and that no stranger would guess. Up to 100 bytes.
    pub code: String,
    /// How many they are. It is at most a race's seats less its quorum, so that they can't deny it a result.
    pub size: usize,
}

/// The answer while there is no race yet. Ask again at once, or the entry lapses.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    pub waited_ms: i64,
    /// How many wait for this mode and build where the player does, the player too. It is up to a second old.
    #[serde(default)]
    pub waiting: Option<u32>,
}

/// The call to a race.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Call {
    /// As in `roster.json`, with `first_lives`, `start_by`, `build` and `protocol`.
    #[schema(value_type = Object)]
    pub roster: Roster,
    /// The mode to race in, and the season that the race counts for, however late its result comes.
    #[serde(flatten)]
    pub board: Board,
    /// About how long the race is to last.
    pub seconds: u32,
    /// In seat order.
    pub entrants: Vec<Entrant>,
    /// In frames, for a game with the default `Config`. None unless each pair has timed a relay in common.
    #[serde(default)]
    pub input_delay: Option<u8>,
    /// Each address of up to two relays, the nearest first.
    #[serde(default)]
    pub relays: Vec<Relay>,
    /// Where seats that race over ICE are introduced, if not at the league's own address.
    #[serde(default)]
    pub introducer: Option<String>,
}

/// A TURN relay, with a login that expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Relay {
    pub url: String,
    pub username: String,
    pub password: String,
}

impl Call {
    /// What a player who never comes costs the rest.
    pub const LOBBY_WAIT: Duration = Duration::from_secs(4);

    /// The same at every seat, to draw a track or a grid by. No player can pick or foresee it.
    ///
    /// It is the SHA-256 hash of the race's name, of which the league draws 64 bits once the choices are in.
    pub fn seed(&self) -> [u8; 32] {
        Sha256::digest(self.roster.race()).into()
    }

    /// The default settings, with that wait and this input delay.
    pub fn config(&self) -> Config {
        let input_delay = self.input_delay.unwrap_or(Config::default().input_delay);
        Config { input_delay, lobby_wait: Call::LOBBY_WAIT, ..Config::default() }
    }

    /// Refuses [`Finality::Eager`], since no ranked race may replace more shown frames than its rollback allows.
    pub fn admit(config: &Config) -> Result<(), SetupError> {
        match config.finality {
            Finality::Eager => Err(SetupError::Config("a league's race can't have eager finality")),
            Finality::Strict | Finality::Trusting => Ok(()),
        }
    }
}

impl Sealed for Call {
    const KIND: &str = "skidline league call";
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Entrant {
    pub name: String,
    pub address: String,
    /// As in its entry. A modified game can send any text, so every text must stand for some choice.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub choice: String,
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
