//! `fleet plan`: a folder for each host, holding no secret but its own.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_lab::record::{ROSTER_FILE, race_name};
use skidline_net::{FileError, RosterFile, create_key, read_text};
use skidline_sync::{PublicKey, Seats};

use crate::entry::Entry;
use crate::peer::Settings;

/// In a host's folder: its secret key, the same for all the races.
pub const KEY_FILE: &str = "key";
/// In a host's folder: the [`Settings`] of all the races.
pub const SETTINGS_FILE: &str = "settings.json";
/// In a host's folder: the [`Hosts`].
pub const HOSTS_FILE: &str = "hosts.json";

/// All that the rosters need but the first lives.
#[derive(Serialize, Deserialize)]
pub struct Hosts {
    pub races: u16,
    /// In seat order: each one's key, and its address in the first race.
    pub hosts: Vec<(PublicKey, SocketAddr)>,
}

impl Hosts {
    /// Each seat's entry in a race, with no life.
    pub fn entries(&self, race: u16) -> Vec<Entry> {
        let entry = |&(key, first): &(_, SocketAddr)| {
            let address = first.port().checked_add(race).map(|port| (first.ip(), port).into());
            Entry { key, life: None, address }
        };
        self.hosts.iter().map(entry).collect()
    }
}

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
    #[command(flatten)]
    settings: Settings,
}

pub fn plan(args: PlanArgs) -> Result<ExitCode> {
    let hosts =
        args.hosts.iter().map(|host| resolve(host, args.races).with_context(|| host.clone()));
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    args.settings.scenario()?;
    let folders = Vec::from_iter((0..hosts.len()).map(|seat| host_folder(&args.out, seat)));
    let mut keys = Vec::new();
    for folder in &folders {
        fs::create_dir_all(folder).map_err(FileError::about("folder", folder))?;
        keys.push(create_key(&folder.join(KEY_FILE))?.public());
    }
    let hosts = Hosts { races: args.races, hosts: keys.into_iter().zip(hosts).collect() };
    for folder in &folders {
        write_json(&folder.join(SETTINGS_FILE), &args.settings)?;
        write_json(&folder.join(HOSTS_FILE), &hosts)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// The folder of one host in a whole plan.
pub fn host_folder(plan: &Path, seat: usize) -> PathBuf {
    plan.join(format!("seat-{seat}"))
}

/// Where a host's folder has the roster of a race, or will have.
pub fn roster_path(host_folder: &Path, race: u16) -> PathBuf {
    host_folder.join(race_name(race.into())).join(ROSTER_FILE)
}

/// Puts the roster of a race in every host's folder.
pub fn hand_out(plan: &Path, race: u16, mut file: RosterFile) -> Result<()> {
    file.roster = file.roster.with_build(skidline_kart::BUILD);
    for seat in (0..file.roster.seats().len()).rev() {
        let path = roster_path(&host_folder(plan, seat), race);
        path.parent().map(fs::create_dir_all).transpose()?;
        file.write(&path)?;
    }
    Ok(())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let json = read_text(path).map_err(FileError::about("file", path))?;
    Ok(serde_json::from_str(&json).map_err(FileError::about("file", path))?)
}

fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_string(value)? + "\n";
    Ok(super::record::replace(path, json.as_bytes())?)
}

/// The host's address in the first race.
fn resolve(host: &str, races: u16) -> Result<SocketAddr> {
    let address = host.to_socket_addrs()?.next().context("has no address")?;
    ensure!(address.port().checked_add(races - 1).is_some(), "too few ports for {races} races");
    Ok(address)
}
