//! The racer as a [`Peer`](skidline_net::Peer) drives it, with its trace file.
//!
//! While the disk keeps up, no datagram leaves before the lines that led to it are written. So
//! whatever another seat saw of this one is in its trace even after SIGKILL, for one write in each
//! tick that sends. A disk that doesn't keep up is not waited for: see [`Spool`]. A peer with a launcher
//! has the same for less: see [`Tail`].

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use skidline_lab::plan::Plan;
use skidline_lab::racer::{Racer, Setup};
use skidline_lab::trace::{End, Entry, Line, Outcome, Writer, open_if_a_trace};
use skidline_net::{Endpoint, Spool, fresh_key, now};
use skidline_sync::{
    Abandonment, Divergence, Ending, FRAMES_PER_SECOND, Life, Roster, Seat, Statement, Tick, Time,
};
use skidline_terminal::warn;
use skidline_watch::{Broadcast, Udp};

use super::machine::{Lateness, RealMachine};
use crate::impaired::Stamper;
use crate::system::{cpu_time, peak_rss_kb};
use crate::tail::Tail;

/// How long a process that is ending waits for the disk to take the rest of its trace.
const LAST_LINES: Duration = Duration::from_secs(5);

/// A trace file. If the disk fails it ends early, and the race goes on.
pub struct TraceFile {
    path: PathBuf,
    writer: Writer<Box<dyn Write>>,
    spool: Spool,
    has_warned: bool,
    pub started: Time,
}

impl TraceFile {
    /// Opens it, and adds this process's `start`.
    pub fn start(path: &Path, clock: Option<String>) -> TraceFile {
        let spool = spool_to(path);
        TraceFile::begin(path, clock, Box::new(spool.clone()), spool)
    }

    /// For a process whose real trace has ended.
    pub fn nowhere() -> TraceFile {
        TraceFile::start(if cfg!(windows) { "NUL" } else { "/dev/null" }.as_ref(), None)
    }

    /// As [`start`](Self::start), for a process whose launcher will salvage its tail.
    pub fn start_with_tail(path: &Path) -> io::Result<TraceFile> {
        let length = open_if_a_trace(path)?.metadata()?.len();
        let spool = spool_to(path);
        Ok(TraceFile::begin(path, None, Box::new(Tail::new(path, length, spool.clone())?), spool))
    }

    fn begin(path: &Path, clock: Option<String>, out: Box<dyn Write>, spool: Spool) -> TraceFile {
        let writer = Writer::new(out);
        let mut trace =
            TraceFile { path: path.into(), writer, spool, has_warned: false, started: now() };
        trace.write(&Line { t: trace.started.0, entry: Entry::Start { clock } });
        trace
    }

    /// Adds the `end` of a process that found the result in its data folder. Gives as [`close`](Self::close).
    pub fn end_at_once(mut self, statement: &Statement) -> bool {
        let (outcome, cpu_us) = (Outcome::of(statement), cpu_time().as_micros() as u64);
        let end = End { outcome, sent_bytes: 0, cpu_us, wake_late_us: None, rss_kb: None };
        self.write(&Line { t: now().0, entry: Entry::End(end) });
        self.close()
    }

    /// Says whether all of it was written, and warns if not.
    pub fn close(&mut self) -> bool {
        self.writer.close().expect("a spool never fails");
        self.spool.drain(LAST_LINES).map_err(|error| self.warn(error)).is_ok()
    }

    pub fn write(&mut self, line: &Line) {
        self.writer.write(line).expect("a spool never fails");
    }

    fn flush(&mut self) {
        self.writer.flush().expect("a spool never fails");
        self.spool.progress().map_or_else(|error| self.warn(error), drop);
    }

    fn warn(&mut self, error: std::io::Error) {
        if !std::mem::replace(&mut self.has_warned, true) {
            warn!("warning: the trace is not saved: {}: {error}", self.path.display());
        }
    }
}

fn spool_to(path: &Path) -> Spool {
    let path = path.to_owned();
    Spool::new(move || open_if_a_trace(&path))
}

pub struct Traced {
    pub racer: Racer<RealMachine>,
    pub trace: TraceFile,
    /// The scenario's network, unless the real one is to be used as it is.
    pub stamper: Option<Stamper>,
    broadcast: Option<Broadcast<Udp>>,
}

