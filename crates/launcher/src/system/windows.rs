//! Windows has no signals, so a peer's cues are bytes on its standard input, and it binds its own socket.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::windows::process::CommandExt;
use std::process::{self, Child, Command, ExitCode, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use skidline_terminal::Flag;

use super::{Cue, Cues};

/// Out of reach of the console's Ctrl-C.
const CREATE_NEW_PROCESS_GROUP: u32 = 0x200;

static PAUSED: AtomicBool = AtomicBool::new(false);

/// It advances in steps of 16 ms.
pub fn cpu_time() -> Duration {
    cpu_time::ProcessTime::now().as_duration()
}

/// Nothing to do: a launched peer ends when its cues do.
pub fn die_with(_launcher: u32) -> Result<()> {
    Ok(())
}

pub fn this_program(subcommand: &str) -> io::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg(subcommand).creation_flags(CREATE_NEW_PROCESS_GROUP);
    Ok(command)
}

/// Runs `command` to its end, leaving Ctrl-C to it.
pub fn become_program(command: &mut Command) -> io::Result<ExitCode> {
    Flag::on_interrupt()?;
    Ok(command.status()?.code().and_then(|code| u8::try_from(code).ok()).unwrap_or(1).into())
}

/// Closes the socket, so that the peer can bind its address.
pub fn hand_over(socket: &mut Option<UdpSocket>, peer: &mut Command) -> io::Result<()> {
    *socket = None;
    peer.stdin(Stdio::piped());
    Ok(())
}

pub fn take_over(address: SocketAddr) -> io::Result<UdpSocket> {
    UdpSocket::bind(address)
}

pub fn give_cue(peer: &Child, cue: Cue) {
    let _it_has_ended = peer.stdin.as_ref().map(|mut pipe| pipe.write_all(&[cue as u8]));
}

pub fn listen_for_cues() -> io::Result<Cues> {
    let cues = Cues { read_faults: Flag::default(), quit: Flag::default() };
    let (read_faults, quit) = (cues.read_faults.shared(), cues.quit.shared());
    thread::Builder::new().spawn(move || {
        for byte in io::stdin().lock().bytes().map_while(Result::ok) {
            match byte {
                _ if byte == Cue::ReadFaults as u8 => read_faults.store(true, Relaxed),
                _ if byte == Cue::Quit as u8 => quit.store(true, Relaxed),
                _ => PAUSED.store(byte == Cue::Pause as u8, Relaxed),
            }
        }
        // The launcher is gone.
        process::exit(1)
    })?;
    Ok(cues)
}

/// Nothing stops the process from outside, so each thread must stand still by itself.
pub fn sit_out_pause() {
    while PAUSED.load(Relaxed) {
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn watch_pauses() -> io::Result<impl FnMut() -> bool> {
    Ok(|| PAUSED.load(Relaxed).then(sit_out_pause).is_some())
}

pub fn raise_limits() {}

pub(super) fn limit_behind(_error: &io::Error) -> Option<&'static str> {
    None
}

/// The whole process's stands in for it, so a hold may be missed while another thread is busy.
pub fn thread_cpu_time() -> Duration {
    cpu_time()
}
