//! The launcher's child processes: starting them, hearing them, and leaving none behind.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, Receiver};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::orders::{Bulletin, ORDERS, Orders, Who};
use crate::system::{explain, raise_limits, this_program};

/// Kills whatever still runs when dropped. If it never gets to, the processes see to it themselves.
pub struct Spawner {
    bulletins: PipeWriter,
    running: HashMap<Pid, Who>,
}

impl Spawner {
    /// Also raises this process's limits as far as it may, and starts listening for bulletins.
    pub fn new() -> Result<(Spawner, Receiver<Bulletin>)> {
        raise_limits();
        let (reader, bulletins) = io::pipe()?;
        let (sender, receiver) = mpsc::channel();
        // In a thread, so that a busy launcher never lets the pipe fill and hold up a peer.
        std::thread::Builder::new()
            .spawn(move || {
                let lines = BufReader::new(reader).lines().map_while(Result::ok);
                lines
                    .filter_map(|line| serde_json::from_str(&line).ok())
                    .try_for_each(|bulletin| sender.send(bulletin))
            })
            .map_err(explain)?;
        Ok((Spawner { bulletins, running: HashMap::new() }, receiver))
    }

    /// Starts a peer. A process dies with the thread that started it.
    pub fn spawn(&mut self, orders: &Orders, socket: &UdpSocket) -> Result<Pid> {
        let mut command = this_program("race-peer")?;
        command.env(ORDERS, serde_json::to_string(orders)?);
        command.stdin(OwnedFd::from(socket.try_clone().map_err(explain)?));
        command.stdout(self.bulletins.try_clone().map_err(explain)?);
        let child = command.spawn().map_err(explain)?;
        let pid = Pid::from_raw(child.id() as i32);
        self.running.insert(pid, orders.who);
        Ok(pid)
    }

    /// Does nothing once the process is reaped, when its id may be another's.
    pub fn signal(&self, pid: Pid, signal: Signal) {
        if self.running.contains_key(&pid) {
            let _ = kill(pid, signal);
        }
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self, pid: Pid) {
        self.signal(pid, Signal::SIGKILL);
        if self.running.remove(&pid).is_some() {
            while waitpid(pid, None) == Err(Errno::EINTR) {}
        }
    }

    /// A process that has ended on its own, and what was wrong with its end if anything.
    pub fn reap(&mut self) -> Option<(Who, Option<String>)> {
        let status = waitpid(None, Some(WaitPidFlag::WNOHANG)).ok()?;
        let Some(who) = self.running.remove(&status.pid()?) else { return self.reap() };
        let trouble = match status {
            WaitStatus::Exited(_, 0) => None,
            WaitStatus::Exited(_, code) => Some(format!("exited with status {code}")),
            WaitStatus::Signaled(_, signal, _) => Some(format!("died of {signal}")),
            _ => return None,
        };
        Some((who, trouble))
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }
}

impl Drop for Spawner {
    fn drop(&mut self) {
        let pids: Vec<_> = self.running.keys().copied().collect();
        pids.iter().for_each(|&pid| self.signal(pid, Signal::SIGKILL));
        pids.iter().for_each(|&pid| self.kill(pid));
    }
}
