//! `skidline league`. It is a program of its own, so that no peer carries a web server or a database.

#![deny(clippy::print_stdout, clippy::print_stderr)]

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use skidline_league::{Archive, League, Settings, Switch, trials};
use skidline_terminal::say;

/// The system's took a sixth of the CPU, since one thread frees what another has allocated. See `journal/league-at-its-peak.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a league: it matches players, signs their rosters, counts their results and serves a leaderboard.
#[derive(Parser)]
#[command(
    name = "skidline league",
    bin_name = "skidline league",
    version,
    args_conflicts_with_subcommands = true,
    args_override_self = true
)]
struct Arguments {
    #[command(flatten)]
    settings: Settings,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Gives an empty database to a new league whose --key you have made. Run it once, before the first copy.
    Init(Box<Settings>),
    /// Names a build of the game, which gives it a label in the metrics, and closes or opens its queue.
    Build {
        #[command(flatten)]
        switch: Switch,
        #[command(flatten)]
        settings: Box<Settings>,
    },
    /// Moves the races of whole days out of the database, into files. Their receipts stay good, and ratings stay as they are.
    Archive {
        #[command(flatten)]
        archive: Archive,
        #[command(flatten)]
        settings: Box<Settings>,
    },
    #[command(flatten)]
    Trial(trials::Trial),
}

fn main() -> ExitCode {
    skidline_league::start_log();
    skidline_terminal::exit_status(run(Arguments::parse()))
}

fn run(arguments: Arguments) -> Result<ExitCode> {
    // Under overload, tasks spill into the global queue, and must not be left there while newer ones run.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .global_queue_interval(2)
        .enable_all()
        .build()?;
    match arguments.command {
        Some(Command::Init(settings)) => runtime.block_on(init(*settings)),
        Some(Command::Build { switch, settings }) => runtime.block_on(async {
            League::open_existing(*settings).await?.switch(switch).await.map(|()| ExitCode::SUCCESS)
        }),
        Some(Command::Archive { archive, settings }) => runtime.block_on(async {
            League::open_existing(*settings)
                .await?
                .archive(archive)
                .await
                .map(|()| ExitCode::SUCCESS)
        }),
        Some(Command::Trial(trial)) => runtime.block_on(trial.run()),
        None => runtime.block_on(serve(arguments.settings)),
    }
}

async fn init(settings: Settings) -> Result<ExitCode> {
    say!("The database is that of the league {}", League::init(settings).await?.public_key());
    Ok(ExitCode::SUCCESS)
}

async fn serve(settings: Settings) -> Result<ExitCode> {
    skidline_terminal::never_wait_to_print();
    let listener =
        listen(settings.listen).with_context(|| format!("can't listen on {}", settings.listen))?;
    let league = League::open(settings).await?;
    let (address, key) = (listener.local_addr()?, league.public_key());
    let stop = stop_signal()?;
    say!("Players join with:\n\n    skidline join --league http://{address} --league-key {key}\n");
    league.serve_until(listener, stop).await?;
    Ok(ExitCode::SUCCESS)
}

#[cfg(unix)]
fn stop_signal() -> Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}

#[cfg(not(unix))]
fn stop_signal() -> Result<impl Future<Output = ()>> {
    let mut interrupt = tokio::signal::windows::ctrl_c()?;
    Ok(async move { _ = interrupt.recv().await })
}

/// With room for the crowd that comes over when another copy dies.
fn listen(address: std::net::SocketAddr) -> std::io::Result<tokio::net::TcpListener> {
    use tokio::net::TcpSocket;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    socket.listen(4096)
}
