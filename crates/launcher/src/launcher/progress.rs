//! The live line on standard error: redrawn on a terminal, and repeated now and then in a log.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use skidline_terminal::warn;

/// The bar's steps in one race.
const STEPS: f64 = 100.0;
const LOG_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    bar: ProgressBar,
    races: usize,
    next_log: Duration,
}

impl Progress {
    pub fn new(races: usize) -> Progress {
        let style = ProgressStyle::with_template("{bar:30} {wide_msg}").expect("it is valid");
        let bar = ProgressBar::new((races as f64 * STEPS) as u64).with_style(style);
        let bar = bar.with_finish(ProgressFinish::AndClear);
        Progress { bar, races, next_log: Duration::from_secs(1) }
    }

    /// So many races are `over`, and the shares that are done of the rest add up to `under_way`.
    pub fn show(&mut self, over: usize, under_way: f64, peers: usize) {
        let (elapsed, races) = (self.bar.elapsed(), self.races);
        let seconds = elapsed.as_secs();
        let line = format!("{seconds} s, {peers} peers running, {over} of {races} races over");
        if self.bar.is_hidden() && elapsed >= self.next_log {
            warn!("{line}");
            self.next_log = elapsed + LOG_EVERY;
        }
        self.bar.set_position(((over as f64 + under_way) * STEPS) as u64);
        self.bar.set_message(line);
    }
}
