//! The floor: bare UDP peers and model peers that run beside a run's races, to hold their CPU against.
//!
//! A bare peer does the least that any peer must: it wakes once a frame, reads what has come in one
//! system call, and sends to the seven others in another. A model peer also does the protocol's cryptography.
//! What that costs moves a lot with the machine's load, so only a ratio from one run means anything.

mod model;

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

use model::{Controls, Model};

/// One race of each kind runs for every this many real ones, so that they add little load.
const RACES_FOR_EACH: usize = 50;
/// About as long as a real peer's datagrams on a calm network.
const DATAGRAM: [u8; 80] = [0; 80];

#[derive(clap::Args)]
pub struct BareArgs {
    launcher_pid: u32,
    frames: u32,
    others: Vec<SocketAddrV4>,
    #[arg(long)]
    model: Option<Controls>,
}

/// Both kinds, under way.
pub struct Floor {
    bare: Peers,
    models: Peers,
}

impl Floor {
    /// Starts them. The models have a stick if every race has one.
    pub fn start(plans: &[Plan]) -> Result<Floor> {
        let has_stick = plans.iter().all(|plan| plan.scenario.game.stick_bits > 0);
        let model = ["--model", if has_stick { "stick" } else { "button" }];
        Ok(Floor { bare: Peers::start(plans, &[])?, models: Peers::start(plans, &model)? })
    }

    /// Waits for them to end, and prints their means beside that of each scenario's peers.
    pub fn announce(self, summary: &Summary) -> Result<()> {
        let ((floor, count), (model, _)) = (self.bare.mean()?, self.models.mean()?);
        say!("\nfloor: {floor:.3}% of a core for each of {count} bare UDP peers");
        say!("model: {model:.3}% for as many that also sign, check and seal as the protocol must");
        for (name, tally) in &summary.scenarios {
            let cpu = tally.mean_cpu_percent.get();
            let [floors, models] = [floor, model].map(|it| cpu / it);
            say!(
                "  {name}: {cpu:.3}% for each peer, {floors:.2} times the floor and {models:.2} times the model"
            );
        }
        Ok(())
    }
}

/// Those of one kind. Each writes its share of a core, in percent, to the pipe when it ends.
struct Peers(PipeReader);

impl Peers {
    /// The launcher reaps them along with its own processes.
    fn start(plans: &[Plan], kind: &[&str]) -> Result<Peers> {
        let (reader, writer) = io::pipe()?;
        let seconds = plans.iter().map(|plan| plan.scenario.seconds).fold(0.0, f64::max);
        let frames = (seconds * f64::from(FRAMES_PER_SECOND)) as u32;
        for _ in 0..plans.len().div_ceil(RACES_FOR_EACH) {
            let sockets = (0..USUAL_SEATS).map(|_| bind()).collect::<Result<Vec<_>>>()?;
            let addresses = sockets.iter().map(|socket| socket.local_addr());
            let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
            for (socket, own) in sockets.into_iter().zip(&addresses) {
                this_program("bare-peer")?
                    .args(kind)
                    .args([std::process::id(), frames].map(|number| number.to_string()))
                    .args(addresses.iter().filter(|&it| it != own).map(ToString::to_string))
                    .stdin(OwnedFd::from(socket))
                    .stdout(writer.try_clone()?)
                    .spawn()
                    .map_err(explain)?;
            }
        }
        Ok(Peers(reader))
    }

    /// Waits for them to end, and gives their mean and their number.
    fn mean(self) -> Result<(f64, usize)> {
        let shares = io::read_to_string(self.0)?;
        let shares = shares.lines().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        Ok((shares.iter().sum::<f64>() / shares.len() as f64, shares.len()))
    }
}

/// One peer of either kind, with its socket as standard input.
pub fn bare_peer(args: BareArgs) -> Result<ExitCode> {
    const BATCH: usize = 2 * USUAL_SEATS;
    die_with(args.launcher_pid)?;
    let socket = io::stdin().as_raw_fd();
    let others: Vec<_> = args.others.iter().map(|&to| Some(SockaddrIn::from(to))).collect();
    let datagrams = vec![[IoSlice::new(&DATAGRAM)]; others.len()];
    let mut sending = MultiHeaders::preallocate(others.len(), None);
    let mut receiving = MultiHeaders::<SockaddrIn>::preallocate(BATCH, None);
    let mut buffers = [DATAGRAM; BATCH];
    let mut model = args.model.map(Model::new).transpose()?;
    let (began, cpu_before) = (Instant::now(), cpu_time());
    for frame in 1..=args.frames {
        let due = began + Duration::from_secs(frame.into()) / FRAMES_PER_SECOND as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        // It fails when nothing has come.
        let _ = recvmmsg(socket, &mut receiving, &mut slices, MsgFlags::MSG_DONTWAIT, None);
        model.iter_mut().try_for_each(|it| it.beat(frame))?;
        sendmmsg(socket, &mut sending, &datagrams, &others, [], MsgFlags::empty())
            .context("a bare peer can't send")?;
    }
    say!("{}", 100.0 * (cpu_time() - cpu_before).div_duration_f64(began.elapsed()));
    Ok(ExitCode::SUCCESS)
}
