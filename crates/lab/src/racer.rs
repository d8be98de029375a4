//! One seat's process without its I/O: a session, the kart game, a bot and the seat's own faults.
//!
//! The simulator and real processes both run this, unchanged. Every time that goes in or comes out
//! is on the machine's clock; only the session sees the seat's skewed one. The host writes the
//! trace's `start` and `end` lines, and carries the datagrams through the network model.

mod clock;
mod recorder;

use std::time::Duration;

use skidline_kart::Bot;
use skidline_sync::{
    CheckedSignatures, Ending, Frame, Life, Roster, Seat, Seats, Session, SetupError, Status, Tick,
    Time, Wake,
};

use crate::liar::Liar;
use crate::network::{HEADER_BYTES, Lane};
use crate::plan::Plan;
use crate::record::FaultLine;
use crate::scenario::{Fault, FaultKind};
use crate::trace::{End, Entry, Line, Outcome};
use clock::SeatClock;
use recorder::Recorder;

/// A frame and a half.
const MISSED_REFRESH: Duration = Duration::from_millis(25);

/// The machine under a racer: a real one, or the simulator's.
pub trait Machine {
    /// Its monotonic clock.
    fn now(&self) -> Time;
    /// Spends this much CPU time on physics.
    fn burn(&mut self, cpu: Duration);
    /// The session has just done `count` public-key operations. A real machine has paid for them.
    fn charge_key_operations(&mut self, _count: u64) {}
}

/// Which process a racer is.
pub struct Setup {
    pub seat: Seat,
    /// How many processes the seat had before.
    pub restarts: usize,
    pub life: Life,
    /// Shared by the racers of one simulated race.
    pub checked: Option<CheckedSignatures>,
}

/// One life of one seat.
pub struct Racer<M: Machine> {
    session: Session<Recorder<M>>,
    bot: Bot,
    liar: Option<Liar>,
    clock: SeatClock,
    started: Time,
    /// The scenario's faults by index; `None` for those of other seats.
    faults: Vec<Option<Fault>>,
    work: Work,
    sent_bytes: u64,
    /// When the last frame was shown, and the last `wait` since.
    shown: Option<(Time, Option<(Frame, Seats)>)>,
}

/// The time spent in calls to the session.
#[derive(Default)]
struct Work {
    key_operations: u64,
    /// A wake-up is the datagrams taken in and the tick that follows them.
    this_wake_up: Duration,
    longest_since_show: Duration,
    total: Duration,
}

impl<M: Machine> Racer<M> {
    /// Starts a process of `plan` now.
    pub fn new(plan: &Plan, setup: Setup, machine: M) -> Result<Racer<M>, SetupError> {
        let Setup { seat, restarts, life, checked } = setup;
        let (scenario, started) = (&plan.scenario, machine.now());
        let origin = plan.clock_origin(seat, restarts);
        let (roster, key) = (plan.roster.clone(), plan.keys[seat].clone());
        let setup =
            skidline_sync::Setup { roster, key, life, config: plan.config.clone(), checked };
        let own = |fault: &Fault| fault.seats.contains(seat).then(|| fault.clone());
        let mut session = Session::new(Recorder::new(plan, seat, machine), setup, origin)?;
        let liar = Liar::new(plan, seat, session.insight());
        session.game_mut().keeps_checkpoints = liar.is_some();
        Ok(Racer {
            session,
            bot: Bot::new(plan.bot_seed(seat), scenario.game.presses_per_s),
            liar,
            clock: SeatClock::new(started, origin, scenario.seat(seat).clock_ppm),
            started,
            faults: scenario.faults.iter().map(own).collect(),
            work: Work::default(),
            sent_bytes: 0,
            shown: None,
        })
    }

    /// As [`Session::receive`].
    pub fn receive(&mut self, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        let began = self.machine().now();
        let now = self.clock.read(began);
        let censored = self.liar.as_mut().and_then(|liar| liar.incoming(now, datagram));
        let datagram = censored.as_deref().unwrap_or(datagram);
        let sender = self.session.receive(now, self.clock.read(arrived), datagram);
        self.account(began);
        sender
    }

    /// As [`Session::tick`], with the bot at the controls. `send` is dropped when the session drops it.
    pub fn tick(&mut self, mut send: impl FnMut(Lane, Seat, &[u8])) -> Tick {
        let began = self.machine().now();
        let now = self.clock.read(began);
        let button = self.bot.button(Time(0) + (began - self.started));
        let (sent_bytes, liar) = (&mut self.sent_bytes, &mut self.liar);
        let mut wire = move |lane, to, datagram: &[u8]| {
            *sent_bytes += (datagram.len() + HEADER_BYTES) as u64;
            send(lane, to, datagram);
        };
        if let Some(liar) = liar {
            liar.tick(now, self.session.insight(), &mut wire);
            if let Some(own) = liar.dictate(now, button.into(), self.session.insight()) {
                self.session.receive(now, now, &own);
            }
        }
        let mut tick = self.session.tick(now, button, move |to, datagram: &[u8]| match liar {
            Some(liar) => liar.outgoing(now, to, datagram, &mut wire),
            None => wire(Lane::Uplink, to, datagram),
        });
        self.account(began);
        self.close_wake_up(tick.show);
        self.note_wait(began, &tick);
        self.brief_liar(now);
        tick.wake = tick.wake.map(|wake| self.machine_wake(now, wake));
        tick
    }

