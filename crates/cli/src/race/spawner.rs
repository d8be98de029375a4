//! The launcher's child processes: starting them, hearing them, and leaving none behind.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, PipeWriter};
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::mpsc::{self, Receiver};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::wire::{ORDERS, Orders, Report, Who};

/// Kills whatever still runs when dropped. If it never gets to, the processes see to it themselves.
pub struct Spawner {
    reports: PipeWriter,
    running: HashMap<Pid, Who>,
}

impl Spawner {
    /// Also raises this process's limits as far as it may, and starts listening for reports.
    pub fn new() -> Result<(Spawner, Receiver<Report>)> {
        raise_limits();
        let (reader, reports) = io::pipe()?;
        let (sender, receiver) = mpsc::channel();
        // In a thread, so that a busy launcher never lets the pipe fill and hold up a peer.
        std::thread::Builder::new()
            .spawn(move || {
                let lines = BufReader::new(reader).lines().map_while(Result::ok);
                lines
                    .filter_map(|line| serde_json::from_str(&line).ok())
                    .try_for_each(|report| sender.send(report))
            })
            .map_err(explain)?;
        Ok((Spawner { reports, running: HashMap::new() }, receiver))
    }

    /// Starts a peer. A process dies with the thread that started it.
    pub fn spawn(&mut self, orders: &Orders, socket: &UdpSocket) -> Result<Pid> {
        let mut command = this_program("race-peer")?;
        command.env(ORDERS, serde_json::to_string(orders)?);
        command.stdin(OwnedFd::from(socket.try_clone().map_err(explain)?));
        command.stdout(self.reports.try_clone().map_err(explain)?);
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

/// The command that runs this program again.
pub fn this_program(subcommand: &str) -> io::Result<Command> {
    // The link stays good even if the program is rebuilt during a run.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    // Out of the terminal's group, or Ctrl-C would reach a peer as a `quit` fault.
    command.arg0("skidline").arg(subcommand).process_group(0);
    Ok(command)
}

/// Raises the limits on files and processes as far as this process may.
pub fn raise_limits() {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_NPROC] {
        // If this fails the old limit may still do, and `explain` speaks up if it doesn't.
        let _ = getrlimit(resource).and_then(|(_, hard)| setrlimit(resource, hard, hard));
    }
}

/// A socket on a port that the system picks. It stays bound as a peer takes it over, so no other
/// program can get in between.
pub fn bind() -> Result<UdpSocket> {
    UdpSocket::bind("127.0.0.1:0").map_err(explain)
}

/// Names the limit behind an error, if there is one.
pub fn explain(error: io::Error) -> anyhow::Error {
    let limit = match error.raw_os_error().map(Errno::from_raw) {
        Some(Errno::EMFILE | Errno::ENFILE) => "open files (`ulimit -Hn`)",
        Some(Errno::EAGAIN) => "processes (`ulimit -Hu`, or the container's pids.max)",
        Some(Errno::EADDRINUSE) => "ports (net.ipv4.ip_local_port_range)",
        Some(Errno::ENOMEM) => "memory",
        _ => return error.into(),
    };
    anyhow::anyhow!("this machine ran out of {limit}: raise the limit or run fewer races: {error}")
}
