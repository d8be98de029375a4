//! How far the league's places are.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Site;
use crate::platform::{Instant, JoinSet, round_trip, timeout};

/// The quickest counts, so that a lost or queued datagram makes no relay seem far.
pub const PROBES: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(2);
/// A relay that answers this long after the first is of no use to any near race, and a dead one costs no more.
const AFTER_THE_FIRST: Duration = Duration::from_millis(250);
/// Only TLS vouches for the list, and it must not make a flood of a player.
const MOST_SITES: usize = 64;

/// Milliseconds, one way, to those that answer, the nearest first. Where UDP gets nowhere, it times TCP.
pub async fn delays_to(sites: &[Site]) -> Vec<(String, u16)> {
    let delays = time_all(sites, false).await;
    if delays.is_empty() { time_all(sites, true).await } else { delays }
}

/// To the relay at `url`, if it answers within two seconds.
pub async fn round_trip_to(url: &str) -> Option<Duration> {
    time(url, false).await
}

async fn time_all(sites: &[Site], is_udp_shut: bool) -> Vec<(String, u16)> {
    let time = |name, url: String| async move { Some((time(&url, is_udp_shut).await?, name)) };
    let mut timings = JoinSet::new();
    for Site { name, url, spare } in sites.iter().take(MOST_SITES) {
        spare.iter().chain([url]).for_each(|it| _ = timings.spawn(time(name.clone(), it.clone())));
    }
    let (mut found, mut names) = (earliest(timings, AFTER_THE_FIRST).await, BTreeSet::new());
    found.sort();
    found.retain(|it| names.insert(it.1.clone()));
    let one_way = |(trip, name): (Duration, _)| (name, trip.as_micros().div_ceil(2000) as u16);
    found.into_iter().map(one_way).collect()
}

async fn time(url: &str, is_udp_shut: bool) -> Option<Duration> {
    let url = reqwest::Url::parse(&url.replacen(':', "://", 1)).ok()?;
    let is_tls = url.scheme() == "turns";
    let is_tcp = is_udp_shut || is_tls || url.query() == Some("transport=tcp");
    let port = url.port().unwrap_or(if is_tls { 5349 } else { 3478 });
    round_trip(&format!("{}:{port}", url.host_str()?), is_tcp.then_some(url.scheme())).await
}

/// The first answer, and those that come `within` this of it.
pub async fn earliest<T: 'static>(mut tasks: JoinSet<Option<T>>, within: Duration) -> Vec<T> {
    let (mut answers, mut end) = (Vec::new(), Instant::now() + PATIENCE);
    while let Ok(Some(answer)) =
        timeout(end.saturating_duration_since(Instant::now()), tasks.join_next()).await
    {
        if let Ok(Some(answer)) = answer {
            answers.push(answer);
            end = end.min(Instant::now() + within);
        }
    }
    answers
}
