//! Scenarios, the bad network, the simulator, the liars and the trace checker.

pub mod check;
mod evidence;
pub mod figures;
#[cfg(test)]
mod fixture;
mod liar;
pub mod network;
pub mod page;
pub mod plan;
pub mod racer;
pub mod record;
pub mod report;
pub mod scenario;
pub mod search;
pub mod seed;
pub mod sim;
pub mod timetable;
pub mod trace;
