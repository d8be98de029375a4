//! `fleet gather`: the hosts' records, merged into the folder of one run.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use skidline_lab::record::{
    FAULTS_FILE, FaultLine, ROSTER_FILE, SCENARIO_FILE, race_folders, seat_file, trace_file,
};
use skidline_lab::scenario::Scenario;
use skidline_net::{FileError, RaceFile, list_folder, write_output};
use skidline_workbench::findings::Findings;

use super::record::{copy, enter, merge};

#[derive(clap::Args)]
pub struct GatherArgs {
    /// The `--out` folder of each host's `fleet run`, in any order.
    #[arg(required = true, value_name = "HOST_DIR")]
    hosts: Vec<PathBuf>,
    /// What the network was like, and what was done to which seats. With it the figures are those
    /// of the steady seats, and progress is demanded as well as safety.
    #[arg(long, value_name = "SCENARIO.toml")]
    scenario: Option<PathBuf>,
    /// The folder of the run, to make. Another record of a seat that is in it is kept as NAME.earlier-N.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn gather(args: GatherArgs) -> Result<ExitCode> {
    let faults = args.scenario.as_deref().map(Scenario::load).transpose()?.map(as_described);
    let mut gathered = BTreeMap::new();
    for host in &args.hosts {
        for from in race_folders(host)? {
            let to = args.out.join(from.file_name().unwrap_or_default());
            let roster = enter(&from.join(ROSTER_FILE), &to)?.roster;
            let names = roster.seats().iter().flat_map(|seat| {
                let saved = RaceFile::ALL.into_iter().filter_map(move |file| seat_file(file, seat));
                [trace_file(seat)].into_iter().chain(saved)
            });
            let found = list_folder(&from).map_err(FileError::about("folder", &from))?;
            let names = Vec::from_iter(names);
            let is_a_seats =
                |found: &&str| names.iter().any(|it| found.split(".earlier-").next() == Some(it));
            for name in found.iter().filter_map(|it| it.file_name()?.to_str()).filter(is_a_seats) {
                let (from, to) = (from.join(name), to.join(name));
                if let Some((other, _)) = gathered.insert(to, (from.clone(), roster.clone())) {
                    ensure!(
                        std::fs::read(&other)? == std::fs::read(&from)?,
                        "{} and {} are two records of one seat: gather one of them",
                        other.display(),
                        from.display()
                    );
                }
            }
        }
    }
    // Only now, since `--out` may be one of the hosts. What it has of an earlier run stays beside the new.
    for (to, (from, roster)) in &gathered {
        merge(from, to, roster, |_, found, new| found.starts_with(new).then(|| found.into()))?;
    }
    let races = race_folders(&args.out)?;
    if let Some((scenario, faults)) = args.scenario.as_ref().zip(faults.transpose()?) {
        for race in &races {
            copy(scenario, &race.join(SCENARIO_FILE))?;
            write_output(&race.join(FAULTS_FILE), faults.as_bytes(), |_| false)?;
        }
    }
    Findings::read::<skidline_kart::Skidline>(&races)?.announce(Some(&args.out))
}

/// Lines that say that every fault happened. They are on a clock that no host has, so `check` goes by the scenario's times.
fn as_described(scenario: Scenario) -> Result<String> {
    let mut text = String::new();
    for (fault, it) in scenario.faults.iter().enumerate() {
        let ended = it.lasts().map(|lasts| (lasts.as_micros() as u64, false));
        for (t, on) in [(0, true)].into_iter().chain(ended) {
            let line = FaultLine { t, fault, on, clock: Some("described".into()) };
            text += &(serde_json::to_string(&line)? + "\n");
        }
    }
    Ok(text)
}
