//! `fleet run`: a `peer` process for each race, on the real network as it is.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::{self, Child, Command, ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skidline_lab::record::{ROSTER_FILE, race_name, seat_file, trace_file};
use skidline_launcher::system::{explain, raise_limits};
use skidline_net::{
    DataFolder, FileError, RaceFile, RosterFile, is_there, read_key, write_durably,
};
use skidline_sync::{PublicKey, Seat};
use skidline_terminal::{say, warn};

use super::plan::{HOSTS_FILE, Hosts, KEY_FILE, SETTINGS_FILE, read_json, roster_path};
use super::record::{
    Merge, both_replays, enter, entry_path, further_record, is_record_of, merge, same_result,
    wider_proof,
};
use crate::entry::Entry;
use crate::peer::{LOOK_FOR_ROSTER, Settings};

/// Between two launches: not a whole part of a frame, so that the races don't all beat at once.
const LAUNCH_GAP: Duration = Duration::from_millis(3);

#[derive(clap::Args)]
pub struct RunArgs {
    /// This host's folder from `fleet plan`.
    plan: PathBuf,
    /// The folder that the peers save their results in.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The folder for the traces and copies of the results and replays, to take to `fleet roster` and `fleet gather`.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The interface to listen on [default: that of this host's address in the plan]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
}

/// However this process ends, its peers die with it.
pub fn run(args: RunArgs) -> Result<ExitCode> {
    let key = read_key(&args.plan.join(KEY_FILE))?.public();
    let settings = read_json(&args.plan.join(SETTINGS_FILE))?;
    let hosts: Hosts = read_json(&args.plan.join(HOSTS_FILE))?;
    let seat = hosts.hosts.iter().position(|it| it.0 == key).and_then(Seat::new);
    let seat = seat.context("this host's key is not in the plan")?;
    raise_limits();
    let (mut watchers, mut is_whole) = (Vec::new(), true);
    for race in 0..hosts.races {
        let address = hosts.entries(race)[seat.index()].address.context("too few ports")?;
        let watch =
            |entrant: Entrant| thread::Builder::new().spawn(|| entrant.watch()).map_err(explain);
        // One race that can't be entered costs the host no other.
        match Entrant::launch(&args, race, (seat, key, address), &settings).and_then(watch) {
            Ok(watcher) => watchers.push(watcher),
            Err(error) => {
                warn!("skidline: {error:#}");
                is_whole = false;
            }
        }
        thread::sleep(LAUNCH_GAP);
    }
    let ends = watchers.into_iter().map(|watcher| watcher.join().expect("a watcher panicked"));
    let troubles = ends.filter_map(Result::err).inspect(|error| warn!("skidline: {error:#}"));
    Ok(match troubles.count() {
        _ if !is_whole => ExitCode::from(2),
        0 => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    })
}

/// This host's peer in one race.
struct Entrant {
    race: String,
    process: Child,
    data: DataFolder,
    /// Its roster in the plan, which may be yet to come.
    roster: PathBuf,
    /// Its folder in the record.
    out: PathBuf,
    /// Its entry in the record.
    entry: PathBuf,
    seat: Seat,
}