    /// Takes the next line of `faults.jsonl`. A new process is given all the earlier lines too.
    ///
    /// Tick soon after one that names this seat: the last wake-up time may no longer be right.
    pub fn apply(&mut self, line: &FaultLine) {
        let Some(Some(fault)) = self.faults.get(line.fault) else { return };
        // What happens once, and happened to an earlier process, is over.
        let strikes = line.on && line.t >= self.started.0;
        match fault.kind {
            FaultKind::Clock if strikes => self.clock.jump(fault.span()),
            FaultKind::Glitch if strikes => self.session.game_mut().glitch(),
            FaultKind::Diverge => self.session.game_mut().diverge(line.on),
            FaultKind::Lie => {
                let now = self.clock.read(self.machine().now());
                self.liar.iter_mut().for_each(|liar| liar.set_fault(now, line.fault, line.on));
            }
            _ => {}
        }
    }

    /// As [`Session::roster`].
    pub fn roster(&self) -> &Roster {
        self.session.roster()
    }

    /// As [`Session::recall_start`].
    pub fn recall_start(&mut self) {
        self.session.recall_start();
    }

    /// The player quits politely. Keep ticking.
    pub fn leave(&mut self) {
        self.session.leave();
    }

    /// Takes the trace's lines since the last call.
    pub fn lines(&mut self) -> impl Iterator<Item = Line> {
        self.session.game_mut().lines.drain(..)
    }

    /// As [`Session::take_replay`].
    pub fn take_replay(&mut self) -> Vec<u8> {
        self.session.take_replay()
    }

    /// Whether it has settled the last frame.
    pub fn has_finished(&self) -> bool {
        self.session.game().finished
    }

    /// As [`Session::last_divergence`].
    pub fn last_divergence(&self) -> Option<&skidline_sync::Divergence> {
        self.session.last_divergence()
    }

    /// As [`Session::ending`].
    pub fn ending(&self) -> Option<&Ending> {
        self.session.ending()
    }

    /// The trace's `end`, to write once any result is saved. Its `cpu_us` is the time spent in the
    /// session, for a host that knows no better.
    pub fn end(&self) -> Option<End> {
        let outcome = match self.ending()? {
            Ending::Finished(_) => Outcome::Finished,
            Ending::Void(_) => Outcome::Void,
            Ending::Removed(_) => Outcome::Removed,
            Ending::Left => Outcome::Left,
            Ending::NoQuorum => Outcome::NoQuorum,
        };
        let (sent_bytes, cpu_us) = (self.sent_bytes, self.work.total.as_micros() as u64);
        Some(End { outcome, sent_bytes, cpu_us, wake_late_us: None, rss_kb: None })
    }

    pub fn machine(&self) -> &M {
        &self.session.game().machine
    }

    pub fn machine_mut(&mut self) -> &mut M {
        &mut self.session.game_mut().machine
    }

    /// Counts the call into the session that began then.
    fn account(&mut self, began: Time) {
        let done = self.session.public_key_operations();
        let fresh = done - std::mem::replace(&mut self.work.key_operations, done);
        self.machine_mut().charge_key_operations(fresh);
        self.work.this_wake_up += self.machine().now() - began;
    }

    fn close_wake_up(&mut self, shown: Option<Frame>) {
        let took = std::mem::take(&mut self.work.this_wake_up);
        self.work.total += took;
        self.work.longest_since_show = self.work.longest_since_show.max(took);
        if let Some(frame) = shown {
            self.session.game_mut().show(frame, std::mem::take(&mut self.work.longest_since_show));
        }
    }

    /// Goes by the time, because a screen can stand still without [`Status::Stalled`].
    fn note_wait(&mut self, now: Time, tick: &Tick) {
        if tick.show.is_some() {
            self.shown = Some((now, None));
        } else if let Some((shown, noted)) = &mut self.shown
            && now - *shown >= MISSED_REFRESH
            && !matches!(tick.status, Status::Finishing | Status::Ended)
        {
            let (frame, seats) = self.session.waiting_for();
            if noted.replace((frame, seats)) != Some((frame, seats)) {
                self.session.game_mut().record(Entry::Wait { frame, seats });
            }
        }
    }

    /// Gives a liar any new checkpoint's state, and the trace its attempts.
    fn brief_liar(&mut self, now: Time) {
        let racing = self.ending().is_none();
        let Some(liar) = self.liar.as_mut().filter(|_| racing) else { return };
        if let Some((frame, saved)) = self.session.game_mut().checkpoint.take() {
            let history = self.session.insight().history.save(frame).unwrap_or_default();
            liar.remember(frame, &saved, &history);
        }
        let recorder = self.session.game_mut();
        liar.tally(now).for_each(|entry| recorder.record(entry));
    }

    /// The sooner of the session's wake-up and the liar's, on the machine's clock.
    fn machine_wake(&self, now: Time, wake: Wake) -> Wake {
        let wake = self.liar.as_ref().map_or(wake, |liar| liar.wake(now, wake));
        Wake { at: self.clock.when(wake.at), ..wake }
    }
}
