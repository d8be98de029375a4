//! `fleet run`: a `peer` process for each race, on the real network as it is.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_lab::record::{
    ROSTER_FILE, abandonment_file, race_folders, replay_file, result_file, trace_file,
};
use skidline_net::{DataFolder, FileError, RosterFile, read_key};
use skidline_sync::{PublicKey, Seat};
use skidline_terminal::{say, warn};

use super::plan::{KEY_FILE, SETTINGS_FILE};
use super::record::{copy, enter};
use crate::peer::Settings;
use crate::system::{explain, raise_limits};

/// Between two launches: not a whole part of a frame, so that the races don't all beat at once.
const LAUNCH_GAP: Duration = Duration::from_millis(3);

#[derive(clap::Args)]
pub struct RunArgs {
    /// This host's folder from `fleet plan`.
    plan: PathBuf,
    /// The folder that the peers save their results in.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The folder for the traces and copies of the results and replays, to take to `fleet gather`.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The interface to listen on [default: that of this host's address in the plan]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
}

/// However this process ends, its peers die with it.
pub fn run(args: RunArgs) -> Result<ExitCode> {
    let key = read_key(&args.plan.join(KEY_FILE))?.public();
    let path = args.plan.join(SETTINGS_FILE);
    let json = fs::read(&path).map_err(FileError::about("settings", &path))?;
    let settings = serde_json::from_slice(&json).map_err(FileError::about("settings", &path))?;
    raise_limits();
    let mut watchers = Vec::new();
    for race in race_folders(&args.plan)? {
        let entrant = Entrant::launch(&args, &race, &key, &settings)?;
        watchers.push(thread::Builder::new().spawn(|| entrant.watch()).map_err(explain)?);
        thread::sleep(LAUNCH_GAP);
    }
    let ends = watchers.into_iter().map(|watcher| watcher.join().expect("a watcher panicked"));
    let troubles = ends.filter_map(Result::err).inspect(|error| warn!("skidline: {error:#}"));
    Ok(if troubles.count() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// This host's peer in one race.
struct Entrant {
    race: String,
    process: Child,
    data: DataFolder,
    /// Its folder in the record.
    out: PathBuf,
    seat: Seat,
}

impl Entrant {
    /// Call it from the main thread: a process dies with the thread that started it.
    fn launch(args: &RunArgs, plan: &Path, key: &PublicKey, settings: &Settings) -> Result<Self> {
        let race = plan.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let (roster, data, out) =
            (plan.join(ROSTER_FILE), args.data.join(&race), args.out.join(&race));
        let file = RosterFile::read(&roster)?;
        let seat = file.roster.seat_of(key).context("this host's key is not in the roster")?;
        let address = file.address(seat).context("the roster has no address for this host")?;
        let listen = SocketAddr::new(args.listen.unwrap_or(address.ip()), address.port());
        enter(&roster, &out)?;

        let mut command = Command::new(std::env::current_exe()?);
        command.arg("peer").args(settings.flags());
        command.arg("--key").arg(args.plan.join(KEY_FILE)).arg("--roster").arg(roster);
        command.arg("--data").arg(&data).arg("--trace").arg(out.join(trace_file(seat)));
        command.args([format!("--listen={listen}"), format!("--launcher={}", process::id())]);
        let data = DataFolder::open(&data)?;
        let process = command.stdout(Stdio::piped()).spawn().map_err(explain)?;
        Ok(Entrant { race, process, data, out, seat })
    }

    /// Passes on how the race ended, which the peer says once any result is on disk, or has been warned of.
    fn watch(mut self) -> Result<()> {
        for line in BufReader::new(self.process.stdout.take().expect("it was piped")).lines() {
            self.keep(self.data.result_path(), result_file(self.seat))?;
            say!("{}: {}", self.race, line?);
        }
        let status = self.process.wait()?;
        self.keep(self.data.result_path(), result_file(self.seat))?;
        self.keep(self.data.abandonment_path(), abandonment_file(self.seat))?;
        self.keep(self.data.replay_path(), replay_file(self.seat))?;
        ensure!(status.success(), "{}: the peer ended with {status}", self.race);
        Ok(())
    }

    /// Copies a file of the peer's into the record, if there is one.
    fn keep(&self, file: PathBuf, name: String) -> Result<()> {
        if file.exists() { copy(&file, &self.out.join(name)) } else { Ok(()) }
    }
}
