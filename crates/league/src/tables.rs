//! The rows of the tables in `migrations/`.
//!
//! A transaction skips the rows that another holds, and inserts none that another might. So no copy waits for one that hangs.

mod columns;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use skidline_league_client::{Board, Call, CopyName, Folio, LinkKind, RaceState};
use skidline_sync::{Bytes, Life, PublicKey, Seats};

use crate::counting::Gist;
use crate::database::{Table, json, list};
use crate::rating::{Change, Fate, Form, Note};
pub use columns::{joined, packed};
use columns::{nested, packed_json};

macro_rules! table {
    ($row:ty, $name:literal, $key:literal, $($rest:ident)* $(; bytes: $($bytes:ident)*)?) => {
        impl Table for $row {
            const NAME: &str = $name;
            const KEY: &str = $key;
            const REST: &[&str] = &[$(stringify!($rest)),*];
            const BYTES: &[&str] = &[$($(stringify!($bytes)),*)?];
        }
    };
}

/// The start of a key, which is enough to know a rival again. One stranger in a thousand is taken for one.
pub type Face = Bytes<2>;

pub fn face(key: &PublicKey) -> Face {
    Bytes(std::array::from_fn(|at| key.0[at]))
}

/// A step of a player's history: the 27 hex digits of a race's name, and one for the seat. Zeros lead nowhere.
///
/// Each leads to the one before. An index by player would have a page written for each seat of each race.
pub type Step = Bytes<14>;

fn step(race: &str, seat: usize) -> Option<Step> {
    format!("{race}{seat:x}").parse().ok()
}

/// A key on one board. It gets its row when its first race there is counted, so that free keys can't fill the table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Player {
    pub key: PublicKey,
    #[serde(flatten)]
    pub board: Board,
    pub name: String,
    #[serde(flatten)]
    pub form: Form,
    /// [`Form::score`], for the leaderboard's index.
    pub score: f64,
    /// It holds on every board.
    pub barred_until: i64,
    /// The latest rivals, oldest first.
    #[serde(with = "joined")]
    pub met: Vec<Face>,
    /// The race that was counted last.
    pub latest: Option<Step>,
    /// The newest that has been counted, if that is not the latest.
    pub newest: Option<Step>,
}
table!(Player, "players", "key, mode, season", name rating uncertainty fine suspicion races wins undone score barred_until met latest newest; bytes: key met latest newest);

impl Player {
    /// The rivals of about eight races.
    pub const RIVALS_KEPT: usize = 56;

    /// What follows `FROM` for some keys of a board, which [`Player::among`] names.
    pub const AMONG: &str = "players WHERE key IN KEYS($1) AND mode = $2 AND season = $3";

    pub fn among(keys: impl IntoIterator<Item: Serialize>, board: &Board) -> [Value; 3] {
        [list(keys), board.mode.as_str().into(), board.season.as_str().into()]
    }

    pub fn new(board: Board, key: PublicKey) -> Player {
        let (name, form, met, latest, newest) = Default::default();
        let score = Form::score(&form);
        Player { key, board, name, score, form, barred_until: 0, met, latest, newest }
    }

    /// Puts a race that is counted for the first time into its history, and gives the step before. The newest race names it.
    pub fn enter(&mut self, race: &Race, seat: usize) -> Step {
        let (before, newest) = (self.latest, self.newest.or(self.latest));
        self.newest = newest.filter(|it| it.to_string() > race.id);
        if self.newest.is_none() {
            self.name.clone_from(&race.names[seat]);
        }
        self.latest = step(&race.id, seat).or(before);
        before.unwrap_or_default()
    }
}

/// A key may not queue in any mode, for what it did on some board.
#[derive(Deserialize)]
pub struct Bar {
    pub key: PublicKey,
    pub barred_until: i64,
}

impl Bar {
    /// Those of a list of keys that end after a time. The longest comes last.
    pub const AFTER: &str = "SELECT key, barred_until FROM players
        WHERE key IN KEYS($1) AND barred_until > 0 AND barred_until > $2 ORDER BY barred_until";
}

/// A name that a player has had, [folded](Name::fold) for the search.
#[derive(Serialize)]
pub struct Name {
    #[serde(flatten)]
    board: Board,
    name: String,
    key: PublicKey,
}
table!(Name, "names", "mode, season, name, key", ; bytes: key);

impl Name {
    pub fn of(Player { board, name, key, .. }: &Player) -> Name {
        Name { board: board.clone(), name: Name::fold(name), key: *key }
    }

