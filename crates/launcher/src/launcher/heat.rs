//! One race of a run: its stations, and the timetable of its starts and faults.

use std::fs::{self, File};
use std::io::Write;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use skidline_lab::network;
use skidline_lab::plan::Plan;
use skidline_lab::record::{FAULTS_FILE, FaultLine, PLAYED_FILE, Record, write_outages};
use skidline_lab::scenario::FaultKind;
use skidline_lab::timetable::{Step, Timetable};
use skidline_net::now;
use skidline_sync::{FRAMES_PER_SECOND, Frame, PerSeat, Seat, Seats, Time};

use super::spawner::Spawner;
use super::station::Station;
use crate::orders::{Bulletin, News, Orders, Who};
use crate::system::{bind, explain};

/// A race with no news for this long has hung: it is well past every timeout of the protocol.
const HUNG_AFTER: Duration = Duration::from_secs(90);

pub struct Heat {
    plan: Plan,
    folder: PathBuf,
    stations: Vec<Station>,
    timetable: Timetable,
    /// The seats whose first process is yet to report.
    awaited: Seats,
    /// The newest frame reported shown.
    shown: Option<Frame>,
    finished: bool,
    launched: Time,
    last_news: Time,
}

impl Heat {
    /// Makes the race's folder and sockets. Its processes start as their steps come due.
    pub fn launch(race: usize, plan: Plan, folder: PathBuf) -> Result<Heat> {
        Record::new(plan.roster.clone(), Some(plan.scenario.to_toml())).write(&folder)?;
        let sockets = plan.roster.seats().iter().map(|_| bind()).collect::<Result<Vec<_>>>()?;
        let addresses = sockets.iter().map(|socket| socket.local_addr());
        let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
        let launched = now();
        let killed = plan.scenario.named_by(|fault| fault.kind == FaultKind::Kill);
        let stations = plan.roster.seats().iter().zip(sockets).map(|(seat, socket)| {
            let data = folder.join(format!("seat-{seat}.data"));
            let orders = Orders {
                launcher_pid: std::process::id(),
                who: Who { race, seat, restarts: 0 },
                seed: plan.seed.0,
                launched_us: launched.0,
                folder: folder.clone(),
                recordings_in: plan.scenario.recordings_in.clone(),
                data,
                listen: addresses[seat.index()],
                addresses: PerSeat::from_fn(|seat| addresses.get(seat.index()).copied()),
            };
            Station::new(orders, socket, killed.contains(seat))
        });
        let stations = stations.collect();
        let awaited = plan.roster.seats() - plan.scenario.absent();
        let timetable = Timetable::new(&plan, launched);
        let (shown, finished, last_news) = (None, false, launched);
        Ok(Heat {
            plan,
            folder,
            stations,
            timetable,
            awaited,
            shown,
            finished,
            launched,
            last_news,
        })
    }

    /// Leaves `seat` to a person, and gives the caller what its process would have been given.
    pub fn vacate(&mut self, seat: Seat) -> Result<(Orders, UdpSocket)> {
        fs::write(self.folder.join(PLAYED_FILE), "")?;
        self.awaited.remove(seat);
        self.stations[seat.index()].vacate().context("the seat has no socket")
    }

    /// When [`step`](Heat::step) next has something to do.
    pub fn next_step(&self) -> Option<Time> {
        self.timetable.due()
    }

    /// Takes the first step of the timetable.
    pub fn step(&mut self, spawner: &mut Spawner) -> Result<()> {
        self.last_news = now();
        match self.timetable.take(now()) {
            Some(Step::Start(seat)) => self.stations[seat.index()].start(spawner),
            Some(Step::Switch { on, fault }) => self.switch(fault, on, spawner),
            None => Ok(()),
        }
    }

    pub fn hear(&mut self, bulletin: Bulletin, spawner: &Spawner) {
        let (seat, t) = (bulletin.who.seat, Time(bulletin.t));
        self.last_news = now();
        match bulletin.news {
            News::Ready => {
                self.stations[seat.index()].ready(bulletin.who.restarts, spawner);
                if self.awaited == seat.into() {
                    self.timetable.all_started(t);
                }
                self.awaited.remove(seat);
            }
            News::Showed(frame) => {
                if self.shown.is_none() {
                    self.timetable.first_shown(t);
                }
                self.shown = self.shown.max(Some(frame));
            }
            News::Finished if !self.finished => {
                self.finished = true;
                self.timetable.finished(t);
            }
            News::Finished | News::WokenLate => {}
        }
    }

    pub fn exited(&mut self, seat: Seat) {
        self.stations[seat.index()].exited();
    }

    /// Whether it has shown its first frame, and not yet settled its last.
    pub fn is_racing(&self) -> bool {
        self.shown.is_some() && !self.finished
    }

    /// How far along it is, from 0 to 1.
    pub fn progress(&self) -> f64 {
        let frames = self.plan.scenario.seconds * f64::from(FRAMES_PER_SECOND);
        self.shown.map_or(0.0, |frame| (f64::from(frame.0) / frames).min(1.0))
    }

    /// Whether no process runs, and none will again.
    pub fn is_over(&self) -> bool {
        !self.stations.iter().any(Station::is_running) && !self.timetable.expects_a_process()
    }

    pub fn has_hung(&self) -> bool {
        now() - self.last_news > HUNG_AFTER && !self.timetable.expects_a_process()
    }

    /// Ends what is left of it, such as a process that is paused for good.
    pub fn close(self, spawner: &mut Spawner) -> Result<()> {
        write_outages(&self.folder, &network::outages(&self.plan, self.launched, now()))?;
        let closed = self.stations.into_iter().try_for_each(|station| station.close(spawner));
        closed.with_context(|| self.folder.display().to_string())
    }

    fn switch(&mut self, index: usize, on: bool, spawner: &mut Spawner) -> Result<()> {
        let fault = &self.plan.scenario.faults[index];
        self.log(index, on)?;
        for (seat, station) in self.plan.roster.seats().iter().zip(&mut self.stations) {
            match fault.kind {
                // Each sender loses or delays its own datagrams, so all must know.
                FaultKind::Cut | FaultKind::Delay => station.notify(spawner),
                _ if !fault.seats.contains(seat) => {}
                FaultKind::Absent => {}
                FaultKind::Pause => station.pause(on, spawner),
                FaultKind::Hitch if self.plan.scenario.pauses(fault, seat) => {
                    station.notify(spawner);
                    station.pause(on, spawner);
                }
                FaultKind::Quit => station.quit(spawner),
                FaultKind::Kill if on => station.kill(fault, spawner)?,
                FaultKind::Kill => station.revive(spawner)?,
                FaultKind::Transfer
                | FaultKind::Hitch
                | FaultKind::Clock
                | FaultKind::Glitch
                | FaultKind::Diverge
                | FaultKind::Lie => {
                    station.notify(spawner);
                }
            }
        }
        Ok(())
    }

    /// Adds a line to `faults.jsonl`.
    fn log(&self, fault: usize, on: bool) -> Result<()> {
        let mut file =
            File::options().append(true).open(self.folder.join(FAULTS_FILE)).map_err(explain)?;
        let line = serde_json::to_string(&FaultLine { t: now().0, fault, on, clock: None })? + "\n";
        Ok(file.write_all(line.as_bytes())?)
    }
}

#[cfg(test)]
mod tests;
