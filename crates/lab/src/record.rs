//! All that one race leaves behind: in memory, and as the files of `DIR/race-0000/`.

mod players;

use std::convert::Infallible;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skidline_net::{RaceFile, if_there, is_there};
use skidline_sync::{Abandonment, PerSeat, RaceResult, Roster, Seat, UnreadableVersion};

use crate::trace::{self, Line};

pub const ROSTER_FILE: &str = "roster.json";
pub const SCENARIO_FILE: &str = "scenario.toml";
pub const FAULTS_FILE: &str = "faults.jsonl";
pub const OUTAGES_FILE: &str = "outages.jsonl";
/// An empty file: see [`Record::played`].
pub const PLAYED_FILE: &str = "played";

/// The name of a seat's trace in a race's folder.
pub fn trace_file(seat: Seat) -> String {
    format!("seat-{seat}.jsonl")
}

/// The name of a seat's result in a race's folder.
pub fn result_file(seat: Seat) -> String {
    format!("seat-{seat}.result.json")
}

/// The name of a seat's record of abandonment in a race's folder.
pub fn abandonment_file(seat: Seat) -> String {
    format!("seat-{seat}.abandonment.json")
}

/// The name of a seat's late proof in a race's folder.
pub fn proof_file(seat: Seat) -> String {
    format!("seat-{seat}.proof.json")
}

/// The name of a seat's replay in a race's folder.
pub fn replay_file(seat: Seat) -> String {
    format!("seat-{seat}.replay")
}

/// The name under which a race's folder has this file of a seat's, if it has one of that kind for each seat.
pub fn seat_file(file: RaceFile, seat: Seat) -> Option<String> {
    match file {
        RaceFile::Result => Some(result_file(seat)),
        RaceFile::Abandonment => Some(abandonment_file(seat)),
        RaceFile::Proof => Some(proof_file(seat)),
        RaceFile::Replay => Some(replay_file(seat)),
        // Any seat's result has the rulings, and states are for whoever debugs that seat.
        RaceFile::Rulings | RaceFile::Divergence => None,
        // A race that is over has a paper in place of the one, and its launcher writes the other there itself.
        RaceFile::Holdup | RaceFile::Trace => None,
    }
}

/// The name of a race's folder in a run's.
pub fn race_name(index: usize) -> String {
    format!("race-{index:04}")
}

/// The index that a race's folder is named for.
pub fn race_index(folder: &Path) -> Option<usize> {
    folder.file_name()?.to_str()?.strip_prefix("race-")?.parse().ok()
}

/// One race.
#[derive(Clone, Debug)]
pub struct Record {
    pub roster: Roster,
    /// The text of the scenario file. A race run by hand has none, and all its seats count as honest.
    pub scenario: Option<String>,
    /// A person had a seat. That seat has no trace, and the person may have ended the race at any time.
    pub played: bool,
    pub faults: Vec<FaultLine>,
    pub outages: Vec<Outage>,
    /// Empty for a seat that never started.
    pub traces: PerSeat<Vec<Line>>,
    /// The text of each result file.
    pub results: PerSeat<Option<String>>,
    /// The text of each record of abandonment. `None` if whoever made the folder may not have collected them.
    pub abandonments: Option<PerSeat<Option<String>>>,
    /// The text of each proof that came after the finish.
    pub proofs: PerSeat<Option<String>>,
    /// Each seat's replay file, if they were kept. It is empty for a seat that left none.
    pub replays: Option<PerSeat<Vec<u8>>>,
}

/// A fault really began or ended: one line of `faults.jsonl`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultLine {
    pub t: u64,
    /// Its index in the scenario.
    pub fault: usize,
    pub on: bool,
    /// The clock of `t`, as on a trace's `start`. Not needed if the whole race has one clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<String>,
}

/// An outage or a spike of the scenario's network, as it was drawn: one line of `outages.jsonl`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// When it began.
    pub t: u64,
    pub us: u64,
    pub seat: Seat,
    /// The far end, if it was of one directed link and not of the seat's whole line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<Seat>,
}