    /// In lower case. It goes by way of the upper, since a capital may have two small forms.
    pub fn fold(text: &str) -> String {
        text.chars().flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Race {
    /// It begins with the time at which it was made: see [`Race::id_at`].
    pub id: String,
    /// As JSON, since reading a roster checks its keys, and few requests need that.
    #[serde(with = "packed")]
    pub roster: String,
    #[serde(flatten)]
    pub board: Board,
    #[serde(with = "nested")]
    pub names: Vec<String>,
    pub state: RaceState,
    /// The identity of the result that counts, or in a conflict of the last that did.
    pub result: Option<Bytes<32>>,
    pub since: i64,
    /// While it is open, when it should be over. Once reported, when it is to be rated.
    pub due: i64,
    /// Whether the league may lack a paper of this race by its own fault: one of the constants below.
    pub lost: i64,
    /// None until a paper is handed in to a release that has folios.
    #[serde(with = "nested")]
    pub folio: Option<Stamp>,
}
table!(Race, "races", "id", roster mode season names state result since due lost folio; bytes: roster);
table!(Folio, "books", "book", number);

/// The folio of a race's last filing, and the result that it then had. A copy of protocol 4 files a result and leaves this as it was.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamp {
    #[serde(flatten)]
    pub folio: Folio,
    pub result: Option<Bytes<32>>,
    /// Whose signatures are kept of that result's statement, and then of each ruling.
    #[serde(default)]
    pub signers: Vec<Seats>,
    /// A hash of the votes that those are of.
    #[serde(default)]
    pub votes: Option<Bytes<16>>,
}

impl Race {
    pub const NOT_LOST: i64 = 0;
    /// Its database is known to be from before some of the race. The commands for a restore write this number.
    pub const LOST: i64 = 1;
    /// It was down, or its database went back, between the call and the end of the hearing.
    pub const MAYBE_LOST: i64 = 2;

    pub fn called(call: &Call, now: i64) -> Race {
        Race {
            id: call.roster.race().into(),
            roster: json(&call.roster),
            board: call.board.clone(),
            names: call.entrants.iter().map(|it| it.name.clone()).collect(),
            state: RaceState::Open,
            result: None,
            since: now,
            due: Race::end(now, call.seconds),
            lost: Race::NOT_LOST,
            folio: None,
        }
    }

    /// The likely end of a race of about so many `seconds`.
    pub fn end(called_at: i64, seconds: u32) -> i64 {
        called_at + i64::from(seconds) * 1200
    }

    /// Whether this result counts, and the race's folio is known to cover it.
    pub fn has_filed(&self, result: Bytes<32>) -> bool {
        self.result == Some(result)
            && self.folio.as_ref().is_some_and(|it| it.result == self.result)
    }

    /// How the names of races made at `time` begin. They sort by age, and so go to the end of each index.
    pub fn id_at(time: i64) -> String {
        format!("{time:011x}")
    }

    /// When the race of this name was made.
    pub fn time_of(id: &str) -> Option<i64> {
        i64::from_str_radix(id.get(..11)?, 16).ok()
    }

    pub fn build(&self) -> Result<String> {
        #[derive(Deserialize)]
        struct Build {
            build: String,
        }
        Ok(serde_json::from_str::<Build>(&self.roster)?.build)
    }

