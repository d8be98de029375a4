//! Where players that are dropped stay on, so that dropping one blocks nothing and loses no vote.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use skidline_sync::Game;

use crate::{Closing, Player};

/// Runs each player that is dropped on a thread of its own, for as long as the rest need its vote.
///
/// Keep one until the program exits, and close the window first: dropping it waits for them all, 80 s at most.
#[derive(Default)]
pub struct Leavers(Arc<Mutex<Vec<Closing>>>);

pub(crate) struct Adoption<G: Game> {
    leavers: Weak<Mutex<Vec<Closing>>>,
    /// Chosen where the game is known to be `Send`, as a destructor can't ask.
    close: fn(Player<G>) -> io::Result<Closing>,
}

/// A field that its owner's destructor may move out.
pub(crate) struct Movable<T>(pub Option<T>);

impl Leavers {
    /// From now on, dropping `player` returns at once, wherever that happens. Its game's physics then runs on another thread.
    pub fn adopt<G: Game>(&self, player: &mut Player<G>)
    where
        Player<G>: Send + 'static,
    {
        let (leavers, close) = (Arc::downgrade(&self.0), Player::close_in_background);
        player.adoption = Some(Adoption { leavers, close });
    }

    /// Whether no race needs any of them, so that dropping this takes no time.
    pub fn is_done(&self) -> bool {
        self.lock().iter().all(Closing::is_done)
    }

    /// Blocks until then.
    pub fn wait(&self) {
        let staying = std::mem::take(&mut *self.lock());
        drop(staying);
    }

    /// As [`Player::abandon`], for each that has been dropped.
    pub fn abandon(&self) {
        self.lock().drain(..).for_each(Closing::abandon);
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Closing>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<G: Game> Adoption<G> {
    /// With no leavers or no thread to be had, the player stays on this thread: its vote comes first.
    pub fn take_in(self, player: Player<G>) {
        let Some(leavers) = self.leavers.upgrade().map(Leavers) else { return };
        let closing = (self.close)(player);
        leavers.lock().retain(|it| !it.is_done());
        leavers.lock().extend(closing);
    }
}

impl<T> Deref for Movable<T> {
    type Target = T;
    fn deref(&self) -> &T {
        self.0.as_ref().expect("only a destructor takes it")
    }
}

impl<T> DerefMut for Movable<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("only a destructor takes it")
    }
}
