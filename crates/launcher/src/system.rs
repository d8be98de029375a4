//! What the commands need of the operating system: processes, sockets, limits, and what things cost.

#[cfg_attr(unix, path = "system/unix.rs")]
#[cfg_attr(windows, path = "system/windows.rs")]
mod own;

use std::net::UdpSocket;
use std::{fs, io};

use anyhow::Result;
pub use own::*;
use skidline_terminal::Flag;

/// What the launcher can tell a peer's process in the middle of a race.
#[derive(Clone, Copy)]
pub enum Cue {
    ReadFaults,
    Quit,
    Pause,
    Resume,
}

/// The cues that a process acts on itself.
pub struct Cues {
    pub read_faults: Flag,
    pub quit: Flag,
}

/// The most memory this program has had resident. `getrusage` would count its launcher's too.
pub fn peak_rss_kb() -> Option<u64> {
    let status = read_proc("self/status")?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}

/// A name for the monotonic clock: the same for all processes of one boot of one machine.
pub fn clock_name() -> Option<String> {
    Some(read_proc("sys/kernel/random/boot_id")?.trim().into())
}

fn read_proc(file: &str) -> Option<String> {
    cfg!(target_os = "linux").then(|| fs::read_to_string(format!("/proc/{file}")).ok())?
}

/// A socket on a port that the system picks.
pub fn bind() -> Result<UdpSocket> {
    UdpSocket::bind("127.0.0.1:0").map_err(explain)
}

/// Names the limit behind an error, if there is one.
pub fn explain(error: io::Error) -> anyhow::Error {
    let Some(limit) = limit_behind(&error) else { return error.into() };
    anyhow::anyhow!("this machine ran out of {limit}: raise the limit or run fewer races: {error}")
}
