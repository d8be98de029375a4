//! `skidline report`: recorded races as one HTML page.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use skidline_lab::page;
use skidline_lab::record::{BadFile, race_folders};
use skidline_terminal::say;

use crate::Playable;
use crate::findings::Findings;

#[derive(clap::Args)]
pub struct ReportArgs {
    /// The folder of a run or of one race, a player's data folder, or a folder with those of several players.
    dir: PathBuf,
    /// The file to write [default: DIR/report.html]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn report<G: Playable>(ReportArgs { dir, out }: ReportArgs) -> Result<ExitCode> {
    let folders = race_folders(&dir)?;
    let findings = Findings::read::<G>(&folders)?;
    // The page may be passed around, so it has only the folder's own name.
    let whole = dir.canonicalize()?;
    let title = whole.file_name().unwrap_or_default().to_string_lossy();
    let page = page::render(&title, &findings.summary, &folders)?;
    let out = out.unwrap_or(dir.join("report.html"));
    let is_a_report =
        |found: &[u8]| String::from_utf8_lossy(found).contains("<title>Skidline report: ");
    skidline_net::write_output(&out, page.as_bytes(), is_a_report)
        .map_err(|error| BadFile::new(&out, error))?;
    say!("{}", out.display());
    Ok(findings.status())
}
