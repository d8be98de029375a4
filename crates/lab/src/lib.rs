//! Scenarios, the bad network, the simulator and the trace checker.

pub mod record;
pub mod trace;