impl Entrant {
    /// Call it from the main thread: a process dies with the thread that started it.
    fn launch(
        args: &RunArgs,
        index: u16,
        (seat, key, address): (Seat, PublicKey, SocketAddr),
        settings: &Settings,
    ) -> Result<Self> {
        let (race, mut roster) = (race_name(index.into()), roster_path(&args.plan, index));
        let (data, out) = (args.data.join(&race), args.out.join(&race));
        let listen = SocketAddr::new(args.listen.unwrap_or(address.ip()), address.port());
        // Nothing has synced the plan's copy, so a power cut may have taken it. Only this plan has this key.
        let has_the_key = |it: RosterFile| it.roster.seat_of(&key) == Some(seat);
        if RosterFile::read(&roster).is_err()
            && RosterFile::read(&out.join(ROSTER_FILE)).is_ok_and(has_the_key)
        {
            roster = out.join(ROSTER_FILE);
        }
        let has_come = is_there(&roster).map_err(FileError::about("roster", &roster))?;
        let file = has_come.then(|| RosterFile::read(&roster)).transpose()?;
        is_record_of(file.as_ref(), &out)?;
        // No disk keeps a peer from its race. What the record refuses is reported at the end.
        let _ = fs::create_dir_all(&out);
        let _ = enter(&roster, &out);

        let mut command = Command::new(std::env::current_exe()?);
        command.args(["peer", "--announce"]).args(settings.flags());
        command.arg("--key").arg(args.plan.join(KEY_FILE)).arg("--roster").arg(&roster);
        command.arg("--data").arg(&data).arg("--trace").arg(out.join(trace_file(seat)));
        command.args([format!("--listen={listen}"), format!("--launcher={}", process::id())]);
        let (data, entry) = (DataFolder::new(&data), entry_path(&args.out, index));
        let process = command.stdout(Stdio::piped()).spawn().map_err(explain)?;
        Ok(Entrant { race, process, data, roster, out, entry, seat })
    }

    /// Passes on how the race ended, which the peer says once any result is on disk, or has been warned of.
    fn watch(mut self) -> Result<()> {
        // A record that can't be written is reported at the end. It must not hide a result.
        let mut recorded = Ok(());
        for line in BufReader::new(self.process.stdout.take().expect("it was piped")).lines() {
            let line = line?;
            if line.parse::<Entry>().is_ok() {
                recorded = self.announce(&line);
            } else {
                let _tried_again_below = self.keep_files();
                say!("{}: {line}", self.race);
            }
        }
        let status = self.process.wait()?;
        let recorded = recorded.and(self.keep_files());
        ensure!(status.success(), "{}: the peer ended with {status}", self.race);
        recorded
    }

    /// Leaves the peer's entry for `fleet roster`, and puts the roster in the record once it has come.
    fn announce(&mut self, entry: &str) -> Result<()> {
        let written = write_durably(&self.entry, format!("{entry}\n").as_bytes());
        if let Err(error) = written {
            // No roster could name it, so it would wait for ever.
            self.process.kill()?;
            warn!("skidline: {}", FileError::about("entry", &self.entry)(error));
            return Ok(());
        }
        say!("{}: waiting for `fleet roster`", self.race);
        while RosterFile::read(&self.roster).is_err() && self.process.try_wait()?.is_none() {
            thread::sleep(LOOK_FOR_ROSTER);
        }
        enter(&self.roster, &self.out).map(drop)
    }

    /// Copies the peer's files into the record.
    fn keep_files(&self) -> Result<()> {
        // The folder may still have the files of another plan's race.
        let (file, seat) = (enter(&self.roster, &self.out)?, self.seat);
        let Some(data) = self.data.of_race(file.roster.race())? else { return Ok(()) };
        for kind in RaceFile::ALL {
            let Some(name) = seat_file(kind, seat) else { continue };
            let (latest, to) = (data.path_of(kind), self.out.join(name));
            let (how, mut paths): (Merge, _) = match kind {
                RaceFile::Result => (same_result, Vec::new()),
                RaceFile::Abandonment => (further_record, Vec::new()),
                RaceFile::Proof => (wider_proof, self.proofs(file.roster.race())?),
                RaceFile::Replay => (both_replays, Vec::new()),
                RaceFile::Rulings | RaceFile::Divergence | RaceFile::Holdup | RaceFile::Trace => {
                    continue;
                }
            };
            if is_there(&latest).map_err(FileError::about("file", &latest))? {
                paths.push(latest);
            }
            paths.iter().try_for_each(|from| merge(from, &to, &file.roster, how))?;
        }
        Ok(())
    }

    /// Two processes of a seat may each have caught another cheater. The earliest comes first.
    fn proofs(&self, race: &str) -> Result<Vec<PathBuf>> {
        let mut proofs = Vec::new();
        for path in self.data.paper_paths()?.into_iter().rev() {
            if RaceFile::of(&path) == Some(RaceFile::Proof) && self.data.is_paper_of(race, &path)? {
                proofs.push(path);
            }
        }
        Ok(proofs)
    }
}
