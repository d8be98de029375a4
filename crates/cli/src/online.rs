//! `host`, `join`, `serve` and `league`, which are programs of their own: `crates/online` and `crates/league` say why.

use std::env::consts::EXE_SUFFIX;
use std::ffi::OsString;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use skidline_launcher::system::become_program;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct OnlineArgs {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    pub arguments: Vec<OsString>,
}

pub fn hand_over(command: &str, args: OnlineArgs) -> Result<ExitCode> {
    let (name, first) =
        if command == "league" { (command, None) } else { ("online", Some(command)) };
    let program = std::env::current_exe()?.with_file_name(format!("skidline-{name}{EXE_SUFFIX}"));
    become_program(Command::new(&program).args(first).args(args.arguments)).with_context(|| {
        format!("`{command}` needs {}, which `cargo build --release` makes", program.display())
    })
}
