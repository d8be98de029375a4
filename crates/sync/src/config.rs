//! The settings of a race.

use std::time::Duration;

/// How a race is run. Every peer must use the same first four values, or it counts as a no-show.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// Frames from reading the controls to the frame they count in. At most 30.
    pub input_delay: u8,
    /// The most frames ever shown on guessed inputs, and so the deepest rollback. At most 16.
    pub max_rollback: u8,
    /// Frames between checkpoints. From 60 to 600.
    pub checkpoint_interval: u16,
    /// How long a peer may be away and still come back.
    pub rejoin_window: Duration,
    /// How long to wait for every seat before starting without some. They may still join late.
    pub lobby_wait: Duration,
    /// How long to go on without a quorum before giving up.
    pub quorum_wait: Duration,
    /// The most that this peer may upload, in kbit/s with headers. It uses less if its line can't take it.
    pub uplink_kbit: u32,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            input_delay: 6,
            max_rollback: 2,
            checkpoint_interval: 120,
            rejoin_window: Duration::from_secs(10),
            lobby_wait: Duration::from_secs(3),
            quorum_wait: Duration::from_secs(30),
            uplink_kbit: 950,
        }
    }
}

impl Config {
    /// What is wrong with it, if anything.
    pub(crate) fn problem(&self) -> Option<&'static str> {
        if self.input_delay > 30 {
            Some("input_delay is over 30 frames")
        } else if self.max_rollback > 16 {
            Some("max_rollback is over 16 frames")
        } else if !(60..=600).contains(&self.checkpoint_interval) {
            Some("checkpoint_interval is not between 60 and 600 frames")
        } else if self.uplink_kbit < 100 {
            Some("uplink_kbit is under 100")
        } else {
            None
        }
    }
}
