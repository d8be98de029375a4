//! `skidline sim`: races on a virtual clock and network.

use std::process::ExitCode;

use anyhow::Result;
use skidline_lab::report::Report;
use skidline_lab::sim::{RunError, run_many};
use skidline_terminal::warn;

use crate::Playable;
use crate::findings::Findings;
use crate::run::{Run, RunArgs};

pub fn sim<G: Playable>(args: RunArgs) -> Result<ExitCode> {
    let run = Run::prepare(args)?;
    let mut only = None;
    let keep = |_, report: &Report| only = (run.races == 1).then(|| report.clone());
    match run_many(run.races, |race| run.plan(race).playing::<G>(), run.out.as_deref(), keep) {
        Ok(summary) => Findings { summary, only }.announce(run.out.as_deref()),
        Err(panic @ RunError::Panic { .. }) => {
            warn!("skidline: {panic}");
            Ok(ExitCode::FAILURE)
        }
        Err(error) => Err(error.into()),
    }
}
