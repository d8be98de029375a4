//! What a player and a league say to each other, and the player's end of it.
//!
//! A player is a key, and signs every request. The league signs every roster and receipt, and the
//! [`Client`] believes only the key that it has pinned. `docs/league.md` has the whole exchange.
//!
//! A game with no async runtime needs only the [`BlockingClient`], as in `docs/guide.md`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod blocking;
mod client;
mod messages;
mod pause;
mod public;
mod receipts;
mod saved;
mod signing;
mod trust;

pub use blocking::{BlockingClient, Called};
pub use client::{Client, Error, http_client, time_to_send};
pub use messages::{
    About, Call, Entrant, Entry, Folio, Link, LinkKind, Lost, MOST_RECEIPTS, Problem, RaceState,
    Reached, Receipt, Wait, paper_id, proof_id,
};
pub use pause::Pause;
pub use public::{KeptPaper, Leaderboard, PaperKind, Placing, PlayerPage, RacePage, Standing};
pub use receipts::{CHECK_EVERY, Doubted, Receipts};
pub use saved::{Paper, save_call, save_call_again, save_link};
pub use signing::{Credentials, Sealed, Signed, unix_ms};
