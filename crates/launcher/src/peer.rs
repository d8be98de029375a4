//! `peer`, and the processes of `race`: the lab's racer on a real socket and a real clock.

mod holds;
mod launched;
mod machine;
mod traced;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use anyhow::{Context, Result};
use skidline_lab::trace::{Line, Outcome};
use skidline_net::{DataFile, Endpoint, Peer, Transport, now};
use skidline_sync::{Ending, Tick};
use skidline_terminal::{Flag, Warnings};

use crate::system::{sit_out_pause, thread_cpu_time, watch_pauses};
use holds::Holds;
pub use launched::launched;
use machine::{Lateness, RealMachine};
pub use traced::{TraceFile, Traced};

/// What one kind of peer does around each tick.
pub trait Hooks<T> {
    fn before_tick(&mut self, _peer: &mut Peer<Traced, T>) -> Result<()> {
        Ok(())
    }
    fn after_tick(&mut self, _racer: &Traced, _tick: &Tick) -> Result<()> {
        Ok(())
    }
    /// It is called at each tick for as long as the machine keeps waking this process late.
    fn woken_late(&mut self) -> Result<()> {
        Ok(())
    }
    fn leaving(&mut self) {}
    /// There is a record of abandonment on disk.
    fn abandoned(&mut self) {}
    /// The race is over for this seat, and any result is on disk or has been warned of.
    fn ended(&mut self, _outcome: Outcome, _ending: &Ending) {}
}

/// Races and lingers, leaving politely when `quit` is raised. Says whether the trace is whole.
pub fn drive<T: Transport>(
    mut peer: Peer<Traced, T>,
    quit: &Flag,
    hooks: &mut impl Hooks<T>,
) -> Result<bool> {
    let (tell, game_holds) = mpsc::channel();
    let Some(mut driver) = peer.session_mut().racer.split_off(RealMachine) else {
        return talk(peer, quit, hooks, &game_holds);
    };
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut holds = Holds::new(now(), thread_cpu_time);
            while let Some(at) = driver.next_refresh().filter(|_| !done.load(Relaxed)) {
                let at_work = holds.handle_sleep(now(), at);
                thread::sleep(at - now());
                sit_out_pause();
                for line in at_work.into_iter().chain(holds.handle_wake(now())) {
                    tell.send(line).expect("the receiver outlives this thread");
                }
                driver.refresh();
            }
        });
        let talked = catch_unwind(AssertUnwindSafe(|| talk(peer, quit, hooks, &game_holds)));
        done.store(true, Relaxed);
        talked.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// Lingers with a recalled result, and writes nothing.
pub fn pass_on<T: Transport>(
    mut racer: Traced,
    mut line: T,
    quit: &Flag,
    mut before_tick: impl FnMut(&mut Traced, &mut T) -> Result<()>,
) -> Result<()> {
    line.introduce(racer.roster());
    while !quit.is_raised() {
        before_tick(&mut racer, &mut line)?;
        let mut homes = Vec::new();
        line.receive(|it| {
            homes.extend(racer.receive(now(), it.at, it.bytes).zip(Some(it.source)))
        })?;
        homes.into_iter().for_each(|(seat, source)| line.follow(seat, source));
        let Some(wake) = racer.tick(now(), |to, bytes| line.send(to, bytes)).wake else {
            racer.see_off_spectators();
            break;
        };
        line.flush();
        line.wait(wake)?;
    }
    Ok(())
}

/// The thread that talks. Unless the game has a thread of its own, it does everything.
fn talk<T: Transport>(
    mut peer: Peer<Traced, T>,
    quit: &Flag,
    hooks: &mut impl Hooks<T>,
    game_holds: &Receiver<Line>,
) -> Result<bool> {
    let mut was_paused = watch_pauses()?;
    let mut holds = Holds::new(peer.session().trace.started, thread_cpu_time);
    let mut lateness = Lateness::new();
    let (mut warnings, mut told, mut ended) = (Warnings::default(), false, false);
    let mut left = false;
    loop {
        if !left && quit.is_raised() {
            left = true;
            hooks.leaving();
            peer.session_mut().racer.leave();
        }
        hooks.before_tick(&mut peer)?;
        let tick = peer.tick().context("the socket failed")?;
        hooks.after_tick(peer.session(), &tick)?;
        if lateness.is_too_late() {
            hooks.woken_late()?;
        }
        warnings.update(peer.unsaved());
        let is_unsaved = peer.unsaved().iter().any(|it| it.file == DataFile::Abandonment);
        if peer.abandonment().is_some() && !is_unsaved {
            hooks.abandoned();
        }
        // Whoever reads an `end` may look for the result, so a slow disk gets all of its time first.
        if !ended && peer.ending().is_some() && !peer.is_saving() {
            ended = true;
            peer.session_mut().end(&lateness);
        }
        if !told && let Some((ending, end)) = peer.ending().zip(peer.session().racer.end()) {
            told = true;
            hooks.ended(end.outcome, ending);
        }
        let Some(wake) = tick.wake else {
            let is_whole = peer.session_mut().trace.close();
            peer.session_mut().see_off_spectators();
            return Ok(is_whole);
        };
        let mut next = peer.session_mut().racer.tick_screen(wake).or(Some(wake));
        while let Some(wake) = next {
            let asleep = now();
            let (due, at_work) = (wake.at.max(asleep), holds.handle_sleep(asleep, wake.at));
            if peer.session().racer.has_one_thread() {
                thread::sleep(wake.at - now());
            } else {
                peer.wait(wake)?;
            }
            // Being stopped is a fault of the scenario, not of the machine's scheduler.
            let (is_fault, woken) = (was_paused(), now());
            if !is_fault {
                lateness.record(due, woken);
            }
            let held =
                at_work.into_iter().chain(holds.handle_wake(woken)).chain(game_holds.try_iter());
            held.filter(|_| !ended).for_each(|line| peer.session_mut().trace.write(&line));
            // What cuts a sleep short is a signal, and may be a cue.
            let is_calm = !is_fault && woken >= due;
            next = is_calm.then(|| peer.session_mut().racer.tick_screen(wake)).flatten();
        }
    }
}
