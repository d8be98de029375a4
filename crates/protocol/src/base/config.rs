//! The settings of a race.

use std::time::Duration;

/// How a race is run. Every peer must use the same first four values, or it is
/// [refused](crate::Obstacle::Settings).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// Frames from reading the controls to the frame they count in, on a good line. At most 12.
    pub input_delay: u8,
    /// The most frames ever shown on guessed inputs, and so the deepest rollback. At most 8,
    /// and at least 4 together with the input delay.
    pub max_rollback: u8,
    /// Frames between checkpoints. From 120 to 600.
    pub checkpoint_interval: u16,
    /// How long a peer may be away and still come back. From 2 to 20 s.
    pub rejoin_window: Duration,
    /// How long to wait for every seat before starting without some. They may still join late. At least 5 s under `quorum_wait`.
    pub lobby_wait: Duration,
    /// How long to go on without progress before giving up. From a minute to a day: the others
    /// rely on that minute to tell a player who gave up from one who crashed.
    pub quorum_wait: Duration,
    /// The most that this peer may upload, in kbit/s with headers. It uses less if its line can't take it. At least 100.
    pub uplink_kbit: u32,
    /// The most frames that this peer adds to its own input delay while its line is poor. At most 10.
    /// With 0 the delay is fixed, and such a line costs its player late inputs instead.
    pub max_extra_delay: u8,
    /// Settles a frame only once half of the other members have decided it alike, so that one liar can undo nothing
    /// on any network. It is on by default, since a settled frame should be final.
    ///
    /// Turned off, it waits for one member fewer among four, six or eight. That saved a frame of lag on `world` and
    /// six on `edge`, and none on one continent. Crashes and cuts still undo nothing, but one liar with a cut can.
    /// So turn it off only among friends who are far apart. See `journal/bugs/W4-settled-frames-undone.md`.
    pub strict: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            input_delay: 6,
            max_rollback: 2,
            checkpoint_interval: 120,
            rejoin_window: Duration::from_secs(10),
            lobby_wait: Duration::from_secs(3),
            quorum_wait: Self::LEAST_PATIENCE,
            uplink_kbit: 950,
            max_extra_delay: 10,
            strict: true,
        }
    }
}

impl Config {
    /// No honest seat has more, so no more is believed of a mark.
    #[doc(hidden)]
    pub const MOST_EXTRA_DELAY: u8 = 10;

    /// No peer gives up sooner, whatever its settings.
    #[doc(hidden)]
    pub const LEAST_PATIENCE: Duration = Duration::from_secs(60);

    /// The frames from signing an input to the last moment at which it stalls nobody.
    #[doc(hidden)]
    pub fn allowance(&self) -> i32 {
        i32::from(self.input_delay) + i32::from(self.max_rollback)
    }

    /// What is wrong with it, if anything.
    #[doc(hidden)]
    pub fn problem(&self) -> Option<&'static str> {
        if self.input_delay > 12 {
            Some("input_delay is over 12 frames")
        } else if self.max_rollback > 8 {
            Some("max_rollback is over 8 frames")
        } else if self.allowance() < 4 {
            Some("input_delay and max_rollback add up to under 4 frames")
        } else if !(120..=600).contains(&self.checkpoint_interval) {
            Some("checkpoint_interval is not between 120 and 600 frames")
        } else if !(2_000..=20_000).contains(&self.rejoin_window.as_millis()) {
            Some("rejoin_window is not between 2 and 20 s")
        } else if !(Self::LEAST_PATIENCE.as_secs()..=86_400).contains(&self.quorum_wait.as_secs()) {
            Some("quorum_wait is not between a minute and a day")
        } else if self.lobby_wait > self.quorum_wait - Duration::from_secs(5) {
            Some("lobby_wait is not 5 s under quorum_wait, after which the lobby is given up")
        } else if self.max_extra_delay > Self::MOST_EXTRA_DELAY {
            Some("max_extra_delay is over 10 frames")
        } else if self.uplink_kbit < 100 {
            Some("uplink_kbit is under 100")
        } else {
            None
        }
    }
}
