//! What a run comes to, for every command that ends in a verdict on races.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use rayon::prelude::*;
use skidline_lab::game::{Maker, Playable};
use skidline_lab::record::{race_index, race_name};
use skidline_lab::report::{Report, Summary};
use skidline_terminal::say;
use tempfile::TempDir;

use crate::verify::describe;

pub struct Findings {
    pub summary: Summary,
    /// The races that broke a promise.
    pub broken: BTreeSet<usize>,
    /// The report of the race, if there was just one.
    pub only: Option<Report>,
}

impl Findings {
    /// Checks recorded races, on all cores.
    pub fn read<G: Playable>(folders: &[PathBuf]) -> Result<Findings> {
        let reports = folders.par_iter().map(|folder| Report::read(folder, Maker::of::<G>()));
        let mut reports = reports.collect::<Result<Vec<_>, _>>()?;
        let (mut summary, mut broken) = (Summary::default(), BTreeSet::new());
        for (folder, report) in folders.iter().zip(&reports) {
            let race = race_index(folder).unwrap_or(0);
            summary.add(race, report);
            broken.extend((!report.verdict.all_held()).then_some(race));
        }
        Ok(Findings { summary, broken, only: reports.pop().filter(|_| folders.len() == 1) })
    }

    /// Prints them, writes `summary.json` if there is a folder for it, and gives the exit status.
    pub fn announce(&self, out: Option<&Path>) -> Result<ExitCode> {
        if let Some(report) = &self.only {
            let result = report.statement.as_ref().map(describe);
            let none = "no result; with SKIDLINE_LOG=info each seat of a race says why";
            say!("{}\n", result.map_or(none.into(), |text| format!("verified: {text}")));
            say!("{}", report.verdict);
        }
        say!("{}", self.summary.to_string().trim_end());
        out.map(|out| self.summary.write(out)).transpose()?;
        Ok(self.status())
    }

    pub fn status(&self) -> ExitCode {
        if self.summary.all_held() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

/// A folder for the traces of a run that was given none. It is deleted unless the run fails.
pub fn scratch_folder() -> Result<TempDir> {
    let folder = tempfile::Builder::new().prefix("skidline-").tempdir();
    folder.context("can't make a folder for the traces")
}

/// Says where the traces of the races that `failed` are.
pub fn point_at(folder: &Path, failed: &BTreeSet<usize>) {
    let Some(&first) = failed.first() else { return };
    let (all, first) = (folder.display(), folder.join(race_name(first)));
    say!("\nThe traces of the races that failed are in {all}, the first in {}", first.display());
}
