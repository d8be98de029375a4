//! `skidline check`: recorded races, held to every promise.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use skidline_lab::record::race_folders;

use crate::Playable;
use crate::findings::Findings;

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The folder of a run or of one race, a player's data folder, or a folder with those of several players.
    dir: PathBuf,
}

pub fn check<G: Playable>(args: CheckArgs) -> Result<ExitCode> {
    Findings::read::<G>(&race_folders(&args.dir)?)?.announce(None)
}
