//! The ways of driving GGRS that are tried. Each adds to an earlier one.

use std::time::Duration;

/// Everything that a game can choose about GGRS without changing the crate.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub name: &'static str,
    pub about: &'static str,
    /// GGRS's prediction window in frames. It keeps only twice as many received inputs.
    pub window: usize,
    pub input_delay: i32,
    pub pacing: Pacing,
    /// How long a refresh waits for a missing input.
    pub grace: Duration,
    /// How long after its beat a frame is shown. GGRS sends an input and steps the game in one
    /// call, so for this it runs two ticks a frame: one to send, and one to step.
    pub cushion: Option<Duration>,
    /// How many frames the screen may fall behind the clock, to catch up later, before it slips.
    pub catch_up: i32,
    /// Whether the socket improves on what GGRS sends: see `Socket::flush`.
    pub tidy: bool,
    /// How many of the farthest peers get each input again, when the cushion ends.
    pub repeats: usize,
    pub disconnect_after: Duration,
}

/// What the game does about running ahead of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pacing {
    /// Runs 10% slower while `frames_ahead` is positive, as GGRS's example does.
    Example,
    /// Sits out the frames of each `WaitRecommendation`.
    Advice,
    /// Steers by fractions of a frame, on the mean advantage in `network_stats`.
    Steered,
    /// All seats share one perfect clock. No game has that: it shows what better steering could win.
    Perfect,
}

const EXAMPLE: Setup = Setup {
    name: "example",
    about: "as GGRS's example: a window of 3, and 10% slower while ahead",
    window: 3,
    input_delay: 6,
    pacing: Pacing::Example,
    grace: Duration::ZERO,
    cushion: None,
    catch_up: 0,
    tidy: false,
    repeats: 0,
    disconnect_after: Duration::from_secs(2),
};

const WIDE: Setup = Setup {
    name: "wide",
    about: "`example` with a window of 12, the caller holding rollback to 2",
    window: 12,
    ..EXAMPLE
};

const ADVICE: Setup = Setup {
    name: "advice",
    about: "`wide`, but sitting out each `WaitRecommendation`",
    pacing: Pacing::Advice,
    ..WIDE
};

const STEERED: Setup = Setup {
    name: "steered",
    about: "`wide` with a finely steered clock, and a socket that sends to the farthest peer first, \
            drops bare acknowledgements and repeats inputs during a stall",
    pacing: Pacing::Steered,
    tidy: true,
    ..WIDE
};

const GRACE: Setup = Setup {
    name: "grace",
    about: "`steered`, and a refresh waits 7.9 ms for a late input, as ours does",
    grace: Duration::from_micros(7_900),
    ..STEERED
};

const CUSHION: Setup = Setup {
    name: "cushion",
    about: "`grace` with our 7.2 ms cushion, by two GGRS ticks a frame",
    cushion: Some(Duration::from_micros(7_200)),
    ..GRACE
};

const TWICE: Setup = Setup {
    name: "twice",
    about: "`cushion`, sending each input a second time to the four farthest peers",
    repeats: 4,
    ..CUSHION
};

const CATCH_UP: Setup = Setup {
    name: "catch-up",
    about: "`cushion`, and after a stall it skips up to 8 frames to get back to its clock",
    catch_up: 8,
    ..CUSHION
};

const HASTY: Setup = Setup {
    name: "hasty",
    about: "`twice`, giving a silent peer up for good after 300 ms instead of 2 s",
    disconnect_after: Duration::from_millis(300),
    ..TWICE
};

const LATE: Setup = Setup {
    name: "late",
    about: "`cushion` with our largest cushion, 31.5 ms, of which one frame is input delay",
    input_delay: 7,
    cushion: Some(Duration::from_micros(14_833)),
    ..CUSHION
};

const PERFECT: Setup = Setup {
    name: "perfect",
    about: "`twice` on one perfect clock for all seats; impossible, so never chosen",
    pacing: Pacing::Perfect,
    ..TWICE
};

pub const SETUPS: [Setup; 11] =
    [EXAMPLE, WIDE, ADVICE, STEERED, GRACE, CUSHION, TWICE, CATCH_UP, HASTY, LATE, PERFECT];

impl Setup {
    /// GGRS's frames, called ticks here, in one frame of the game.
    pub fn ticks(&self) -> i32 {
        if self.cushion.is_some() { 2 } else { 1 }
    }

    /// The tick that steps `frame`.
    pub fn stepping_tick(&self, frame: i32) -> i32 {
        (frame + 1) * self.ticks() - 1
    }
}
