//! One seat's machine as the launcher sees it: an address, a disk, and at most one process.

use std::fs::{self, File};
use std::io;
use std::net::UdpSocket;

use anyhow::Result;
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use skidline_lab::record::{replay_file, result_file};
use skidline_lab::scenario::Fault;
use skidline_net::{DataFolder, Transport, Udp};

use super::spawner::Spawner;
use crate::orders::{Orders, READ_FAULTS};
use crate::system::bind;

pub struct Station {
    /// For its next process.
    orders: Orders,
    /// Held while a process may yet need it, so that the address stays this seat's.
    socket: Option<UdpSocket>,
    /// Sockets that it has moved away from, held so that no other race gets their stray datagrams.
    former_sockets: Vec<UdpSocket>,
    may_restart: bool,
    process: Option<Process>,
    /// How many `kill` faults are on.
    kills: usize,
    /// How many `pause` faults are on.
    pauses: usize,
}

struct Process {
    pid: Pid,
    /// Until it is, a signal could stop it or end it before it has its handlers, so signals wait.
    ready: bool,
    quitting: bool,
}

impl Station {
    pub fn new(orders: Orders, socket: UdpSocket, may_restart: bool) -> Station {
        let (socket, former_sockets) = (Some(socket), Vec::new());
        Station { orders, socket, former_sockets, may_restart, process: None, kills: 0, pauses: 0 }
    }

    /// Whether it has a process that is not paused.
    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.pauses == 0
    }

    pub fn start(&mut self, spawner: &mut Spawner) -> Result<()> {
        let Some(socket) = &self.socket else { return Ok(()) };
        // What was sent to a seat with no process is lost.
        let mut unread = Udp::new(socket.try_clone()?, Default::default())?;
        while unread.receive(|_| ())? {}

        let pid = spawner.spawn(&self.orders, socket)?;
        self.process = Some(Process { pid, ready: false, quitting: false });
        self.orders.who.restarts += 1;
        self.socket.take_if(|_| !self.may_restart);
        Ok(())
    }

    /// Gives up its orders and its socket, and so never starts a process.
    pub fn vacate(&mut self) -> Option<(Orders, UdpSocket)> {
        Some((self.orders.clone(), self.socket.take()?))
    }

    /// The process that followed `restarts` others is ready: it gets the signals that waited.
    pub fn ready(&mut self, restarts: usize, spawner: &Spawner) {
        let current = restarts + 1 == self.orders.who.restarts;
        let Some(process) = self.process.as_mut().filter(|_| current) else { return };
        process.ready = true;
        if process.quitting {
            self.signal(Signal::SIGINT, spawner);
        }
        if self.pauses > 0 {
            self.signal(Signal::SIGSTOP, spawner);
        }
    }

    pub fn exited(&mut self) {
        self.process = None;
    }

    pub fn pause(&mut self, on: bool, spawner: &Spawner) {
        self.pauses = if on { self.pauses + 1 } else { self.pauses - 1 };
        self.signal(if self.pauses > 0 { Signal::SIGSTOP } else { Signal::SIGCONT }, spawner);
    }

    pub fn quit(&mut self, spawner: &Spawner) {
        self.process.iter_mut().for_each(|process| process.quitting = true);
        self.signal(Signal::SIGINT, spawner);
    }

    /// Tells the process, ready or not, that a fault has switched.
    pub fn notify(&self, spawner: &Spawner) {
        self.process.iter().for_each(|process| spawner.signal(process.pid, READ_FAULTS));
    }

    /// Begins a `kill` fault.
    pub fn kill(&mut self, fault: &Fault, spawner: &mut Spawner) -> Result<()> {
        self.kills += 1;
        self.stop(spawner)?;
        for file in fs::read_dir(&self.orders.data)? {
            let file = file?;
            let age = file.metadata()?.modified()?.elapsed().unwrap_or_default();
            if fault.disk.forgets(age) {
                fs::remove_file(file.path())?;
            }
        }
        if fault.new_address {
            self.former_sockets.extend(self.socket.replace(bind()?));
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

    /// Kills the process, and puts its replay and any result in the race's record.
    fn stop(&mut self, spawner: &mut Spawner) -> Result<()> {
        if let Some(process) = self.process.take() {
            spawner.kill(process.pid);
        }
        let (data, Orders { folder, who, .. }) =
            (DataFolder::open(&self.orders.data)?, &self.orders);
        let (result, replay) = (data.result_path(), data.replay_path());
        if result.exists() {
            fs::copy(&result, folder.join(result_file(who.seat)))?;
        }
        if replay.exists() {
            let kept = folder.join(replay_file(who.seat));
            let mut kept = File::options().create(true).append(true).open(kept)?;
            io::copy(&mut File::open(&replay)?, &mut kept)?;
            fs::remove_file(replay)?;
        }
        Ok(())
    }

    fn signal(&self, signal: Signal, spawner: &Spawner) {
        if let Some(process) = self.process.as_ref().filter(|process| process.ready) {
            spawner.signal(process.pid, signal);
        }
    }
}
