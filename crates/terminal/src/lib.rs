//! How this project's programs print, take signals and exit.
//!
//! `println!` panics once its reader has gone, as after `| head`, and dying of SIGPIPE would be no
//! better: either would cost a race its peers or a run its files. So [`say!`] drops what nobody
//! reads, and the program ends with the status that it would have had.

#![deny(missing_docs)]

mod flag;
mod log;

use std::fmt::{Arguments, Display};
use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;
use std::sync::OnceLock;

pub use flag::Flag;
pub use log::log_if_asked;
pub use signal_hook::consts::SIGINT;

/// Why standard output takes no more.
static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// As `println!`, but it never panics.
#[macro_export]
macro_rules! say {
    ($($text:tt)+) => { $crate::to_stdout(format_args!("{}\n", format_args!($($text)+))) };
}

/// As `eprintln!`, but it never panics.
#[macro_export]
macro_rules! warn {
    ($($text:tt)+) => { $crate::to_stderr(format_args!("{}\n", format_args!($($text)+))) };
}

/// As [`say!`], with no newline added.
pub fn to_stdout(text: Arguments) {
    if let Err(error) = io::stdout().write_fmt(text) {
        let _only_the_first = OUTPUT_ERROR.set(error);
    }
}

/// As [`warn!`], with no newline added.
pub fn to_stderr(text: Arguments) {
    let _nowhere_to_report_it = io::stderr().write_fmt(text);
}

/// Whether a line has failed to reach standard output.
pub fn is_unheard() -> bool {
    OUTPUT_ERROR.get().is_some()
}

/// The end of `main`. An error gets one line and status 2, as does output lost to a full disk.
pub fn exit_status(done: Result<ExitCode, impl Display>) -> ExitCode {
    let problem = match (done, OUTPUT_ERROR.get()) {
        (Err(error), _) => format!("{error:#}").replace('\n', " "),
        (_, Some(error)) if error.kind() != ErrorKind::BrokenPipe => {
            format!("standard output: {error}")
        }
        (Ok(status), _) => return status,
    };
    warn!("skidline: {problem}");
    ExitCode::from(2)
}
