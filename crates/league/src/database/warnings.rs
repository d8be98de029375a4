//! PostgreSQL's warnings, as errors.
//!
//! If a commit's wait for the standby is cancelled, the server answers with success, and only warns that the standby may lack it.

use std::cell::Cell;
use std::fmt::Debug;
use std::sync::Once;

use anyhow::{Result, bail};
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer};

tokio::task_local! {
    static WARNING: Cell<Option<String>>;
}

/// Starts the program's log, unless that has been done. The warnings come by way of it.
pub fn start_log() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        let warnings = Targets::new().with_target("sqlx::postgres::notice", Level::WARN);
        skidline_terminal::log_beside(Listener.with_filter(warnings));
    });
}

struct Listener;

impl<S: Subscriber> Layer<S> for Listener {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut |_: &Field, text: &dyn Debug| {
            let _nobody_asked = WARNING.try_with(|it| it.set(Some(format!("{text:?}"))));
        });
    }
}

/// Fails on any warning, since its words depend on the server's language.
pub async fn heed<T>(statement: impl Future<Output = sqlx::Result<T>>) -> Result<T> {
    start_log();
    let run = async {
        let answer = statement.await?;
        match WARNING.with(Cell::take) {
            Some(warning) => bail!("the database warns: {warning}"),
            None => Ok(answer),
        }
    };
    WARNING.scope(Cell::default(), run).await
}
