//! The live line on standard error: redrawn on a terminal, and repeated now and then in a log.

use std::io::{self, IsTerminal};
use std::time::Duration;

use skidline_net::now;
use skidline_sync::Time;
use skidline_terminal::{to_stderr, warn};

pub struct Progress {
    races: usize,
    began: Time,
    next: Time,
    terminal: bool,
}

impl Progress {
    const WIDTH: usize = 30;
    const LOG_EVERY: Duration = Duration::from_secs(5);

    pub fn new(races: usize) -> Progress {
        let next = now() + Duration::from_secs(1);
        Progress { races, began: now(), next, terminal: io::stderr().is_terminal() }
    }

    /// So many races are `over`, and the shares that are done of the rest add up to `under_way`.
    pub fn show(&mut self, over: usize, under_way: f64, peers: usize) {
        let done = under_way + over as f64;
        let bar = "#".repeat((done / self.races as f64 * Self::WIDTH as f64) as usize);
        let seconds = (now() - self.began).as_secs();
        let line = format!(
            "[{bar:<0$}] {seconds} s, {peers} peers running, {over} of {1} races over",
            Self::WIDTH,
            self.races
        );
        if self.terminal {
            to_stderr(format_args!("\r{line}\x1b[K"));
        } else if now() >= self.next {
            warn!("{line}");
            self.next = now() + Self::LOG_EVERY;
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.terminal {
            to_stderr(format_args!("\r\x1b[K"));
        }
    }
}
