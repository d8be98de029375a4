//! The crowd: `skidline watch` processes beside a run's races.
//!
//! What a racer sends them takes room in the scenario's uplink. Their own links are the machine's.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Result, anyhow};
use skidline_lab::plan::Plan;
use skidline_lab::record::{Record, race_name};
use skidline_launcher::orders::link_file;
use skidline_launcher::system::{explain, this_program};
use skidline_sync::{RaceResult, Seats};
use skidline_window::grandstand::Report;

/// How often it looks whether a race has begun.
const LOOK: Duration = Duration::from_millis(50);

/// For each race, its folder and the thread that runs its spectators.
pub struct Crowd(Vec<(PathBuf, JoinHandle<Result<Vec<Report>>>)>);

/// How it went for them.
pub struct Turnout {
    reports: Vec<Report>,
    agreed: usize,
    /// The races in which some ended otherwise than the racers.
    pub troubles: Vec<(usize, String)>,
}

impl Crowd {
    pub fn gather(plans: &[Plan], out: &Path, spectators: usize) -> Crowd {
        let start = |(race, plan): (usize, &Plan)| {
            let folder = out.join(race_name(race));
            let gap = Duration::from_secs_f64(plan.scenario.seconds / 2.0 / spectators as f64);
            let its = folder.clone();
            (folder, thread::spawn(move || attend(&its, spectators, gap)))
        };
        Crowd(plans.iter().enumerate().map(start).collect())
    }

    /// Waits for them to end, and holds what each ended with against the racers' results.
    pub fn disperse(self) -> Result<Turnout> {
        let mut turnout = Turnout { reports: Vec::new(), agreed: 0, troubles: Vec::new() };
        for (race, (folder, thread)) in self.0.into_iter().enumerate() {
            let reports =
                thread.join().map_err(|_| anyhow!("the spectators' thread panicked"))??;
            let record = Record::read(&folder)?;
            let result =
                record.results.0.iter().flatten().find_map(|it| RaceResult::from_json(it).ok());
            let statement = result.map(|result| result.statement);
            let others = reports.iter().filter(|report| report.statement != statement).count();
            if others > 0 {
                turnout
                    .troubles
                    .push((race, format!("{others} spectators ended otherwise than the racers")));
            }
            turnout.agreed += reports.len() - others;
            turnout.reports.extend(reports);
        }
        Ok(turnout)
    }
}

/// Starts spectators `gap` apart, each with the link of every racer so far. They die with this thread.
fn attend(folder: &Path, spectators: usize, gap: Duration) -> Result<Vec<Report>> {
    let links = || {
        let texts = Seats::ALL
            .iter()
            .filter_map(|seat| fs::read_to_string(folder.join(link_file(seat))).ok());
        Vec::from_iter(texts.filter(|text| text.ends_with('\n')))
    };
    // Peers start up to half a second apart.
    let began = (0..1200).any(|_| {
        thread::sleep(LOOK);
        !links().is_empty()
    });
    anyhow::ensure!(began, "{}: no racer feeds spectators", folder.display());
    thread::sleep(12 * LOOK);
    let stand = folder.join("spectators");
    fs::create_dir_all(&stand)?;
    let mut running = Vec::new();
    for index in 0..spectators {
        let [report, log] = ["json", "log"].map(|kind| stand.join(format!("{index}.{kind}")));
        let log = fs::File::create(log).map_err(explain)?;
        let mut command = this_program("watch")?;
        command.args(links()).args(["--headless", "--launcher", &std::process::id().to_string()]);
        command.arg("--report").arg(&report).stdin(Stdio::null());
        running
            .push((command.stdout(log.try_clone()?).stderr(log).spawn().map_err(explain)?, report));
        thread::sleep(gap);
    }
    let report = |(mut child, path): (std::process::Child, PathBuf)| {
        child.wait()?;
        let text =
            fs::read_to_string(&path).map_err(|_| anyhow!("{} is missing", path.display()))?;
        Ok(serde_json::from_str(&text)?)
    };
    running.into_iter().map(report).collect()
}

impl fmt::Display for Turnout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Turnout { reports, agreed, .. } = self;
        let spread = |figure: fn(&Report) -> Option<f64>| {
            let mut values = Vec::from_iter(reports.iter().filter_map(figure));
            values.sort_by(f64::total_cmp);
            let at = |place: usize| values.get(place).copied().unwrap_or(f64::NAN);
            format!(
                "median {:.2}, worst {:.2}",
                at(values.len() / 2),
                at(values.len().wrapping_sub(1))
            )
        };
        let confirmed = reports.iter().filter(|report| report.confirmed).count();
        let feeding = reports.iter().filter(|report| report.viewers > 0).count();
        writeln!(
            f,
            "{} spectators: {agreed} ended as the racers did, {confirmed} ran the game to that result, {feeding} fed others",
            reports.len()
        )?;
        writeln!(
            f,
            "  seconds to the first frame: {}",
            spread(|it| Some(it.first?.1.as_secs_f64()))
        )?;
        writeln!(
            f,
            "  stall, %: {}",
            spread(|it| it
                .first
                .map(|_| 100.0 * f64::from(it.stalled) / f64::from(it.refreshes.max(1))))
        )?;
        write!(f, "  feeds used: {}", spread(|it| Some(it.feeds.into())))
    }
}
