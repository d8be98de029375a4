//! The rows of the tables in `migrations/`.
//!
//! Whoever locks several rows takes races before players, and each kind in the order of its keys. So copies never deadlock.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use skidline_league_client::{Call, Folio, LinkKind, RaceState};
use skidline_sync::{Bytes, Life, PublicKey, Seats};

use crate::counting::Gist;
use crate::database::{Table, json};
use crate::rating::{Change, Fate, Form, Note};

macro_rules! table {
    ($row:ty, $name:literal, $key:literal, $($rest:ident)*) => {
        impl Table for $row {
            const NAME: &str = $name;
            const KEY: &str = $key;
            const REST: &[&str] = &[$(stringify!($rest)),*];
        }
    };
}

/// A column of text that holds JSON.
mod nested {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&super::json(value))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// A column of 0 or 1, since the two databases differ over booleans.
pub mod flag {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &bool, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_i64((*value).into())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
        Ok(i64::deserialize(from)? != 0)
    }
}

/// The start of a key, which is enough to know a rival again.
pub type Face = Bytes<4>;

pub fn face(key: &PublicKey) -> Face {
    Bytes(std::array::from_fn(|at| key.0[at]))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Player {
    pub key: PublicKey,
    pub name: String,
    #[serde(flatten)]
    pub form: Form,
    /// [`Form::score`], for the leaderboard's index.
    pub score: f64,
    pub barred_until: i64,
    /// The latest rivals, oldest first.
    #[serde(with = "nested")]
    pub met: Vec<Face>,
}
table!(Player, "players", "key", name rating uncertainty fine suspicion races wins undone score barred_until met);

impl Player {
    pub fn new(key: PublicKey) -> Player {
        let (name, form, met) = Default::default();
        Player { key, name, score: Form::score(&form), form, barred_until: 0, met }
    }
}

/// A name that a player has had, [folded](Name::fold) for the search.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Name {
    pub name: String,
    pub key: PublicKey,
}
table!(Name, "names", "name, key",);

impl Name {
    pub fn of(player: &Player) -> Name {
        Name { name: Name::fold(&player.name), key: player.key }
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
    pub roster: String,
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
table!(Race, "races", "id", roster names state result since due lost folio);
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
    pub file: String,
    #[serde(with = "nested")]
    pub gist: Gist,
}
table!(Paper, "papers", "race, slot", file gist);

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

#[derive(Serialize, Deserialize)]
pub struct Placing {
    pub race: String,
    pub key: PublicKey,
    pub note: Note,
    /// The player as the race was first rated, so that no paper gains by coming late.
    #[serde(with = "nested", rename = "form")]
    pub before: Form,
    #[serde(flatten)]
    pub change: Change,
    /// What it was rated by, where that was more than its place: see [`Placing::fate`].
    #[serde(with = "nested")]
    pub fate: Option<Fate>,
    pub at: i64,
}
table!(Placing, "placings", "race, key", note form place is_partial blame rating uncertainty fine suspicion fate at);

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

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ticket {
    pub key: PublicKey,
    pub life: Life,
    pub name: String,
    /// And the protocol's version.
    #[serde(with = "nested")]
    pub build: (String, u32),
    #[serde(with = "nested")]
    pub delays: BTreeMap<String, u16>,
    pub address: String,
    pub rating: f64,
    #[serde(with = "nested")]
    pub met: Vec<Face>,
    /// When it joined the queue. Once it is called, when its player last signed a request to be in that, or out of it.
    pub since: i64,
    pub expires: i64,
    /// Empty for the mark of a player who has left the queue.
    pub race: Option<String>,
    /// Once it is called, no new life of its key takes its place before this, unless the race has a result.
    /// Until then, it is when its player signed the request.
    pub held_until: i64,
    /// A hash of the address that it was asked for from.
    pub origin: Bytes<4>,
    /// As in its entry.
    pub only_via: Option<String>,
}
table!(Ticket, "tickets", "key", life name build delays address rating met since expires race held_until origin only_via);

/// A life that has been called. Its ticket says so only until the key's next life enters.
#[derive(Serialize, Deserialize)]
pub struct CalledLife {
    pub id: Bytes<16>,
    pub race: String,
}
table!(CalledLife, "lives", "id", race);

impl CalledLife {
    pub fn id(ticket: &Ticket) -> Bytes<16> {
        Bytes::of(&[&ticket.key.0[..], &ticket.life.0].concat())
    }
}

/// This player was given its call in time for the start.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Handout {
    pub race: String,
    pub key: PublicKey,
}
table!(Handout, "handouts", "race, key",);

#[derive(Clone, Serialize, Deserialize)]
pub struct SignedCall {
    pub race: String,
    pub signed: String,
}
table!(SignedCall, "calls", "race", signed);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nonce {
    pub time: i64,
    pub id: Bytes<16>,
}
table!(Nonce, "nonces", "time, id",);
