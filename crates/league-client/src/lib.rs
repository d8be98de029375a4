//! What a player and a league say to each other, and the player's end of it.
//!
//! A player is a key, and signs every request. The league signs every roster and receipt, and the
//! [`Client`] believes only the key that it has pinned. `docs/league-api.md` has the whole exchange.
//!
//! A game with no async runtime has `skidline-ranked`, or over plain UDP the [`BlockingClient`].
//! All but that and the files builds for a browser too.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bearings;
#[cfg(not(target_arch = "wasm32"))]
mod blocking;
mod client;
mod errands;
mod messages;
mod pause;
mod platform;
mod pouch;
mod public;
mod receipts;
mod routes;
#[cfg(not(target_arch = "wasm32"))]
mod saved;
mod seeking;
mod signing;
mod timing;
#[cfg(not(target_arch = "wasm32"))]
mod trust;

pub use bearings::RELAYS_KEPT;
#[cfg(not(target_arch = "wasm32"))]
pub use blocking::{BlockingClient, Called};
pub use client::{Client, Error, time_to_send};
pub use errands::{Done, Errands, HandedIn, LONGEST_MESSAGE, Report, WithErrands};
pub use messages::{
    About, Board, Call, Entrant, Entry, FURTHEST_MS, Folio, ICE, LONGEST_CHOICE, Link, LinkKind,
    Lost, MOST_DELAYS, MOST_RECEIPTS, Mode, Party, Problem, RaceState, Reached, Receipt, Relay,
    RelayRequest, Site, Wait, paper_id, proof_id,
};
pub use pause::Pause;
pub use platform::http_client;
pub use public::{KeptPaper, Leaderboard, PaperKind, Placing, PlayerPage, RacePage, Standing};
pub use receipts::{CHECK_EVERY, Doubted, RECENT, Receipts};
#[cfg(not(target_arch = "wasm32"))]
pub use saved::{Paper, save_call, save_call_again, save_link};
pub use seeking::{Seeker, Step};
pub use signing::{COPY_HEADER, CopyName, Credentials, HOME_HEADER, Sealed, Signed, unix_ms};
pub use timing::round_trip_to;
