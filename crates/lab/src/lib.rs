//! Scenarios, the bad network, the simulator and the trace checker.

pub mod network;
pub mod plan;
pub mod record;
pub mod scenario;
pub mod seed;
pub mod trace;
