//! One seat's machine as the launcher sees it: an address, a disk, and at most one process.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::net::UdpSocket;

use anyhow::Result;
use skidline_lab::record::{seat_file, trace_file};
use skidline_lab::scenario::Fault;
use skidline_net::{DataFolder, RaceFile, Transport, Udp, if_there};

use super::spawner::Spawner;
use crate::orders::{Orders, Who};
use crate::system::{Cue, bind};
use crate::tail;

pub struct Station {
    /// For its next process.
    orders: Orders,
    /// Held while a process may yet need it, if the system allows, so that the address stays this seat's.
    socket: Option<UdpSocket>,
    /// Sockets that it has moved away from, held so that no other race gets their stray datagrams.
    former_sockets: Vec<UdpSocket>,
    may_restart: bool,
    /// A person has the seat.
    vacated: bool,
    process: Option<Process>,
    /// How many `kill` faults are on.
    kills: usize,
    /// How many `pause` faults are on.
    pauses: usize,
    /// How much of the replay on its disk is in the race's record.
    recorded: u64,
}

struct Process {
    who: Who,
    /// Until it is, a cue could stop it or end it before it has its handlers, so cues wait.
    ready: bool,
    quitting: bool,
}

impl Station {
    pub fn new(orders: Orders, socket: UdpSocket, may_restart: bool) -> Station {
        let (socket, former_sockets) = (Some(socket), Vec::new());
        Station {
            orders,
            socket,
            former_sockets,
            may_restart,
            vacated: false,
            process: None,
            kills: 0,
            pauses: 0,
            recorded: 0,
        }
    }

    /// Whether it has a process that is not paused.
    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.pauses == 0
    }

    pub fn start(&mut self, spawner: &mut Spawner) -> Result<()> {
        if self.vacated {
            return Ok(());
        }
        if self.socket.is_none() {
            // On Windows the port went with the last process. Another program may have taken it since,
            // and Wine can fail to free it. The seat then comes back at a new address.
            let socket = UdpSocket::bind(self.orders.listen).or_else(|_| bind())?;
            self.orders.listen = socket.local_addr()?;
            self.socket = Some(socket);
        }
        if let Some(socket) = &self.socket {
            // What was sent to a seat with no process is lost.
            let mut unread = Udp::new(socket.try_clone()?, Default::default())?;
            while unread.receive(|_| ())? {}
        }
        spawner.spawn(&self.orders, &mut self.socket)?;
        self.process = Some(Process { who: self.orders.who, ready: false, quitting: false });
        self.orders.who.restarts += 1;
        self.socket.take_if(|_| !self.may_restart);
        Ok(())
    }

    /// Gives up its orders and its socket, and so never starts a process.
    pub fn vacate(&mut self) -> Option<(Orders, UdpSocket)> {
        self.vacated = true;
        Some((self.orders.clone(), self.socket.take()?))
    }

    /// The process that followed `restarts` others is ready: it gets the cues that waited.
    pub fn ready(&mut self, restarts: usize, spawner: &Spawner) {
        let current = restarts + 1 == self.orders.who.restarts;
        let Some(process) = self.process.as_mut().filter(|_| current) else { return };
        process.ready = true;
        if process.quitting {
            self.cue(Cue::Quit, spawner);
        }
        if self.pauses > 0 {
            self.cue(Cue::Pause, spawner);
        }
    }

    pub fn exited(&mut self) {
        self.process = None;
    }

    pub fn pause(&mut self, on: bool, spawner: &Spawner) {
        self.pauses = if on { self.pauses + 1 } else { self.pauses - 1 };
        self.cue(if self.pauses > 0 { Cue::Pause } else { Cue::Resume }, spawner);
    }

    pub fn quit(&mut self, spawner: &Spawner) {
        self.process.iter_mut().for_each(|process| process.quitting = true);
        self.cue(Cue::Quit, spawner);
    }

    /// Tells the process, ready or not, that a fault has switched.
    pub fn notify(&self, spawner: &Spawner) {
        self.process.iter().for_each(|process| spawner.cue(process.who, Cue::ReadFaults));
    }

    /// Begins a `kill` fault.
    pub fn kill(&mut self, fault: &Fault, spawner: &mut Spawner) -> Result<()> {
        self.kills += 1;
        self.stop(spawner)?;
        for file in fs::read_dir(&self.orders.data)? {
            let file = file?;
            let age = file.metadata()?.modified()?.elapsed().unwrap_or_default();
            if fault.disk.forgets(age) {
                fs::remove_file(file.path()).or_else(|_| fs::remove_dir_all(file.path()))?;
                if file.path() == DataFolder::new(&self.orders.data).replay_path() {
                    self.recorded = 0;
                }
            }
        }
        if fault.new_address {
            let socket = bind()?;
            self.orders.listen = socket.local_addr()?;
            self.former_sockets.extend(self.socket.replace(socket));
        }
        Ok(())
    }

    /// Ends a `kill` fault.
    pub fn revive(&mut self, spawner: &mut Spawner) -> Result<()> {
        self.kills -= 1;
        let had_a_process = self.orders.who.restarts > 0;
        if self.kills == 0 && had_a_process { self.start(spawner) } else { Ok(()) }
    }

    /// Ends the process, if there is one, and leaves only what belongs in the race's record.
    pub fn close(mut self, spawner: &mut Spawner) -> Result<()> {
        self.stop(spawner)?;
        for file in fs::read_dir(&self.orders.data)? {
            let (file, seat) = (file?, self.orders.who.seat);
            if let Some(name) = file.file_name().to_str().filter(|it| it.starts_with("diverged-")) {
                fs::rename(file.path(), self.orders.folder.join(format!("seat-{seat}.{name}")))?;
            }
        }
        Ok(fs::remove_dir_all(&self.orders.data)?)
    }

    /// Kills the process, and puts the rest of its trace, its replay and its papers in the race's record.
    fn stop(&mut self, spawner: &mut Spawner) -> Result<()> {
        if let Some(process) = self.process.take() {
            spawner.kill(process.who);
        }
        let (data, Orders { folder, who, .. }) =
            (DataFolder::open(&self.orders.data)?, &self.orders);
        tail::salvage(&folder.join(trace_file(who.seat)))?;
        for kind in RaceFile::ALL {
            let (from, Some(name)) = (data.path_of(kind), seat_file(kind, who.seat)) else {
                continue;
            };
            let Some(mut file) = if_there(&from, File::open(&from))? else { continue };
            if kind == RaceFile::Replay {
                let mut kept = File::options().create(true).append(true).open(folder.join(name))?;
                file.seek(SeekFrom::Start(self.recorded))?;
                self.recorded += io::copy(&mut file, &mut kept)?;
            } else {
                io::copy(&mut file, &mut File::create(folder.join(name))?)?;
            }
        }
        Ok(())
    }

    fn cue(&self, cue: Cue, spawner: &Spawner) {
        if let Some(process) = self.process.as_ref().filter(|process| process.ready) {
            spawner.cue(process.who, cue);
        }
    }
}
