//! Asks the league for the result of a race that has ended without this tab. Its rivals may all have gone by then.

use std::time::Duration;

use n0_future::future::now_or_never;
use n0_future::task::{AbortOnDropHandle, spawn};
use n0_future::time::sleep;
use skidline_league_client::Client;
use skidline_sync::{RaceResult, Roster};

const EVERY: Duration = Duration::from_secs(5);
/// Besides twice the race's length: the others may have all of it before them.
const SLACK: Duration = Duration::from_secs(60);

/// `None` once it has given up.
pub struct Lookup(Option<AbortOnDropHandle<Option<String>>>);

impl Lookup {
    pub fn begin(client: Client, roster: Roster, seconds: u32) -> Lookup {
        let tries = (2 * u64::from(seconds) + SLACK.as_secs()) / EVERY.as_secs();
        let ask = async move {
            let path = format!("/v1/races/{}/result", roster.race());
            for _ in 0..tries {
                // First, since most holdups pass, and a crowd of them must not come to the league.
                sleep(EVERY).await;
                let file = client.get::<serde_json::Value>(&path).await.ok();
                let result = file.and_then(|it| RaceResult::from_json(&it.to_string()).ok());
                if let Some(result) = result.filter(|it| it.verify(&roster).is_ok()) {
                    return Some(result.to_json());
                }
            }
            None
        };
        Lookup(Some(AbortOnDropHandle::new(spawn(ask))))
    }

    /// The race's `result.json`, which verifies, once.
    pub fn poll(&mut self) -> Option<String> {
        let answer = now_or_never(self.0.as_mut()?)?;
        self.0 = None;
        answer.ok()?
    }
}
