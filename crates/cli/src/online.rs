//! `host` and `join`, which are a program of their own: `crates/online` says why.

use std::env::consts::EXE_SUFFIX;
use std::ffi::OsString;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};

use crate::system::become_program;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct OnlineArgs {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<OsString>,
}

pub fn hand_over(command: &str, args: OnlineArgs) -> Result<ExitCode> {
    let program = std::env::current_exe()?.with_file_name(format!("skidline-online{EXE_SUFFIX}"));
    become_program(Command::new(&program).arg(command).args(args.arguments)).with_context(|| {
        format!("`{command}` needs {}, which `cargo build --release` makes", program.display())
    })
}
