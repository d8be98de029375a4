//! What anyone may read.

use serde::{Deserialize, Serialize};
use skidline_sync::{Bytes, PublicKey, Roster};
use utoipa::ToSchema;

use crate::{Board, Link, RaceState, paper_id, proof_id};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Standing {
    /// From 1. None until a race counts. On a player's page, one beyond 2,000 may lag by some minutes, or be missing just after a copy's start.
    pub rank: Option<i64>,
    #[schema(value_type = String)]
    pub key: PublicKey,
    pub name: String,
    /// What the leaderboard goes by: the rating less three times its uncertainty, and less the fine.
    pub score: f64,
    pub rating: f64,
    pub uncertainty: f64,
    /// For proved cheating. It shrinks with each race that counts.
    pub fine: f64,
    /// The races that count.
    pub races: i64,
    pub wins: i64,
    /// Until when the player may not queue, in milliseconds of Unix time.
    pub barred_until: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Leaderboard {
    pub players: Vec<Standing>,
    /// Give this as `after` for the next page.
    pub next: Option<String>,
}

/// What one race did to one player.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Placing {
    pub race: String,
    #[schema(value_type = String)]
    pub key: PublicKey,
    /// From 1. None if the race was not rated for this player.
    pub place: Option<i64>,
    /// Its order with some rivals is not known, so its place is only the best that it can have had, and is no win.
    #[serde(default)]
    pub is_partial: bool,
    /// 1 for a proved cheater, and otherwise 0. The last release also shared it out among the players of an abandoned race.
    pub blame: f64,
    /// Such as `no_show` or `cheated`, or empty.
    pub note: String,
    /// Of the rating.
    pub change: f64,
    pub fine: f64,
    /// In milliseconds of Unix time.
    pub at: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PlayerPage {
    pub standing: Standing,
    /// The latest, newest first.
    pub placings: Vec<Placing>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RacePage {
    #[schema(value_type = Object)]
    pub roster: Roster,
    #[serde(flatten)]
    pub board: Board,
    /// In seat order.
    pub names: Vec<String>,
    pub state: RaceState,
    /// When it came to be in that state, in milliseconds of Unix time.
    pub since: i64,
    /// While it is open, when it should be over.
    #[serde(default)]
    pub due: i64,
    pub placings: Vec<Placing>,
    /// Each with the seat that offered it.
    pub links: Vec<(usize, Link)>,
}

/// A paper that the league keeps. `/v1/races/{race}/papers/{name}` is its file.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeptPaper {
    pub name: String,
    pub kind: PaperKind,
    /// It is the result that counts.
    pub counts: bool,
    /// The seats that signed it. This and the next are empty if it is kept only as a proof.
    pub signers: Vec<usize>,
    /// The seats that it shows to have been removed from the race.
    pub removed: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaperKind {
    Result,
    /// A record of abandonment.
    Abandonment,
    /// Of two inputs for one frame.
    Proof,
}

impl PaperKind {
    /// The last part of the path that it is posted to.
    pub(crate) fn word(self) -> &'static str {
        match self {
            PaperKind::Result => "result",
            PaperKind::Abandonment => "abandonment",
            PaperKind::Proof => "proof",
        }
    }

    /// What to tell a player whose paper has a receipt with this `state`.
    pub fn news(self, state: RaceState) -> &'static str {
        match (self, state) {
            (PaperKind::Proof, _) => "The league has your proof that a rival cheated.",
            (_, RaceState::Finished | RaceState::Void) => "The league has counted the result.",
            (_, RaceState::Conflict) => {
                "The league has two results of this race, and has undone it."
            }
            _ => "The league has your record of the race, which has no result so far.",
        }
    }

    pub(crate) fn id(self, file: &[u8]) -> Option<Bytes<32>> {
        if self == PaperKind::Proof { Some(proof_id(file)) } else { paper_id(file) }
    }
}
