//! People who read pages, at a fixed rate. The page that is nth in favour is read an nth as often as the first.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Load;
use crate::trials::fill;

pub async fn come(load: Arc<Load>, began: Instant, per_second: u32) {
    let mut readers = JoinSet::new();
    for reader in (0..).take_while(|_| per_second > 0) {
        let due = began + Duration::from_secs(reader) / per_second;
        sleep_until(due).await;
        while readers.try_join_next().is_some() {}
        readers.spawn(read(load.clone(), due));
    }
}

/// One who is turned away counts as a retry, and goes.
async fn read(load: Arc<Load>, due: Instant) {
    let (path, must_have) = choose(&load);
    let url = format!("{}{path}", load.copies[fastrand::usize(..load.copies.len())]);
    let get = async {
        let _socket = load.reading.try_acquire().ok()?;
        let answer = load.lines.any().get(url).send().await.ok();
        answer.filter(|it| !it.status().is_server_error())?.text().await.ok()
    };
    match get.await {
        None => load.books().lately.retries += 1,
        Some(page) if page.contains(&must_have) => load.books().lately.to_page.add(due.elapsed()),
        Some(_) => load.books().faults.push(format!("{path} lacks {must_have:?}")),
    }
}

/// A fifth read the front page, a fifth a race that has ended, the newest most, and the rest a player's page.
fn choose(load: &Load) -> (String, String) {
    let favourite = |of: u64| (of as f64).powf(fastrand::f64()) as u64 - 1;
    match fastrand::u8(..5) {
        2.. if !load.filled.is_empty() => {
            let number = load.filled.start + favourite(load.filled.end - load.filled.start);
            let key = fill::key(number).public();
            (format!("/players/{key}"), key.to_string())
        }
        1 if let ended @ [_, ..] = &load.books().ended[..] => {
            let race = &ended[ended.len() - 1 - favourite(ended.len() as u64) as usize];
            (format!("/races/{race}"), "skidline verify".into())
        }
        _ => ("/".into(), "<h1>Leaderboard</h1>".into()),
    }
}
