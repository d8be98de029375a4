//! Where a request goes, and when it may.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use reqwest::header::{HeaderMap, RETRY_AFTER};

use crate::platform::Instant;
use crate::{COPY_HEADER, CopyName, HOME_HEADER};

/// No answer puts a request off for longer.
const LONGEST_WAIT_SECONDS: u64 = 20;

/// What one player has learnt from the league's answers.
pub struct Routes(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Says which address gets the next request that has no better way.
    turn: usize,
    home: Option<CopyName>,
    /// The turn of the address at which that copy itself last answered.
    way_home: Option<usize>,
    /// The paths that the league does not want to be asked for, and until when.
    put_off: Vec<(String, Instant)>,
}

impl Default for Routes {
    fn default() -> Routes {
        Routes(Mutex::new(Known { turn: fastrand::usize(..), ..Known::default() }))
    }
}

impl Routes {
    pub fn home(&self) -> Option<CopyName> {
        self.lock().home
    }

    /// Whose turn it is. Take it modulo the number of addresses.
    pub fn next(&self) -> usize {
        let it = &mut *self.lock();
        it.turn = it.way_home.unwrap_or(it.turn.wrapping_add(1));
        it.turn
    }

    /// The next request goes where the last one went, since that address answers.
    pub fn stay(&self) {
        let turn = &mut self.lock().turn;
        *turn = turn.wrapping_sub(1);
    }

    /// The way home has failed, or is slow.
    pub fn try_another(&self) {
        self.lock().way_home = None;
    }

    /// The home copy is gone, and another has answered.
    pub fn forget(&self, home: Option<CopyName>) {
        self.lock().home.take_if(|it| Some(*it) == home);
    }

    pub fn is_put_off(&self, path: &str) -> bool {
        let (put_off, now) = (&mut self.lock().put_off, Instant::now());
        put_off.retain(|it| it.1 > now);
        put_off.iter().any(|it| it.0 == path)
    }

    /// The address of `turn` has answered a request for `path`.
    pub fn handle_answer(&self, turn: usize, path: &str, headers: &HeaderMap) {
        let (it, text) = (&mut *self.lock(), |name: &str| headers.get(name)?.to_str().ok());
        let name = |header| text(header)?.parse().ok();
        it.home = name(HOME_HEADER).or(it.home);
        it.way_home = (it.home.is_some() && name(COPY_HEADER) == it.home).then_some(turn);
        // A player's own pauses see to a second.
        let seconds = text(RETRY_AFTER.as_str()).and_then(|it| it.parse::<u64>().ok());
        if let Some(seconds @ 2..) = seconds.filter(|_| path != "/v1/league") {
            let ms = 1000 * seconds.min(LONGEST_WAIT_SECONDS);
            let wait = Duration::from_millis(fastrand::u64(ms / 2..=ms));
            it.put_off.push((path.into(), Instant::now() + wait));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
