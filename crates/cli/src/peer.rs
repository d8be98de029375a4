//! `peer`, and the processes of `race`: the lab's racer on a real socket and a real clock.

mod by_hand;
mod launched;
mod machine;
mod settings;
mod traced;

use anyhow::{Context, Result};
use skidline_lab::trace::Outcome;
use skidline_net::{Peer, Transport, now};
use skidline_sync::Tick;
use skidline_terminal::Flag;

use crate::system::watch_pauses;
pub use by_hand::{PeerArgs, by_hand};
pub use launched::launched;
use machine::Lateness;
pub use settings::Settings;
use traced::Traced;

/// What one kind of peer does around each tick.
trait Hooks<T> {
    fn before_tick(&mut self, _peer: &mut Peer<Traced, T>) -> Result<()> {
        Ok(())
    }
    fn after_tick(&mut self, _racer: &Traced, _tick: &Tick) -> Result<()> {
        Ok(())
    }
    /// The race is over for this seat, and any result is on disk.
    fn ended(&mut self, _outcome: Outcome) {}
}

/// Races and lingers, leaving politely when `quit` is raised.
fn drive<T: Transport>(
    mut peer: Peer<Traced, T>,
    quit: &Flag,
    hooks: &mut impl Hooks<T>,
) -> Result<()> {
    let mut was_paused = watch_pauses()?;
    let mut lateness = Lateness::new();
    let mut ended = false;
    loop {
        if quit.take() {
            peer.session_mut().racer.leave();
        }
        hooks.before_tick(&mut peer)?;
        let tick = peer.tick(()).context("the socket or the data folder failed")?;
        hooks.after_tick(peer.session(), &tick)?;
        if !ended && peer.ending().is_some() {
            ended = true;
            peer.session_mut().end(&lateness).into_iter().for_each(|outcome| hooks.ended(outcome));
        }
        peer.session_mut().trace.check()?;
        let Some(wake) = tick.wake else { return Ok(()) };
        let due = wake.at.max(now());
        peer.wait(wake)?;
        // Being stopped is a fault of the scenario, not of the machine's scheduler.
        if !was_paused() {
            lateness.record(due, now());
        }
    }
}
