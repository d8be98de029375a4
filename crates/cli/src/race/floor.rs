//! The floor: bare UDP peers that run beside a run's races, to hold their CPU against.
//!
//! A bare peer does the least that any peer must: it wakes once a frame, reads what has come in one
//! system call, and sends to the seven others in another. What that costs moves a lot with the
//! machine's load, so only a ratio from one run means anything.

use std::io::{self, IoSlice, IoSliceMut, PipeReader};
use std::net::SocketAddrV4;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmmsg};
use skidline_lab::plan::Plan;
use skidline_lab::report::Summary;
use skidline_launcher::system::{bind, cpu_time, die_with, explain, this_program};
use skidline_sync::{FRAMES_PER_SECOND, USUAL_SEATS};
use skidline_terminal::say;

/// One race of bare peers runs for every this many real ones, so that they add little load.
const RACES_FOR_EACH: usize = 20;
/// About as long as a real peer's datagrams on a calm network.
const DATAGRAM: [u8; 80] = [0; 80];

#[derive(clap::Args)]
pub struct BareArgs {
    launcher_pid: u32,
    frames: u32,
    others: Vec<SocketAddrV4>,
}

/// Bare peers under way. Each writes its share of a core, in percent, to the pipe when it ends.
pub struct Floor(PipeReader);

impl Floor {
    /// Starts them. The launcher reaps them along with its own processes.
    pub fn start(plans: &[Plan]) -> Result<Floor> {
        let (reader, writer) = io::pipe()?;
        let seconds = plans.iter().map(|plan| plan.scenario.seconds).fold(0.0, f64::max);
        let frames = (seconds * f64::from(FRAMES_PER_SECOND)) as u32;
        for _ in 0..plans.len().div_ceil(RACES_FOR_EACH) {
            let sockets = (0..USUAL_SEATS).map(|_| bind()).collect::<Result<Vec<_>>>()?;
            let addresses = sockets.iter().map(|socket| socket.local_addr());
            let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
            for (socket, own) in sockets.into_iter().zip(&addresses) {
                this_program("bare-peer")?
                    .args([std::process::id(), frames].map(|number| number.to_string()))
                    .args(addresses.iter().filter(|&it| it != own).map(ToString::to_string))
                    .stdin(OwnedFd::from(socket))
                    .stdout(writer.try_clone()?)
                    .spawn()
                    .map_err(explain)?;
            }
        }
        Ok(Floor(reader))
    }

    /// Waits for them to end, and prints their mean beside that of each scenario's peers.
    pub fn announce(self, summary: &Summary) -> Result<()> {
        let shares = io::read_to_string(self.0)?;
        let shares = shares.lines().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        let floor = shares.iter().sum::<f64>() / shares.len() as f64;
        say!("\nfloor: {floor:.3}% of a core for each of {} bare UDP peers", shares.len());
        for (name, tally) in &summary.scenarios {
            let cpu = tally.mean_cpu_percent.get();
            say!("  {name}: {cpu:.3}% for each peer, {:.2} times the floor", cpu / floor);
        }
        Ok(())
    }
}

/// One bare peer, with its socket as standard input.
pub fn bare_peer(args: BareArgs) -> Result<ExitCode> {
    const BATCH: usize = 2 * USUAL_SEATS;
    die_with(args.launcher_pid)?;
    let socket = io::stdin().as_raw_fd();
    let others: Vec<_> = args.others.iter().map(|&to| Some(SockaddrIn::from(to))).collect();
    let datagrams = vec![[IoSlice::new(&DATAGRAM)]; others.len()];
    let mut sending = MultiHeaders::preallocate(others.len(), None);
    let mut receiving = MultiHeaders::<SockaddrIn>::preallocate(BATCH, None);
    let mut buffers = [DATAGRAM; BATCH];
    let (began, cpu_before) = (Instant::now(), cpu_time());
    for frame in 1..=args.frames {
        let due = began + Duration::from_secs(frame.into()) / FRAMES_PER_SECOND as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        // It fails when nothing has come.
        let _ = recvmmsg(socket, &mut receiving, &mut slices, MsgFlags::MSG_DONTWAIT, None);
        sendmmsg(socket, &mut sending, &datagrams, &others, [], MsgFlags::empty())
            .context("a bare peer can't send")?;
    }
    say!("{}", 100.0 * (cpu_time() - cpu_before).div_duration_f64(began.elapsed()));
    Ok(ExitCode::SUCCESS)
}
