//! From wanting a race to holding the call, through any outage of the league.

use skidline_sync::{Life, SecretKey};

use crate::platform::{JoinSet, finished, fresh_life};
use crate::timing::delays_to;
use crate::{Client, Entry, Error, MOST_DELAYS, Pause, Signed};

/// One player's wait for one race. It greets the league, times its relays, and keeps asking.
pub struct Seeker {
    client: Client,
    key: SecretKey,
    entry: Entry,
    is_timed: bool,
    /// While no relay has answered, they are timed again beside each request.
    timing_again: JoinSet<Vec<(String, u16)>>,
    /// While the last step has failed.
    pause: Option<Pause>,
    has_rested: bool,
}

/// How that wait stands.
pub enum Step {
    /// With the life that is called. That is not the entry's, if it has missed a race.
    Called(Signed, Life),
    Waiting,
    /// By something that may pass.
    HeldUp(Error),
}

impl Seeker {
    /// A delay that the entry has already stands in place of what is measured.
    pub fn new(client: &Client, key: &SecretKey, entry: Entry) -> Seeker {
        Seeker {
            client: client.clone(),
            key: key.clone(),
            entry,
            is_timed: false,
            timing_again: JoinSet::new(),
            pause: None,
            has_rested: false,
        }
    }

    /// Takes now any pause that the next step would begin with.
    pub async fn rest(&mut self) {
        if let Some(pause) = self.pause.as_mut().filter(|_| !self.has_rested) {
            pause.take().await;
        }
        self.has_rested = true;
    }

    /// Asks once, which takes a few seconds. After any failure, the next step begins with a pause.
    pub async fn step(&mut self) -> Result<Step, Error> {
        self.rest().await;
        self.has_rested = false;
        let answer = self.ask().await;
        self.pause = answer.is_err().then(|| self.pause.take().unwrap_or_default());
        match answer {
            Ok(None) if !self.timing_again.is_empty() => Ok(Step::HeldUp(Error::NoRelay)),
            Ok(call) => Ok(call.map_or(Step::Waiting, |it| Step::Called(it, self.entry.life))),
            Err(error) if error.is_passing() => Ok(Step::HeldUp(error)),
            Err(error) => Err(error),
        }
    }

    async fn ask(&mut self) -> Result<Option<Signed>, Error> {
        let Seeker { client, key, entry, .. } = self;
        let again = finished(&mut self.timing_again);
        if !self.is_timed || again.is_some() {
            self.is_timed = false;
            let relays = client.about().await?.relays;
            let mut measured = match again {
                Some(measured) => measured,
                None => delays_to(&relays).await,
            };
            if measured.is_empty() && !relays.is_empty() {
                self.timing_again.spawn(async move { delays_to(&relays).await });
            }
            measured.retain(|it| !entry.delays.contains_key(&it.0));
            measured.truncate(MOST_DELAYS.saturating_sub(entry.delays.len()));
            entry.delays.extend(measured);
            self.is_timed = true;
        }
        match client.queue(key, entry).await {
            Err(error) if error.is("missed") => {
                entry.life = fresh_life();
                Ok(None)
            }
            answer => answer,
        }
    }
}
