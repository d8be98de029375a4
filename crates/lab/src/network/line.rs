//! How fast a queue empties: at a steady rate, or as a recorded link did.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use skidline_sync::Time;

use crate::scenario::Recording;
use crate::seed::Dice;

/// A line counts what it can carry in a unit of its own: nanoseconds at a rate, or else bytes.
pub(super) enum Line {
    Steady { ns_per_byte: f64 },
    Recorded { chances_ms: Arc<[u32]>, period_ms: u64, launch_ms: u64 },
}

impl Line {
    pub fn steady(kbit: f64) -> Line {
        Line::Steady { ns_per_byte: 8e6 / kbit }
    }

    /// The same dice start two recordings of one length at the same place, as they were made.
    pub fn recorded(recording: &Recording, mut dice: Dice) -> Line {
        let chances_ms = recording.chances_ms();
        let period_ms = u64::from(chances_ms[chances_ms.len() - 1]);
        let launch_ms = 1 + (dice.random::<f64>() * period_ms as f64) as u64;
        Line::Recorded { chances_ms, period_ms, launch_ms }
    }

    /// How much of the line so many bytes take.
    pub fn cost(&self, bytes: usize) -> u64 {
        match self {
            Line::Steady { ns_per_byte } => (bytes as f64 * ns_per_byte) as u64,
            Line::Recorded { .. } => bytes as u64,
        }
    }

    /// How much it carries in `span`, on average.
    pub fn carries_in(&self, span: Duration) -> u64 {
        match self {
            Line::Steady { .. } => span.as_nanos() as u64,
            Line::Recorded { chances_ms, period_ms, .. } => {
                let bytes = chances_ms.len() as u64 * Recording::BYTES;
                (bytes as f64 * span.as_secs_f64() * 1e3 / *period_ms as f64) as u64
            }
        }
    }

    /// How much it could have carried before `now`.
    pub fn carried_before(&self, now: Time) -> u64 {
        match self {
            Line::Steady { .. } => now.0 * 1000,
            Line::Recorded { chances_ms, period_ms, launch_ms } => {
                let last_ms = launch_ms + now.0.div_ceil(1000) - 1;
                let within = chances_ms.partition_point(|&ms| u64::from(ms) <= last_ms % period_ms);
                (last_ms / period_ms * chances_ms.len() as u64 + within as u64) * Recording::BYTES
            }
        }
    }

    /// When it has carried `amount`, which must be more than it had at the launch.
    pub fn time_of(&self, amount: u64) -> Time {
        match self {
            Line::Steady { .. } => Time(amount / 1000),
            Line::Recorded { chances_ms, period_ms, launch_ms } => {
                let (chance, lines) = ((amount - 1) / Recording::BYTES, chances_ms.len() as u64);
                let within = u64::from(chances_ms[(chance % lines) as usize]);
                Time((chance / lines * period_ms + within - launch_ms) * 1000)
            }
        }
    }
}
