//! `skidline sim`: races on a virtual clock and network.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use rayon::prelude::*;
use skidline_lab::report::Report;
use skidline_lab::sim::{RunError, run_many, run_one};
use skidline_terminal::warn;

use crate::Playable;
use crate::findings::{Findings, point_at, scratch_folder};
use crate::run::{Run, RunArgs};

pub fn sim<G: Playable>(args: RunArgs) -> Result<ExitCode> {
    let run = Run::prepare(args)?;
    let (mut only, mut broken) = (None, BTreeSet::new());
    let keep = |race, report: &Report| {
        only = (run.races == 1).then(|| report.clone());
        broken.extend((!report.verdict.all_held()).then_some(race));
    };
    let plan_of = |race| run.plan(race).playing::<G>();
    match run_many(run.races, plan_of, run.out.as_deref(), keep) {
        Ok(summary) => {
            let findings = Findings { summary, broken, only };
            let status = findings.announce(run.out.as_deref())?;
            if let Some(out) = &run.out {
                point_at(out, &findings.broken);
            } else if !findings.broken.is_empty() {
                // A seed always gives the same race, so those that pass need never be written.
                let folder = scratch_folder()?.keep();
                let write = |&race: &usize| run_one(race, &plan_of(race), Some(&folder)).map(drop);
                findings.broken.par_iter().try_for_each(write)?;
                point_at(&folder, &findings.broken);
            }
            Ok(status)
        }
        Err(panic @ RunError::Panic { .. }) => {
            warn!("skidline: {panic}");
            Ok(ExitCode::FAILURE)
        }
        Err(error) => Err(error.into()),
    }
}
