//! Skidline, a one-button kart race in integers, and bots that play it.
//!
//! Karts steer themselves. The button does two things:
//!
//! - **Tap** to swerve to the other side of the road: for the inside of a bend, onto a boost pad or
//!   into a rival. Swerving out of a full slipstream is a slingshot.
//! - **Hold** to skid. That costs speed, but in a bend it hugs the inside and charges a boost, which
//!   fires on release. Hold on too long and the kart spins.
//!
//! To draw a race, take the road from [`Skidline::track`], the karts from [`Race::karts`], and each
//! kart's spot on the map from [`Track::pose`].

#![deny(missing_docs)]

mod ballast;
mod bot;
mod contact;
mod controls;
mod dice;
mod grid;
mod kart;
mod names;
mod pilot;
mod race;
mod rules;
mod track;

pub use bot::Bot;
pub use controls::Controls;
pub use grid::{Choice, Grid, Model, Pick, Slot, finishing_order};
pub use kart::Kart;
pub use names::{BOT_NAMES, name_the_rest, seal_of};
pub use race::Race;
pub use rules::{Rules, Skidline};
pub use track::{Point, Pose, Track};

/// The name of this build, for a roster.
pub const BUILD: &str = concat!("karts ", env!("CARGO_PKG_VERSION"));

/// The game's unit of length is a tenth of a millimetre.
pub const METRE: i64 = 10_000;

/// Cruising speed, in lengths per frame: 24 m/s.
pub const PACE: i64 = METRE * 2 / 5;
