//! What the libraries say: the causes that a player should know of, and the log for whoever asks for it.

use std::collections::HashMap;
use std::fmt::Debug;
use std::io::{self, Write};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use skidline_net::FOR_THE_PLAYER;
use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::prelude::*;

/// A player and the bots in its process meet the same trouble together, and it is told once in this long.
const REPEAT: Duration = Duration::from_secs(60);

/// Prints the libraries' warnings [for the player](FOR_THE_PLAYER). Sends the log to standard error too if `SKIDLINE_LOG`
/// is set, to a level such as `info` or to a list such as `skidline=debug,iroh=info`. Child processes inherit that.
pub fn log_if_asked() {
    log_beside(None::<Causes>);
}

/// The same, for a program with a `listener` of its own.
pub fn log_beside(listener: impl Layer<tracing_subscriber::Registry> + Send + Sync) {
    let for_the_player = Targets::new().with_target(FOR_THE_PLAYER, LevelFilter::WARN);
    let log =
        asked().map(|it| tracing_subscriber::fmt::layer().with_writer(|| Log).with_filter(it));
    tracing_subscriber::registry()
        .with(listener)
        .with(Causes::default().with_filter(for_the_player))
        .with(log)
        .init();
}

fn asked() -> Option<Targets> {
    // The log says why a seat was dropped or a race held up. It is off since many peers' lines would drown the output;
    // its cost in time was not measured. Turn it on to look into one race. `journal/structure.md` says why it is kept.
    let asked = std::env::var("SKIDLINE_LOG").ok().filter(|it| !it.is_empty())?;
    // A dependency's warning may be the only word of a cause. The rest of its log is for its own makers.
    let at = |level: LevelFilter| {
        Targets::new().with_target("skidline", level).with_default(level.min(LevelFilter::WARN))
    };
    let filter = asked.parse().map(at).or_else(|_| asked.parse());
    if filter.is_err() {
        crate::warn!("skidline: SKIDLINE_LOG is no level, and no list of TARGET=LEVEL");
    }
    filter.ok()
}

/// When each was last told.
#[derive(Default)]
struct Causes(Mutex<HashMap<String, Instant>>);

impl<S: Subscriber> Layer<S> for Causes {
    fn on_event(&self, event: &Event, _: Context<S>) {
        event.record(&mut |_: &Field, message: &dyn Debug| {
            let mut told = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            told.retain(|_, at| at.elapsed() < REPEAT);
            told.entry(format!("{message:?}")).or_insert_with_key(|cause| {
                crate::warn!("warning: {cause}");
                Instant::now()
            });
        });
    }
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
