//! The `skidline` command.
//!
//! Exit status: 0 all is well, 1 a promise is broken or a result is invalid, 2 bad usage or a bad file.

#![deny(clippy::print_stdout, clippy::print_stderr)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// A module for each command that is not the workbench's.
mod fleet;
mod keys;
mod online;
mod peer;
mod play;
mod race;
mod replay;
mod watch;

// What they share.
mod entry;

use std::process::ExitCode;

use clap::Parser;
use skidline_kart::Skidline;
use skidline_workbench::{check, desync, population, report, run, search, sim, verify};

/// Peer-to-peer kart races with no server, and the tools to prove that they are fair.
///
/// With SKIDLINE_LOG=info or debug in the environment, every peer says on standard error why a seat
/// was dropped, suspended or refused.
#[derive(Parser)]
#[command(name = "skidline", version)]
enum Command {
    /// Opens a window and races you against seven bots, each a real peer.
    Play(play::PlayArgs),
    /// Opens a race and prints a ticket and a link for friends to join with. Bots fill the empty seats.
    Host(online::OnlineArgs),
    /// Joins a friend's race with its ticket or link, or a league's queue. After a crash it rejoins the race.
    Join(online::OnlineArgs),
    /// Serves the page and introduces its players, so that browsers can host races too.
    Serve(online::OnlineArgs),
    /// Shows a running race to someone with no seat, who checks all of it and feeds others.
    Watch(watch::WatchArgs),
    /// Runs a league: it matches players, signs their rosters, counts their results and serves a leaderboard.
    League(online::OnlineArgs),
    /// Runs races in real time: one process for each peer, real UDP, real signals for faults.
    Race(race::RaceArgs),
    /// Runs races on a virtual clock and network, on all cores.
    Sim(run::RunArgs),
    /// Draws random networks, faults and lies, and holds each simulated race to every promise.
    Search(search::SearchArgs),
    /// Simulates honest players on real lines, and says what lag, stall and freezes they meet.
    Population(population::PopulationArgs),
    /// Runs one peer, with a bot at the button. Ctrl-C leaves the race politely, and a second ends it at once.
    Peer(peer::PeerArgs),
    /// Runs many races across several hosts, with one seat of every race on each.
    #[command(subcommand)]
    Fleet(fleet::Step),
    /// Holds recorded traces against every promise.
    Check(check::CheckArgs),
    /// Draws recorded races as one HTML page: verdicts, figures, and why each player froze.
    Report(report::ReportArgs),
    /// Checks a result offline, trusting the roster alone, or holds two of one race against each other.
    Verify(verify::VerifyArgs),
    /// Runs a race again from its signed inputs, and confirms its result.
    Replay(replay::ReplayArgs),
    /// Names the first frame and the fields in which players' states differed, from their data folders.
    Desync(desync::DesyncArgs),
    /// Makes a player's key.
    Keygen(keys::KeygenArgs),
    /// Makes the roster of a race from the entries that its peers have announced.
    Roster(keys::RosterArgs),
    /// One peer as `race` starts it.
    #[command(hide = true)]
    RacePeer {
        #[arg(long)]
        feed: bool,
    },
    /// One bare UDP peer as `race --floor` starts it.
    #[cfg(target_os = "linux")]
    #[command(hide = true)]
    BarePeer(race::floor::BareArgs),
}

fn main() -> ExitCode {
    skidline_terminal::log_if_asked();
    skidline_terminal::exit_status(match Command::parse() {
        Command::Play(args) => play::play(args),
        Command::Host(args) => online::hand_over("host", args),
        Command::Join(args) => online::hand_over("join", args),
        Command::Watch(args) => watch::watch(args),
        Command::League(args) => online::hand_over("league", args),
        Command::Serve(args) => online::hand_over("serve", args),
        Command::Race(args) => race::race(args),
        Command::Sim(args) => sim::sim::<Skidline>(args),
        Command::Search(args) => search::search::<Skidline>(args),
        Command::Population(args) => population::population::<Skidline>(args),
        Command::Peer(args) => peer::by_hand(args),
        Command::Fleet(step) => fleet::fleet(step),
        Command::Check(args) => check::check::<Skidline>(args),
        Command::Report(args) => report::report::<Skidline>(args),
        Command::Verify(args) => verify::verify(args),
        Command::Replay(args) => replay::replay(args),
        Command::Desync(args) => desync::desync::<Skidline>(args),
        Command::Keygen(args) => keys::keygen(args),
        Command::Roster(args) => keys::roster(args),
        Command::RacePeer { feed } => skidline_launcher::peer::launched::<Skidline>(feed),
        #[cfg(target_os = "linux")]
        Command::BarePeer(args) => race::floor::bare_peer(args),
    })
}
