//! Scenarios, the bad network, the simulator, the liars and the trace checker.
//!
//! A [`scenario`] and a [`seed`] make a [`plan`]. The [`sim`]ulator, or the command's launcher, runs a
//! [`racer`] in each seat, through the [`network`] and by the [`timetable`]. That leaves a [`record`] with a
//! [`trace`] for each seat. Its [`check`] and its [`figures`] are its [`report`], which [`page`] draws.
//! The [`search`] draws scenarios at random, and the [`population`] as real players have them.
//! The [`frontier`] sets a race beside models of a server and an oracle. The [`game`] is the karts, unless the plan is given another.

pub mod check;
pub mod cores;
mod evidence;
pub mod figures;
#[cfg(test)]
mod fixture;
pub mod frontier;
pub mod game;
mod liar;
pub mod network;
pub mod page;
pub mod plan;
pub mod population;
pub mod racer;
pub mod record;
pub mod report;
pub mod scenario;
pub mod search;
pub mod seed;
pub mod sim;
pub mod timetable;
pub mod trace;
