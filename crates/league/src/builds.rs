//! The builds that the operator has named: each has its own label in the metrics, and a queue that can be closed.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, ensure};
use serde::Deserialize;
use skidline_terminal::say;

use crate::League;
use crate::refusal::Refusal;

#[derive(clap::Args)]
pub struct Switch {
    /// As the game gives it in its entries [default: only list those that are named]
    pub name: Option<String>,
    /// Close its queue at every copy, and tell its players this. Their races still count.
    #[arg(long, value_name = "MESSAGE", requires = "name")]
    pub close: Option<String>,
    /// Open its queue again.
    #[arg(long, requires = "name", conflicts_with = "close")]
    pub open: bool,
}

/// As the table lately was. Each has its message, if it is closed.
#[derive(Default)]
pub struct Builds(Mutex<BTreeMap<String, Option<String>>>);

impl Builds {
    pub fn is_named(&self, build: &str) -> bool {
        build == skidline_kart::BUILD || self.lock().contains_key(build)
    }

    pub fn admit(&self, build: &str) -> Result<(), Refusal> {
        self.lock().get(build).cloned().flatten().map_or(Ok(()), |it| Err(Refusal::Closed(it)))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Option<String>>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

impl League {
    /// Names a build, closes or opens its queue, and lists them all.
    pub async fn switch(&self, Switch { name, close, open }: Switch) -> Result<()> {
        if let Some(name) = name {
            let is_plain = |it: &str, most| it.len() <= most && !it.contains(char::is_control);
            ensure!(is_plain(&name, 100), "a build's name is up to 100 bytes of plain text");
            ensure!(
                close.as_ref().is_none_or(|it| is_plain(it, 300) && !it.trim().is_empty()),
                "--close needs a message for the players, of up to 300 bytes of plain text"
            );
            let change = if open || close.is_some() {
                "UPDATE SET closed = excluded.closed"
            } else {
                "NOTHING"
            };
            let sql = format!(
                "INSERT INTO builds (name, closed) VALUES ($1, NULLIF($2, '')) ON CONFLICT (name) DO {change}"
            );
            let row = [name.into(), close.unwrap_or_default().into()];
            self.database.connect().await?.run(&sql, row).await?;
        }
        self.read_builds().await?;
        for (name, closed) in &*self.builds.lock() {
            match closed {
                Some(message) => say!("{name:?} is closed: {message}"),
                None => say!("{name:?} is open"),
            }
        }
        Ok(())
    }

    pub(crate) async fn read_builds(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Build {
            name: String,
            closed: Option<String>,
        }
        let sql = "SELECT name, closed FROM builds";
        let all: Vec<Build> = self.database.connect().await?.select(sql, []).await?;
        all.iter().for_each(|it| self.metrics.races.is_closed(&it.name, it.closed.is_some()));
        *self.builds.lock() = all.into_iter().map(|it| (it.name, it.closed)).collect();
        Ok(())
    }
}
