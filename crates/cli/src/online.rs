//! `host` and `join`, which are a program of their own: `crates/online` says why.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct OnlineArgs {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<OsString>,
}

/// Becomes the other program, and so returns only if that fails.
pub fn hand_over(command: &str, args: OnlineArgs) -> Result<ExitCode> {
    let program = std::env::current_exe()?.with_file_name("skidline-online");
    Err(Command::new(&program).arg(command).args(args.arguments).exec()).with_context(|| {
        format!("`{command}` needs {}, which `cargo build --release` makes", program.display())
    })
}