impl Traced {
    pub fn new(
        plan: &Plan,
        seat: Seat,
        restarts: usize,
        life: Life,
        mut trace: TraceFile,
    ) -> Result<Traced> {
        trace.writer.seats = plan.seats();
        let setup = Setup { seat, restarts, life, checked: None, twin: None };
        Ok(Traced {
            racer: Racer::new(plan, setup, RealMachine)?,
            trace,
            stamper: None,
            broadcast: None,
        })
    }

    /// Feeds spectators at `address`. Gives the port's own address.
    pub fn feed(&mut self, address: SocketAddr, hold_back: Duration) -> Result<SocketAddr> {
        let udp = Udp::bind(address).with_context(|| format!("can't feed from {address}"))?;
        let (address, secret) = (udp.address()?, fresh_key().expose_seed());
        self.broadcast = Some(Broadcast::new(self.racer.roster(), udp, hold_back, secret));
        Ok(address)
    }

    /// Stays until its spectators have the end of the race.
    pub fn see_off_spectators(&mut self) {
        while self.broadcast.as_mut().is_some_and(|it| it.linger(self.racer.own_time())) {
            std::thread::sleep(Duration::from_secs(1) / FRAMES_PER_SECOND as u32);
        }
    }

    /// Writes the `end` line, if the race is over.
    pub fn end(&mut self, lateness: &Lateness) {
        let Some(end) = self.racer.end() else { return };
        let end = End {
            cpu_us: cpu_time().as_micros() as u64,
            wake_late_us: Some(lateness.summary()),
            rss_kb: peak_rss_kb(),
            ..end
        };
        self.trace.write(&Line { t: now().0, entry: Entry::End(end) });
    }
}

/// The racer reads the clock for itself, and has a bot at the controls.
impl Endpoint for Traced {
    fn roster(&self) -> &Roster {
        self.racer.roster()
    }

    fn rulings(&self) -> Option<skidline_sync::Rulings> {
        Some(self.racer.node().rulings())
    }

    fn recall_start(&mut self) {
        self.racer.recall_start();
    }

    fn recall_result(&mut self, result: skidline_sync::RaceResult) {
        let _it_has_been_verified = self.racer.recall_result(result);
    }

    fn recall_replay(&mut self, replay: &skidline_sync::Replay) {
        self.racer.recall_replay(replay);
    }

    fn woken_late(&mut self, by: Duration) {
        self.racer.woken_late(by);
    }

    fn await_disk(&mut self, awaits: bool) {
        self.racer.await_disk(awaits);
    }

    fn receive(&mut self, _now: Time, arrived: Time, datagram: &[u8]) -> Option<Seat> {
        self.racer.receive(arrived, datagram)
    }

    fn tick(&mut self, _now: Time, mut send: impl FnMut(Seat, &[u8])) -> Tick {
        let mut sent = false;
        let tick = self.racer.tick(|lane, to, datagram| {
            sent = true;
            match &mut self.stamper {
                Some(stamper) => stamper.stamp(lane, to, datagram, |envelope| send(to, envelope)),
                None => send(to, datagram),
            }
        });
        self.racer.lines().for_each(|line| self.trace.write(&line));
        if sent {
            self.trace.flush();
        }
        // Only now do the datagrams leave. Their due times were fixed before the physics.
        drop(send);
        if let Some(broadcast) = &mut self.broadcast {
            let bytes = broadcast.tick(self.racer.node(), self.racer.own_time());
            self.stamper.iter_mut().for_each(|stamper| stamper.send_aside(bytes));
        }
        tick
    }

    fn locate(&mut self, seat: Seat, known: Option<SocketAddr>) -> Option<SocketAddr> {
        self.racer.locate(seat, known)
    }

    fn ending(&self) -> Option<&Ending> {
        self.racer.ending()
    }

    fn late_proof(&self) -> Option<skidline_sync::LateProof> {
        self.racer.node().late_proof()
    }

    fn abandonment(&self) -> Option<&Abandonment> {
        self.racer.node().abandonment()
    }

    fn holdup_record(&self) -> Option<&Abandonment> {
        self.racer.node().holdup_record()
    }

    fn last_divergence(&self) -> Option<&Divergence> {
        self.racer.last_divergence()
    }

    fn footage(&self) -> Option<&std::sync::Arc<skidline_sync::Footage>> {
        self.racer.node().footage()
    }

    fn take_replay(&mut self) -> Vec<u8> {
        self.racer.take_replay()
    }
}
