//! Which introducer the next race gets. Each copy asks them all how many seats they have free, and draws by that.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{Client, StatusCode, Url};
use skidline_league_client::http_client;
use skidline_webrtc::Introducer;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// How often each is asked, and how long it has to answer.
const PROBE: Duration = Duration::from_secs(2);
/// What one is taken to have free until it has been asked, or if it does not say.
const UNTOLD: u32 = 9000;

/// Each one's address, and its free seats. One that does not answer has none.
pub struct Introducers(Vec<(String, AtomicU32)>);

impl Introducers {
    pub fn new(urls: &[Url]) -> Introducers {
        let one = |it: &Url| (it.as_str().trim_end_matches('/').into(), UNTOLD.into());
        Introducers(urls.iter().map(one).collect())
    }

    /// If none has a seat, the fault may well be this copy's own.
    pub fn draw(&self) -> Option<String> {
        let free = Vec::from_iter(self.0.iter().map(|it| u64::from(it.1.load(Relaxed))));
        let mut lot = fastrand::u64(..free.iter().sum::<u64>().max(1));
        let drawn = free.iter().position(|&it| lot.checked_sub(it).map(|it| lot = it).is_none());
        drawn.map(|at| &self.0[at]).or(fastrand::choice(&self.0)).map(|it| it.0.clone())
    }

    /// Keeps asking, if there is a choice.
    pub async fn watch(&self) {
        if let (2.., Ok(http)) = (self.0.len(), http_client(None)) {
            loop {
                let due = Instant::now() + PROBE;
                self.ask_all(&http).await;
                sleep_until(due).await;
            }
        }
        std::future::pending().await
    }

    async fn ask_all(&self, http: &Client) {
        let ask = |(at, (url, _)): (usize, &(String, _))| {
            let request = http.head(format!("{url}/meet/probe")).timeout(PROBE).send();
            async move { (at, request.await.map_or(0, |it| free_seats(&it))) }
        };
        let mut probes = JoinSet::from_iter(self.0.iter().enumerate().map(ask));
        while let Some(Ok((at, free))) = probes.join_next().await {
            if (self.0[at].1.swap(free, Relaxed) == 0) != (free == 0) {
                tracing::warn!(introducer = self.0[at].0, free, "an introducer has changed");
            }
        }
    }
}

/// Any other answer is of a front that stands in its place.
fn free_seats(answer: &reqwest::Response) -> u32 {
    let told = || answer.headers().get(Introducer::FREE_SEATS)?.to_str().ok()?.parse().ok();
    if answer.status() == StatusCode::NO_CONTENT { told().unwrap_or(UNTOLD) } else { 0 }
}

#[cfg(test)]
mod tests;
