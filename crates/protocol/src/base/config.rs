//! The settings of a race.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::time::FRAME;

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
    /// With 0, the default, a race takes at most 950, and a big state for a player who rejoins takes up to 8,000 of a fast line.
    pub uplink_kbit: u32,
    /// The most frames that this peer adds to its own input delay while its line is poor. At most 16, and over 10 only behind a queue.
    /// With 0 the delay is fixed, and such a line costs its player late inputs instead.
    pub max_extra_delay: u8,
    /// How sure of a frame this peer must be to show it and to settle it.
    pub finality: Finality,
    /// The most frames of the input delay that this peer's screen takes back, by running ahead of the race clock as far as
    /// frames come early. It always leaves one. Each peer may have its own, and no rollback gets deeper.
    ///
    /// With 5, players in one city have over 3 frames less lag. It is 0 by default since screens then stall a little more, and their
    /// lag varies with the network. Turn it on unless the game is tuned to one delay. See `journal/ahead-of-the-clock.md`.
    pub max_lead: u8,
    /// How often this peer wakes and sends. Each may have its own.
    pub pace: Pace,
}

/// How often a peer wakes and sends. At *half pace* it takes two beats at a time, and its screen still shows every frame.
///
/// The controls are then signed 30 times a second, every other frame a frame early. So no rival waits longer for them.
/// A peer keeps to full pace in a duel, while its inputs don't count, on one thread, and with a `max_extra_delay` of 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// Sixty times a second.
    #[default]
    Full,
    /// Thirty times a second, which saves a third of the CPU and over a third of the upload.
    ///
    /// It is off since it adds 2 to 4 frames to this player's lag. Turn it on for a metered or thin line, above all with a stick.
    /// See `journal/half-pace.md`.
    Half,
    /// Half while the machine keeps waking it late, and for 20 s after. One machine then holds a third more races.
    ///
    /// It is off since it relieves no machine that is busy with other things. Turn it on where many peers share one.
    /// See `journal/half-pace.md`.
    Adaptive,
}

impl Pace {
    /// Its name in a file or a flag.
    pub fn name(self) -> &'static str {
        ["full", "half", "adaptive"][self as usize]
    }
}

impl std::str::FromStr for Pace {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Pace, &'static str> {
        let mut all = [Pace::Full, Pace::Half, Pace::Adaptive].into_iter();
        all.find(|it| it.name() == name).ok_or("a pace is full, half or adaptive")
    }
}

/// How sure of a frame a peer must be. Each may have its own, and risks only its own screen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finality {
    /// It settles a frame once over half of the members have it, so that one liar can undo nothing on any network.
    /// It shows at most `max_rollback` frames more.
    #[default]
    Strict,
    /// It waits for one member fewer among an even number, which saves up to 5.5 frames of lag between continents.
    ///
    /// It is off since one liar with a cut can then undo a settled frame, though crashes and cuts alone can't.
    /// Turn it on only among friends who are far apart. See `journal/switches.md` and `journal/bugs/W4-settled-frames-undone.md`.
    Trusting,
    /// It settles as strictly, but shows `max_rollback` frames beyond those that it has decided. Its screen then
    /// waits for no holders, which saves 1 to 6 frames of lag between continents.
    ///
    /// It is off since a seat that is cut off, and put out, can have up to 30 more shown frames replaced. So a league's
    /// race refuses it. Turn it on for friends across an ocean. See `journal/eager.md`.
    Eager,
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
            uplink_kbit: 0,
            max_extra_delay: Self::MOST_EXTRA_DELAY,
            finality: Finality::Strict,
            max_lead: 0,
            pace: Pace::Full,
        }
    }
}

impl Config {
    /// No input delay, and up to 8 frames of rollback: six frames less lag than the default.
    ///
    /// It is not the default since rivals are then drawn on guesses, and a refresh may run the physics nine times. Use it for a game
    /// that is steered by feel, with the view's `effects` and `correction` to hide the rollbacks. See `journal/responsive.md`.
    pub fn responsive() -> Config {
        Config { input_delay: 0, max_rollback: 8, ..Config::default() }
    }

    /// No honest seat has more, so no more is believed of a mark.
    #[doc(hidden)]
    pub const MOST_EXTRA_DELAY: u8 = 16;

    /// No peer gives up sooner, whatever its settings.
    #[doc(hidden)]
    pub const LEAST_PATIENCE: Duration = Duration::from_secs(60);

    /// The most frames that are ever shown beyond the settled one.
    #[doc(hidden)]
    pub fn most_unsettled(&self) -> u8 {
        self.max_rollback.saturating_add(if self.finality == Finality::Eager { 30 } else { 0 })
    }

    /// The most frames that the screen is ahead of the race clock.
    #[doc(hidden)]
    pub fn lead(&self) -> i32 {
        self.max_lead.min(self.input_delay.saturating_sub(1)).into()
    }

    /// The frames from signing an input to the last moment at which it stalls nobody.
    #[doc(hidden)]
    pub fn allowance(&self) -> i32 {
        i32::from(self.input_delay) + i32::from(self.max_rollback)
    }

    /// The input delay for a race whose seats `a` and `b` are `round_trips[a][b]` apart: the least that the
    /// network keeps up with, and never more than this one's. Whoever makes the roster calls it, and tells every peer.
    ///
    /// Give the shortest of several round trips. The longer of a pair's two figures counts. With a pair missing,
    /// the delay stays as it is. By default one city gets 2 frames, one continent 4, and anything wider 6.
    pub fn input_delay_for(&self, round_trips: &[Vec<Duration>]) -> u8 {
        // For jitter, a lost datagram, and the wait for a beat at each of two hops.
        const SLACK: u128 = 3;
        let seats = round_trips.len();
        if round_trips.iter().any(|row| row.len() != seats) {
            return self.input_delay;
        }
        let way = |a: usize, b: usize| {
            if a == b { 0 } else { round_trips[a][b].max(round_trips[b][a]).as_micros() / 2 }
        };
        // A seat can use an input once it has heard that over half of the seats hold it.
        let wait = |from, to| middle((0..seats).map(|by| way(from, by) + way(by, to)));
        // Farther seats than the middle one make up the rest by their own cushion.
        let usual = middle((0..seats).filter_map(|to| (0..seats).map(|from| wait(from, to)).max()));
        let allowance = usual.div_ceil(FRAME.as_micros()).max(1) + SLACK;
        allowance.saturating_sub(self.max_rollback.into()).min(self.input_delay.into()) as u8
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
            Some("max_extra_delay is over 16 frames")
        } else if (1..100).contains(&self.uplink_kbit) {
            Some("uplink_kbit is under 100")
        } else {
            None
        }
    }
}

/// The least that over half of the values are within.
fn middle(values: impl Iterator<Item = u128>) -> u128 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests;
