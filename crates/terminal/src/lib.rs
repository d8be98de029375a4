//! How this project's programs print, take signals and exit.
//!
//! `println!` panics once its reader has gone, as after `| head`, and dying of SIGPIPE would be no
//! better: either would cost a race its peers or a run its files. So [`say!`] drops what nobody
//! reads, and the program ends with the status that it would have had.

#![deny(missing_docs)]

mod flag;
mod log;
mod stream;
mod warnings;

use std::fmt::{Arguments, Display};
use std::io::ErrorKind;
use std::process::ExitCode;

pub use flag::Flag;
pub use log::{log_beside, log_if_asked};
pub use signal_hook::consts::{SIGINT, SIGTERM};
pub use stream::never_wait_to_print;
use stream::{ERR, OUT};
pub use warnings::{Warnings, print_unsaved};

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
    OUT.print(text.to_string().as_bytes());
}

/// As [`warn!`], with no newline added.
pub fn to_stderr(text: Arguments) {
    ERR.print(text.to_string().as_bytes());
}

/// Tells a player who has left a race why the program has yet to end.
pub fn explain_stay() {
    warn!("leaving: staying on while the others need this vote, 80 s at most. Ctrl-C ends it now");
}

/// Whether a line has failed to reach standard output.
pub fn is_unheard() -> bool {
    OUT.error.get().is_some()
}

/// The end of `main`. An error gets one line and status 2, as does output lost to a full disk.
pub fn exit_status(done: Result<ExitCode, impl Display>) -> ExitCode {
    OUT.drain();
    let lost = OUT.error.get().filter(|error| error.kind() != ErrorKind::BrokenPipe);
    let status = match (done, lost) {
        (Err(error), _) => Err(format!("{error:#}").replace('\n', " ")),
        (_, Some(error)) => Err(format!("standard output: {error}")),
        (Ok(status), _) => Ok(status),
    };
    let status = status.inspect_err(|problem| warn!("skidline: {problem}"));
    ERR.drain();
    status.unwrap_or(ExitCode::from(2))
}