    /// In seat order.
    pub fn keys(&self) -> Result<Vec<PublicKey>> {
        #[derive(Deserialize)]
        struct Keys {
            keys: Vec<PublicKey>,
        }
        Ok(serde_json::from_str::<Keys>(&self.roster)?.keys)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Paper {
    pub race: String,
    /// A result's identity, or the seat that signed a record: `3` for its first, and then `3.1`. A result with other votes is numbered so too,
    /// and then has the seat that brought it: `ID.1.3`.
    /// Or `proof.3` for one that seat 3 cheated.
    pub slot: String,
    #[serde(with = "packed")]
    pub file: String,
    #[serde(with = "nested")]
    pub gist: Gist,
}
table!(Paper, "papers", "race, slot", file gist; bytes: file);

impl Paper {
    /// Its identity, if it is a result.
    pub fn result(&self) -> Option<Bytes<32>> {
        self.slot.split('.').next()?.parse().ok()
    }

    /// The seat that handed it in, if it is a further copy of a result.
    pub fn brought_by(&self) -> Option<usize> {
        self.slot.split('.').nth(2)?.parse().ok()
    }
}

/// What a race did to its players, so that it can be undone. Both lists are in seat order.
#[derive(Serialize, Deserialize)]
pub struct Placings {
    pub race: String,
    /// Each player's race before this one.
    #[serde(with = "joined")]
    pub earlier: Vec<Step>,
    #[serde(with = "packed_json")]
    pub seats: Vec<Placing>,
    pub at: i64,
}
table!(Placings, "placings", "race", earlier seats at; bytes: earlier seats);

#[derive(Serialize, Deserialize)]
pub struct Placing {
    pub note: Note,
    /// The player as the race was first rated, so that no paper gains by coming late.
    pub before: Form,
    pub change: Change,
    /// What it was rated by, where that was more than its place: see [`Placing::fate`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fate: Option<Fate>,
}

impl Placing {
    pub fn fate(&self) -> Fate {
        let Change { place, blame, .. } = self.change;
        self.fate.unwrap_or(Fate { place, blame, note: self.note, ..Fate::default() })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Link {
    pub race: String,
    pub seat: usize,
    pub kind: LinkKind,
    pub url: String,
}
table!(Link, "links", "race, seat, kind", url);

/// Names a copy's row in `copies`. A copy that has been put out begins a new one, and has none of its old leases.
pub type TermId = Bytes<8>;

/// One copy, for as long as the others take it to be at work.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Term {
    pub id: TermId,
    pub name: CopyName,
    /// Where the others reach it.
    pub address: String,
    /// It rises twice a second or more.
    pub beat: i64,
    /// The copy that may have calls of this one which the database lacks, or else zeros.
    pub heir: CopyName,
    /// For how long after a beat it may make such calls. Unless that is 0, no lease is taken from it against its will.
    pub outage_ms: i64,
    /// For how long such a call may matter.
    pub hold_ms: i64,
    /// The database has all the calls that it made before this.
    pub saved_until: i64,
}
table!(Term, "copies", "id", name address beat heir outage_ms hold_ms saved_until);

/// A key's lease, and its last call.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stub {
    pub key: PublicKey,
    /// Only this copy may call the key.
    pub holder: TermId,
    /// How often the lease has been taken.
    pub turn: i64,
    /// How often the key has been called, so that a call which is saved late takes the place of no later one.
    pub calls: i64,
    pub life: Life,
    /// Empty if it has not been called.
    pub race: String,
    pub seat: usize,
    /// When its player signed the latest request that has changed it.
    pub signed_at: i64,
    /// No new life of the key is called before this, unless the race has a result.
    pub held_until: i64,
    pub expires: i64,
    /// A hash of each life that has been called, the latest first. A new life that is taken for one only has to be drawn again.
    #[serde(with = "joined")]
    pub lives: Vec<Bytes<4>>,
}
table!(Stub, "tickets", "key", holder turn calls life race seat signed_at held_until expires lives; bytes: key lives);

/// What is known of some seats and their call. A race may have several of each kind.
#[derive(Serialize, Deserialize)]
pub struct Handout {
    pub race: String,
    /// One of the constants below.
    pub kind: u8,
    pub seats: Seats,
}
table!(Handout, "handouts", "race, kind, seats",);

impl Handout {
    /// They were given it in time for the start.
    pub const TOLD: u8 = 0;
    /// They have said that they gave up on the race.
    pub const GAVE_UP: u8 = 1;
    /// The copy that made it did not give it to them in time, and knows of no other that could have.
    pub const UNTOLD: u8 = 2;

    pub fn seats(all: &[Handout], race: &str, kind: u8) -> Seats {
        let its = all.iter().filter(|it| it.race == race && it.kind == kind);
        its.fold(Seats::NONE, |seats, it| seats | it.seats)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SignedCall {
    pub race: String,
    #[serde(with = "packed")]
    pub signed: String,
}
table!(SignedCall, "calls", "race", signed; bytes: signed);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nonce {
    pub time: i64,
    pub id: Bytes<16>,
}
table!(Nonce, "nonces", "time, id", ; bytes: id);

/// The names of some races that were archived together, and that all begin with `moment`, which lasts for a quarter of a second.
#[derive(Serialize, Deserialize)]
pub struct Archived {
    pub moment: String,
    pub first: String,
    /// The rest of each name.
    #[serde(with = "joined")]
    pub races: Vec<Bytes<9>>,
}
table!(Archived, "archived", "moment, first", races; bytes: races);

impl Archived {
    /// The hex digits of a moment.
    pub const MOMENT: usize = 9;
}
