//! Which of several PostgreSQL servers is the primary.
//!
//! Each promotion begins a higher timeline. A copy goes only upwards, so an old primary that comes back never gets it again.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use skidline_sync::PublicKey;
use skidline_terminal::warn;
use sqlx::any::AnyConnectOptions;
use sqlx::{AnyConnection, Connection as _};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Connection;

const PATIENCE: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Hosts {
    /// Empty if there is no choice.
    servers: Vec<AnyConnectOptions>,
    /// That of the server in use.
    timeline: Mutex<String>,
    pub moved: Notify,
}

impl Hosts {
    /// `url` may list hosts as libpq's do. It also gives a URL of the primary alone.
    pub async fn find_primary(url: &str) -> Result<(Hosts, String)> {
        let urls = one_for_each_host(url)?;
        if urls.len() < 2 {
            return Ok((Hosts::default(), url.into()));
        }
        let servers = urls.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        let ask = |url: String| async move {
            let asking = async { timeline(&mut AnyConnection::connect(&url).await?).await };
            let timeline = timeout(PATIENCE, asking).await.context("no answer")??;
            anyhow::Ok((timeline.context("a standby")?, url))
        };
        let answers = JoinSet::from_iter(urls.into_iter().map(ask)).join_all().await;
        let Some((timeline, url)) = answers.iter().flatten().max().cloned() else {
            let whys =
                Vec::from_iter(answers.into_iter().filter_map(|it| Some(it.err()?.to_string())));
            bail!("none of its hosts is a primary: {}", whys.join("; "));
        };
        let level = answers.iter().flatten().filter(|it| it.0 == timeline);
        ensure!(
            level.count() == 1,
            "two of its hosts are primaries, and neither was promoted after the other"
        );
        Ok((Hosts { servers, timeline: Mutex::new(timeline), moved: Notify::new() }, url))
    }

    /// Calls `move_to` whenever a server with this league's database has been promoted.
    pub async fn follow(
        self: Arc<Self>,
        key: PublicKey,
        move_to: impl Fn(&AnyConnectOptions) + Clone + Send + Sync + 'static,
    ) -> Infallible {
        let _watchers =
            JoinSet::<Infallible>::from_iter(self.servers.iter().cloned().map(|server| {
                let (hosts, move_to) = (self.clone(), move_to.clone());
                async move {
                    loop {
                        let _it_is_down = hosts.watch(&server, key, &move_to).await;
                        sleep(ASK_EVERY).await;
                    }
                }
            }));
        std::future::pending().await
    }

    async fn watch(
        &self,
        server: &AnyConnectOptions,
        key: PublicKey,
        move_to: &impl Fn(&AnyConnectOptions),
    ) -> Result<Infallible> {
        let mut inner = timeout(PATIENCE, AnyConnection::connect_with(server)).await??;
        let owner =
            timeout(PATIENCE, Connection { inner: &mut inner, is_sqlite: false }.owner()).await??;
        ensure!(owner == Some(key), "it is not this league's");
        loop {
            if let Some(its) = timeout(PATIENCE, timeline(&mut inner)).await?? {
                let mut ours = self.timeline.lock().expect("nothing panics while it is held");
                if its > *ours {
                    *ours = its;
                    move_to(server);
                    self.moved.notify_waiters();
                    let url = &server.database_url;
                    warn!(
                        "note: the primary is now {}:{}",
                        url.host_str().unwrap_or_default(),
                        url.port().unwrap_or(5432)
                    );
                }
            }
            sleep(ASK_EVERY).await;
        }
    }
}

/// In eight digits of hex, unless it is a standby.
async fn timeline(inner: &mut AnyConnection) -> Result<Option<String>> {
    #[derive(Deserialize)]
    struct Row {
        timeline: String,
    }
    let sql = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) AS timeline WHERE NOT pg_is_in_recovery()";
    let mut rows: Vec<Row> = Connection { inner, is_sqlite: false }.select(sql, []).await?;
    Ok(rows.pop().map(|it| it.timeline))
}

fn one_for_each_host(url: &str) -> Result<Vec<String>> {
    let start = url.find("://").context("its URL has no `://`")? + 3;
    let end = url[start..].find(['/', '?']).map_or(url.len(), |it| start + it);
    let start = url[..end].rfind('@').map_or(start, |it| it + 1);
    let hosts = Vec::from_iter(url[start..end].split(','));
    ensure!(hosts.len() == 1 || !hosts.contains(&""), "one of its hosts is empty");
    Ok(hosts.iter().map(|host| [&url[..start], host, &url[end..]].concat()).collect())
}
