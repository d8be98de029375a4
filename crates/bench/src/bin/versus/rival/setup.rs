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
    pub max_rollback: u32,
    pub pacing: Pacing,
    /// For GGRS on a thread of its own: how long after its beat a frame is stepped. GGRS sends an input
    /// and steps the game in one call, so it then runs two ticks a frame: one to send, and one to step.
    /// Without, it runs only at the refreshes of the display.
    pub cushion: Option<Duration>,
    /// How many frames the screen may fall behind the clock, to catch up later, before it slips.
    pub catch_up: i32,
    /// Whether the socket improves on what GGRS sends: see `Socket::flush`.
    pub tidy: bool,
    /// How many of the farthest peers get each input a second time.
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
    /// Takes one beat at each refresh, and sits one out when that advantage is most of a frame.
    Locked,
}

const EXAMPLE: Setup = Setup {
    name: "example",
    about: "as GGRS's example: a window of 3, and 10% slower while ahead",
    window: 3,
    input_delay: 6,
    max_rollback: 2,
    pacing: Pacing::Example,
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

const LOCKED: Setup = Setup {
    name: "locked",
    about: "`wide`, but one frame at each refresh, sitting one out when ahead, and a socket that sends to \
            the farthest peer first, drops bare acknowledgements and repeats inputs during a stall",
    pacing: Pacing::Locked,
    tidy: true,
    ..WIDE
};

const DELAY_7: Setup = Setup {
    name: "delay-7",
    about: "`locked` with an input delay of 7, sending each input a second time to the four farthest peers",
    input_delay: 7,
    repeats: 4,
    ..LOCKED
};

const DELAY_8: Setup = Setup {
    name: "delay-8",
    about: "`locked` with an input delay of 8, the most lag that any of our seats may have",
    input_delay: 8,
    ..LOCKED
};

const TWICE: Setup =
    Setup { name: "twice", about: "`delay-8` with those second copies", repeats: 4, ..DELAY_8 };

const CATCH_UP: Setup = Setup {
    name: "catch-up",
    about: "`delay-8`, and after a stall it skips up to 8 frames to get back to its clock",
    catch_up: 8,
    ..DELAY_8
};

const HASTY: Setup = Setup {
    name: "hasty",
    about: "`twice`, giving a silent peer up for good after 300 ms instead of 2 s",
    disconnect_after: Duration::from_millis(300),
    ..TWICE
};

const THREAD: Setup = Setup {
    name: "thread",
    about: "`twice` with a delay of 6, on a thread of its own with a finely steered clock, stepping each \
            frame 7.2 ms after its beat, and drawn at the next refresh",
    input_delay: 6,
    pacing: Pacing::Steered,
    cushion: Some(Duration::from_micros(7_200)),
    ..TWICE
};

const LATE: Setup =
    Setup { name: "late", about: "`twice` with an input delay of 9", input_delay: 9, ..TWICE };

pub const SETUPS: [Setup; 11] =
    [EXAMPLE, WIDE, ADVICE, LOCKED, DELAY_7, DELAY_8, TWICE, CATCH_UP, HASTY, THREAD, LATE];

impl Setup {
    /// The same with so deep a rollback, and as much less input delay.
    pub fn with_rollback(self, max_rollback: u8) -> Setup {
        let more = u32::from(max_rollback) - self.max_rollback;
        let (window, input_delay) = (self.window + more as usize, self.input_delay - more as i32);
        Setup { window, input_delay, max_rollback: max_rollback.into(), ..self }
    }

    /// How long a frame's turn waits for a missing input. Only a thread of its own can wait.
    pub fn grace(&self) -> Duration {
        Duration::from_micros(if self.cushion.is_some() { 7_900 } else { 0 })
    }

    /// GGRS's frames, called ticks here, in one frame of the game.
    pub fn ticks(&self) -> i32 {
        if self.cushion.is_some() { 2 } else { 1 }
    }

    /// The tick that steps `frame`.
    pub fn stepping_tick(&self, frame: i32) -> i32 {
        (frame + 1) * self.ticks() - 1
    }
}
