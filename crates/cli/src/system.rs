//! What the commands need of the operating system: processes, sockets, limits, and what things cost.

use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;

/// The CPU time of this process so far, the kernel's share included.
pub fn cpu_time() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().expect("every Unix has this clock").into()
}

/// The most memory this program has had resident. `getrusage` would count its launcher's too.
pub fn peak_rss_kb() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}

/// A name for the monotonic clock: the same for all processes of one boot of one machine.
pub fn clock_name() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
}

/// Makes sure that this process doesn't outlive its parent, `launcher`.
pub fn die_with(launcher: u32) -> Result<()> {
    // SIGKILL ends even a stopped process. Elsewhere, the next bulletin finds the pipe broken.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?;
    ensure!(std::os::unix::process::parent_id() == launcher, "the launcher is gone");
    Ok(())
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
