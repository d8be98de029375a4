//! Where peers that are freed stay on, so that freeing one blocks nothing and loses no vote.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;

use skidline_net::Player;

use crate::boundary::{Code, fill, guard};
use crate::game::Game;
use crate::transport::IN_CALLBACK;

/// How many peers have been freed, and have yet to release their games.
static STAYING: Mutex<usize> = Mutex::new(0);
static GONE: Condvar = Condvar::new();

fn staying() -> MutexGuard<'static, usize> {
    STAYING.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Releases a game when it is dropped, even if that has broken its contract.
struct Release(Game);

impl Drop for Release {
    fn drop(&mut self) {
        if let Some(release) = self.0.release {
            crate::transport::call_back(|| unsafe { release(self.0.user) });
        }
    }
}

/// Counts one that has a thread of its own. A free that blocks is not counted, or its game could wait for itself.
struct Stay;

impl Stay {
    fn begin() -> Stay {
        *staying() += 1;
        Stay
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        *staying() -= 1;
        GONE.notify_all();
    }
}

pub fn leave(player: Player<Game>) {
    let game = *player.game();
    let mut leaver = (player, Release(game));
    let may_move = game.release.is_some() && !leaver.0.is_done();
    leaver.0.leave();
    if may_move {
        let in_this_order = (leaver, Stay::begin());
        // With no thread to be had, it stays on this one: its vote comes first.
        let _ = thread::Builder::new().name("skidline leaver".into()).spawn(|| {
            IN_CALLBACK.set(true);
            drop(in_this_order);
        });
    }
}

pub fn abandon(player: Player<Game>) {
    let _release = Release(*player.game());
    player.abandon();
}

/// Says how many peers that have been freed are still needed by their races. Don't exit until there are none, or their votes are lost.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn skidline_leavers(count: *mut usize) -> Code {
    unsafe { fill(count, || Ok(*staying())) }
}

/// Blocks until there are none, for 80 s at most. Call it last, once the window is closed.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_leavers_wait() -> Code {
    guard(|| {
        if IN_CALLBACK.get() {
            return Err(Code::Busy.of("a callback can't wait for its own peer"));
        }
        drop(GONE.wait_while(staying(), |count| *count > 0));
        Ok(())
    })
}
