//! The lab's commands, for any game. `skidline` runs them on the karts, and
//! `docs/lab.md` shows how to run them on another.

#![deny(clippy::print_stdout, clippy::print_stderr)]
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// A module for each command.
pub mod check;
pub mod desync;
pub mod population;
pub mod race;
pub mod replay;
pub mod report;
pub mod search;
pub mod sim;
pub mod verify;

// What they share.
pub mod findings;
pub mod run;

use std::process::ExitCode;

use clap::Parser;
pub use skidline_lab::game::{Bot, Playable};
pub use skidline_lab::plan::Plan;

/// Races a game through bad networks, faults and lies, and holds it to every promise.
#[derive(Parser)]
enum Command {
    /// Runs races in real time: one process for each peer, real UDP, real signals for faults.
    Race(run::RunArgs),
    /// One peer as `race` starts it.
    #[command(hide = true)]
    RacePeer,
    /// Runs races on a virtual clock and network, on all cores.
    Sim(run::RunArgs),
    /// Draws random networks, faults and lies, and holds each simulated race to every promise.
    Search(search::SearchArgs),
    /// Simulates honest players on real lines, and says what lag, stall and freezes they meet.
    Population(population::PopulationArgs),
    /// Holds recorded traces against every promise.
    Check(check::CheckArgs),
    /// Draws recorded races as one HTML page: verdicts, figures, and why each player froze.
    Report(report::ReportArgs),
    /// Checks a result offline, trusting the roster alone.
    Verify(verify::VerifyArgs),
    /// Runs a race again from its signed inputs, and confirms its result.
    Replay(replay::ReplayArgs),
    /// Names the first frame and the fields in which players' states differed, from their data folders.
    Desync(desync::DesyncArgs),
}

/// The whole of a program that has these commands for `G`.
pub fn main<G: Playable>() -> ExitCode {
    skidline_terminal::log_if_asked();
    skidline_terminal::exit_status(match Command::parse() {
        Command::Race(args) => race::race::<G>(args, ()),
        Command::RacePeer => skidline_launcher::peer::launched::<G>(false),
        Command::Sim(args) => sim::sim::<G>(args),
        Command::Search(args) => search::search::<G>(args),
        Command::Population(args) => population::population::<G>(args),
        Command::Check(args) => check::check::<G>(args),
        Command::Report(args) => report::report::<G>(args),
        Command::Verify(args) => verify::verify(args),
        Command::Desync(args) => desync::desync::<G>(args),
        Command::Replay(args) => replay::replay::<G>(args, |_| Ok(())),
    })
}