/// A file that can't be read, written or understood.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct BadFile {
    pub path: PathBuf,
    pub problem: String,
}

impl BadFile {
    pub fn new(path: &Path, problem: impl Display) -> BadFile {
        BadFile { path: path.to_owned(), problem: problem.to_string() }
    }
}

impl Record {
    /// A race in which nothing has happened yet.
    pub fn new(roster: Roster, scenario: Option<String>) -> Record {
        let (played, faults, outages, traces, results, abandonments, proofs, replays) =
            Default::default();
        Record {
            roster,
            scenario,
            played,
            faults,
            outages,
            traces,
            results,
            abandonments,
            proofs,
            replays,
        }
    }

    /// Reads one race's folder, where only the roster must be, or else its players' data folders.
    pub fn read(folder: &Path) -> Result<Record, BadFile> {
        let roster_path = folder.join(ROSTER_FILE);
        if !is_there(&roster_path).map_err(|error| BadFile::new(&roster_path, error))?
            && let Some(record) = players::read(&players::data_folders(folder)?)?
        {
            return Ok(record);
        }
        let roster = read_text(&roster_path, |text| serde_json::from_str::<Roster>(&text))?
            .ok_or_else(|| BadFile::new(&roster_path, "no such file"))?;
        let scenario = read_text(&folder.join(SCENARIO_FILE), Ok::<_, Infallible>)?;
        let mut record = Record::new(roster, scenario);
        record.played = read_file(&folder.join(PLAYED_FILE), Ok::<_, Infallible>)?.is_some();
        record.faults = read_text(&folder.join(FAULTS_FILE), parse_lines)?.unwrap_or_default();
        record.outages = read_text(&folder.join(OUTAGES_FILE), parse_lines)?.unwrap_or_default();
        let (mut abandonments, mut replays) = (PerSeat::default(), PerSeat::default());
        for seat in record.roster.seats() {
            abandonments[seat] = read_abandonment(&folder.join(abandonment_file(seat)))?;
            let trace = read_file(&folder.join(trace_file(seat)), |bytes| trace::parse(&bytes))?;
            record.traces[seat] = trace.unwrap_or_default();
            record.results[seat] = read_result(&folder.join(result_file(seat)))?;
            record.proofs[seat] = read_text(&folder.join(proof_file(seat)), Ok::<_, Infallible>)?;
            let replay = read_file(&folder.join(replay_file(seat)), Ok::<_, Infallible>)?;
            replays[seat] = replay.unwrap_or_default();
        }
        record.replays = Some(replays);
        // Only this program's own launchers name both. An outside one need not know of these files.
        let is_launched = record.roster.protocol().is_some()
            && record.roster.seats().iter().all(|seat| record.roster.first_life(seat).is_some());
        record.abandonments =
            Some(abandonments).filter(|it| is_launched || !it.present().is_empty());
        Ok(record)
    }

    /// Writes one race's folder, making it if need be. Nothing stays of an earlier race there.
    pub fn write(&self, folder: &Path) -> Result<(), BadFile> {
        fs::create_dir_all(folder).map_err(|error| BadFile::new(folder, error))?;
        remove_diverged_states(folder).map_err(|error| BadFile::new(folder, error))?;
        let put = |name: &str, bytes: Option<&[u8]>| write_file(&folder.join(name), bytes);
        put(ROSTER_FILE, Some(json_line(&self.roster).as_bytes()))?;
        put(SCENARIO_FILE, self.scenario.as_deref().map(str::as_bytes))?;
        put(PLAYED_FILE, self.played.then_some(&[]))?;
        put(FAULTS_FILE, Some(self.faults.iter().map(json_line).collect::<String>().as_bytes()))?;
        write_outages(folder, &self.outages)?;
        for (seat, lines) in self.traces.iter() {
            let mut trace = Vec::new();
            lines.iter().for_each(|line| line.encode(self.roster.seats().len(), &mut trace));
            put(&trace_file(seat), self.roster.seats().contains(seat).then_some(&trace))?;
            put(&result_file(seat), self.results[seat].as_deref().map(str::as_bytes))?;
            let abandonment = self.abandonments.as_ref().and_then(|all| all[seat].as_deref());
            put(&abandonment_file(seat), abandonment.map(str::as_bytes))?;
            put(&proof_file(seat), self.proofs[seat].as_deref().map(str::as_bytes))?;
            let replay = self.replays.as_ref().map(|replays| &replays[seat][..]);
            put(&replay_file(seat), replay.filter(|bytes| !bytes.is_empty()))?;
        }
        Ok(())
    }
}

