//! `fleet roster`: rosters that name the processes which are waiting, so that each race starts once.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use skidline_net::{FileError, is_there, read_text};

use super::plan::{HOSTS_FILE, Hosts, hand_out, host_folder, read_json, roster_path};
use super::record::entry_path;
use crate::entry::Entry;
use crate::keys::roster_of;

#[derive(clap::Args)]
pub struct RosterArgs {
    /// The `--out` folder of `fleet plan`. Each host's folder in it gets the rosters.
    plan: PathBuf,
    /// The `--out` folder of each host's `fleet run`, which is still running, in any order.
    #[arg(required = true, value_name = "HOST_DIR")]
    hosts: Vec<PathBuf>,
}

pub fn roster(args: RosterArgs) -> Result<ExitCode> {
    let first = host_folder(&args.plan, 0);
    let plan: Hosts = read_json(&first.join(HOSTS_FILE))?;
    let last = roster_path(&first, 0);
    let is_done = is_there(&last).map_err(FileError::about("roster", &last))?;
    ensure!(!is_done, "{} has its rosters already", args.plan.display());
    let mut rosters = Vec::new();
    for race in 0..plan.races {
        let announced = args.hosts.iter().map(|host| read_entry(&entry_path(host, race)));
        let announced = announced.collect::<Result<Vec<_>>>()?;
        let mut entries = plan.entries(race);
        for (seat, entry) in entries.iter_mut().enumerate() {
            let life = announced.iter().find(|it| it.key == entry.key).and_then(|it| it.life);
            entry.life = Some(life.with_context(|| format!("no folder is that of seat {seat}"))?);
        }
        rosters.push(roster_of(None, &entries)?);
    }
    // The file that says that all is done comes last.
    (0..plan.races)
        .zip(rosters)
        .rev()
        .try_for_each(|(race, file)| hand_out(&args.plan, race, file))?;
    Ok(ExitCode::SUCCESS)
}

fn read_entry(path: &Path) -> Result<Entry> {
    let text = read_text(path).map_err(FileError::about("entry", path))?;
    Ok(text.parse().map_err(FileError::about("entry", path))?)
}
