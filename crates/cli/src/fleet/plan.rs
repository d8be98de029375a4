//! `fleet plan`: a folder for each host, holding no secret but its own.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use skidline_lab::record::{ROSTER_FILE, race_name};
use skidline_net::{FileError, RosterFile, create_key, fresh_life};
use skidline_sync::{Roster, Seats};

use crate::peer::Settings;

/// In a host's folder: its secret key, the same for all the races.
pub const KEY_FILE: &str = "key";
/// In a host's folder: the [`Settings`] of all the races.
pub const SETTINGS_FILE: &str = "settings.json";

#[derive(clap::Args)]
pub struct PlanArgs {
    /// The hosts in seat order. The first race uses PORT, the next PORT + 1, and so on.
    #[arg(required = true, num_args = 2..=Seats::ALL.len(), value_name = "HOST:PORT")]
    hosts: Vec<String>,
    /// How many races.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    races: u16,
    /// The folder to make. It gets seat-0/ for the first host, and so on.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// No host helps to start a race later than this from now, by its own clock.
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    start_within: u32,
    #[command(flatten)]
    settings: Settings,
}

pub fn plan(args: PlanArgs) -> Result<ExitCode> {
    let hosts =
        args.hosts.iter().map(|host| resolve(host, args.races).with_context(|| host.clone()));
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    args.settings.scenario()?;
    let folders: Vec<_> =
        (0..hosts.len()).map(|seat| args.out.join(format!("seat-{seat}"))).collect();
    let mut keys = Vec::new();
    for folder in &folders {
        fs::create_dir_all(folder).map_err(FileError::about("folder", folder))?;
        keys.push(create_key(&folder.join(KEY_FILE))?.public());
        fs::write(folder.join(SETTINGS_FILE), serde_json::to_string(&args.settings)? + "\n")?;
    }
    let start_by = UNIX_EPOCH.elapsed()?.as_secs() + u64::from(args.start_within);
    for race in 0..args.races {
        let address = |host: &SocketAddr| Some(SocketAddr::new(host.ip(), host.port() + race));
        let roster = Roster::new(format!("race-{}", fresh_life()), &keys)?
            .with_start_by(start_by)
            .with_build(skidline_kart::BUILD);
        let file = RosterFile { roster, addresses: hosts.iter().map(address).collect() };
        for folder in folders.iter().map(|folder| folder.join(race_name(race.into()))) {
            fs::create_dir_all(&folder)?;
            file.write(&folder.join(ROSTER_FILE))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The host's address in the first race.
fn resolve(host: &str, races: u16) -> Result<SocketAddr> {
    let address = host.to_socket_addrs()?.next().context("has no address")?;
    ensure!(address.port().checked_add(races - 1).is_some(), "too few ports for {races} races");
    Ok(address)
}