/// Leaves no file for a race that had none.
pub fn write_outages(folder: &Path, outages: &[Outage]) -> Result<(), BadFile> {
    let text: String = outages.iter().map(json_line).collect();
    write_file(&folder.join(OUTAGES_FILE), Some(text.as_bytes()).filter(|it| !it.is_empty()))
}

/// The races under `folder`, in order. It may be a run's folder or one race's.
pub fn race_folders(folder: &Path) -> Result<Vec<PathBuf>, BadFile> {
    let bad = |error| BadFile::new(folder, error);
    if is_there(&folder.join(ROSTER_FILE)).map_err(bad)? {
        return Ok(vec![folder.to_owned()]);
    }
    let mut races = Vec::new();
    for entry in fs::read_dir(folder).map_err(bad)? {
        let path = entry.map_err(bad)?.path();
        if let Some(index) = race_index(&path) {
            races.push((index, path));
        }
    }
    if races.is_empty() && !players::data_folders(folder)?.is_empty() {
        return Ok(vec![folder.to_owned()]);
    }
    if races.is_empty() {
        return Err(BadFile::new(
            folder,
            "holds neither race-0000/ nor roster.json, nor a player's race.json",
        ));
    }
    races.sort();
    Ok(races.into_iter().map(|(_, path)| path).collect())
}

/// Only `race` leaves these, under names that depend on the frame, so no later file would replace them.
fn remove_diverged_states(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("seat-") && name.contains(".diverged-") {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn parse_lines<T: DeserializeOwned>(text: String) -> Result<Vec<T>, serde_json::Error> {
    serde_json::Deserializer::from_str(&text).into_iter().collect()
}

fn json_line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("plain values, written to memory") + "\n"
}

/// `None` if there is no such file.
fn read_file<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(Vec<u8>) -> Result<T, E>,
) -> Result<Option<T>, BadFile> {
    let bytes = if_there(path, fs::read(path)).map_err(|error| BadFile::new(path, error))?;
    bytes.map(parse).transpose().map_err(|error| BadFile::new(path, error))
}

/// The same, for a file that a person may have saved.
fn read_text<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(String) -> Result<T, E>,
) -> Result<Option<T>, BadFile> {
    let text = read_file(path, |bytes| skidline_net::decode_text(&bytes).map(String::from))?;
    text.map(parse).transpose().map_err(|error| BadFile::new(path, error))
}

fn read_result(path: &Path) -> Result<Option<String>, BadFile> {
    read_text(path, |it| readable(it, |text| RaceResult::from_json(text).err()?.unreadable()))
}

fn read_abandonment(path: &Path) -> Result<Option<String>, BadFile> {
    read_text(path, |it| readable(it, |text| Abandonment::from_json(text).err()?.unreadable()))
}

/// A file of a version that can't be read is a bad file, and no broken promise.
fn readable(text: String, unread: fn(&str) -> Option<UnreadableVersion>) -> Result<String, String> {
    unread(&text).map_or(Ok(text), |version| Err(version.to_string()))
}

/// With no `bytes`, makes sure that there is no such file.
fn write_file(path: &Path, bytes: Option<&[u8]>) -> Result<(), BadFile> {
    let written = match bytes {
        Some(bytes) => fs::write(path, bytes),
        None => if_there(path, fs::remove_file(path)).map(drop),
    };
    written.map_err(|error| BadFile::new(path, error))
}

#[cfg(test)]
mod tests;
