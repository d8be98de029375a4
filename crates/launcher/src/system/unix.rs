//! On Unix a peer's cues are real signals, and its bound socket is its standard input.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitCode};
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::Pid;
use skidline_terminal::Flag;

use super::{Cue, Cues};

/// The CPU time of this process so far, the kernel's share included.
pub fn cpu_time() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().expect("every Unix has this clock").into()
}

/// The same of the calling thread.
pub fn thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every Unix has this clock").into()
}

/// Makes sure that this process doesn't outlive its parent, `launcher`.
pub fn die_with(launcher: u32) -> Result<()> {
    // SIGKILL ends even a stopped process. Elsewhere, the next bulletin finds the pipe broken.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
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

/// Returns only if that fails.
pub fn become_program(command: &mut Command) -> io::Result<ExitCode> {
    Err(command.exec())
}

/// The socket stays bound as the peer takes it over, so no other program can get in between.
pub fn hand_over(socket: &mut Option<UdpSocket>, peer: &mut Command) -> io::Result<()> {
    if let Some(socket) = socket {
        peer.stdin(OwnedFd::from(socket.try_clone()?));
    }
    Ok(())
}

/// The peer's end of [`hand_over`].
pub fn take_over(_address: SocketAddr) -> io::Result<UdpSocket> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// `peer` must not have been reaped, or its id may be another's.
pub fn give_cue(peer: &Child, cue: Cue) {
    let _ = kill(Pid::from_raw(peer.id() as i32), signal(cue));
}

pub fn listen_for_cues() -> io::Result<Cues> {
    Ok(Cues { read_faults: flag(Cue::ReadFaults)?, quit: flag(Cue::Quit)? })
}

/// Nothing to do: SIGSTOP stops every thread.
pub fn sit_out_pause() {}

/// A function that says whether this process was paused since its last call.
pub fn watch_pauses() -> io::Result<impl FnMut() -> bool> {
    let resumed = flag(Cue::Resume)?;
    Ok(move || resumed.take())
}

fn flag(cue: Cue) -> io::Result<Flag> {
    Flag::on(&[signal(cue) as i32])
}

fn signal(cue: Cue) -> Signal {
    match cue {
        // Ignored by default, so it can't kill a process that is not listening yet.
        Cue::ReadFaults => Signal::SIGURG,
        Cue::Quit => Signal::SIGINT,
        Cue::Pause => Signal::SIGSTOP,
        Cue::Resume => Signal::SIGCONT,
    }
}

/// Raises the limits on files and processes as far as this process may.
pub fn raise_limits() {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_NPROC] {
        // If this fails the old limit may still do, and `explain` speaks up if it doesn't.
        let _ = getrlimit(resource).and_then(|(_, hard)| setrlimit(resource, hard, hard));
    }
}

pub(super) fn limit_behind(error: &io::Error) -> Option<&'static str> {
    match Errno::from_raw(error.raw_os_error()?) {
        Errno::EMFILE | Errno::ENFILE => Some("open files (`ulimit -Hn`)"),
        Errno::EAGAIN => Some("processes (`ulimit -Hu`, or the container's pids.max)"),
        Errno::EADDRINUSE => Some("ports (net.ipv4.ip_local_port_range)"),
        Errno::ENOMEM => Some("memory"),
        _ => None,
    }
}
