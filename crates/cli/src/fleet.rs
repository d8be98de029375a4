//! `skidline fleet`: many races across several hosts, with one seat of every race on each.
//!
//! The hosts share nothing but the plan and the races' own datagrams. `docs/hosts.md` is the guide.

mod gather;
mod plan;
mod record;
mod roster;
mod run;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Makes a folder for each host, with its key and the settings.
    Plan(plan::PlanArgs),
    /// Runs this host's seat of every race. After a crash, run it again to restart the peers.
    Run(run::RunArgs),
    /// Makes the roster of every race, from the entries of the peers that are waiting for it.
    Roster(roster::RosterArgs),
    /// Merges the hosts' records into one folder for `check`.
    Gather(gather::GatherArgs),
}

pub fn fleet(step: Step) -> Result<ExitCode> {
    match step {
        Step::Plan(args) => plan::plan(args),
        Step::Run(args) => run::run(args),
        Step::Roster(args) => roster::roster(args),
        Step::Gather(args) => gather::gather(args),
    }
}
