//! `skidline desync`: names the first frame and the fields in which players' states differed.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use skidline_net::find_desync;
use skidline_terminal::say;

use crate::Playable;

#[derive(clap::Args)]
pub struct DesyncArgs {
    /// Players' data folders of one race, as many as you have, or a race's folder.
    #[arg(required = true, value_name = "DIR")]
    folders: Vec<PathBuf>,
    /// List every field that differs, and not only the first dozen.
    #[arg(long)]
    all: bool,
}

pub fn desync<G: Playable>(args: DesyncArgs) -> Result<ExitCode> {
    let found = find_desync(&args.folders, G::from_rules)?;
    let report = if args.all { format!("{found:#}") } else { found.to_string() };
    say!("{}", report.trim_end());
    Ok(if found.findings.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
