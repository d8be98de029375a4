//! A leaver's stay on a thread of its own, so that its game can go back to the menu.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use skidline_sync::{Ending, Game};

use crate::Player;

/// A player that has left or finished, and stays on in the background while the rest need it.
///
/// Keep it until the process exits. Dropping it waits for its thread, which takes 80 s at most.
#[must_use = "dropping it waits until the others can do without this player"]
pub struct Closing {
    thread: Option<JoinHandle<io::Result<Option<Ending>>>>,
    abandoned: Arc<AtomicBool>,
}

impl<G: Game> Player<G> {
    /// As [`close`](Player::close), on another thread. The game's physics goes on running there.
    pub fn close_in_background(mut self) -> io::Result<Closing>
    where
        Self: Send + 'static,
    {
        self.leave();
        self.stay_in_background()
    }

    /// For a player that has its result, and only stays for stragglers: 11 s at most. The game may then go on to its next race.
    ///
    /// One that has no [ending](Player::ending) yet leaves, as by [`close_in_background`](Player::close_in_background).
    pub fn linger_in_background(mut self) -> io::Result<Closing>
    where
        Self: Send + 'static,
    {
        if self.ending().is_none() {
            self.leave();
        }
        self.stay_in_background()
    }

    fn stay_in_background(mut self) -> io::Result<Closing>
    where
        Self: Send + 'static,
    {
        let abandoned = Arc::new(AtomicBool::new(false));
        let is_abandoned = abandoned.clone();
        let stay = move || {
            self.stay_until(|| is_abandoned.load(Relaxed))?;
            Ok(self.ending().cloned())
        };
        let thread = thread::Builder::new().name("skidline leaver".into()).spawn(stay)?;
        Ok(Closing { thread: Some(thread), abandoned })
    }
}

impl Closing {
    /// Whether nobody needs it any longer, so that dropping it takes no time.
    pub fn is_done(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits until it is done, and says how the race ended. A leaver that was needed to the end has the result.
    pub fn wait(mut self) -> io::Result<Option<Ending>> {
        self.join()
    }

    /// As [`Player::abandon`].
    pub fn abandon(self) {
        self.abandoned.store(true, Relaxed);
    }

    fn join(&mut self) -> io::Result<Option<Ending>> {
        let joined = self.thread.take().map_or(Ok(Ok(None)), JoinHandle::join);
        joined.map_err(|_| io::Error::other("the game has panicked"))?
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        let _nobody_to_tell = self.join();
    }
}
