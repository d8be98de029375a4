//! The libraries' log, for whoever asks for it.

use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Sends the log to standard error if `SKIDLINE_LOG` is set, to a level such as `info` or to a list
/// such as `skidline=debug,iroh=warn`. Child processes inherit that.
pub fn log_if_asked() {
    let Some(asked) = std::env::var("SKIDLINE_LOG").ok().filter(|it| !it.is_empty()) else {
        return;
    };
    let ours = asked.parse::<LevelFilter>().map(|it| Targets::new().with_target("skidline", it));
    let Ok(filter) = ours.or_else(|_| asked.parse()) else {
        return crate::warn!("skidline: SKIDLINE_LOG is no level, and no list of TARGET=LEVEL");
    };
    // Its own complaint of a closed pipe would panic.
    let lines = tracing_subscriber::fmt::layer().log_internal_errors(false);
    tracing_subscriber::registry().with(lines.with_writer(std::io::stderr)).with(filter).init();
}
