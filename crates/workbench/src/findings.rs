//! What a run comes to, for every command that ends in a verdict on races.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use rayon::prelude::*;
use skidline_lab::record::race_index;
use skidline_lab::report::{Report, Summary};
use skidline_terminal::say;

use crate::verify::describe;

pub struct Findings {
    pub summary: Summary,
    /// The report of the race, if there was just one.
    pub only: Option<Report>,
}

impl Findings {
    /// Checks recorded races, on all cores.
    pub fn read(folders: &[PathBuf]) -> Result<Findings> {
        let reports = folders.par_iter().map(|folder| Report::read(folder));
        let mut reports = reports.collect::<Result<Vec<_>, _>>()?;
        let mut summary = Summary::default();
        for (folder, report) in folders.iter().zip(&reports) {
            summary.add(race_index(folder).unwrap_or(0), report);
        }
        Ok(Findings { summary, only: reports.pop().filter(|_| folders.len() == 1) })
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
