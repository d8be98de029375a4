//! The libraries' log, for whoever asks for it.

use std::io::{self, Write};

use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Sends the log to standard error if `SKIDLINE_LOG` is set, to a level such as `info` or to a list
/// such as `skidline=debug,iroh=warn`. Child processes inherit that.
pub fn log_if_asked() {
    // The log says why a seat was dropped or a race held up. It is off since many peers' lines would drown the output;
    // its cost in time was not measured. Turn it on to look into one race. `journal/structure.md` says why it is kept.
    let Some(asked) = std::env::var("SKIDLINE_LOG").ok().filter(|it| !it.is_empty()) else {
        return;
    };
    let ours = asked.parse::<LevelFilter>().map(|it| Targets::new().with_target("skidline", it));
    let Ok(filter) = ours.or_else(|_| asked.parse()) else {
        return crate::warn!("skidline: SKIDLINE_LOG is no level, and no list of TARGET=LEVEL");
    };
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Log);
    tracing_subscriber::registry().with(lines).with(filter).init();
}

struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        crate::ERR.print(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
