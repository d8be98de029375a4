//! From wanting a race to holding the call, through any outage of the league.

use std::collections::BTreeMap;
use std::time::Duration;

use skidline_sync::{Life, SecretKey};

use crate::bearings::{Lease, RELAYS_KEPT};
use crate::platform::fresh_life;
use crate::timing::delays_to;
use crate::{Client, Entry, Error, MOST_DELAYS, Pause, Relay, RelayRequest, Signed, unix_ms};

/// The places are timed again once the last timing is this old: as a wait begins, and during one.
/// The second doubles each time, up to the first, unless no place answers.
const TIME_AGAIN: (Duration, Duration) = (Duration::from_secs(300), Duration::from_secs(1));
/// A player is too far from everywhere only if so many new timings have not changed that.
const DOUBTS: u32 = 3;

/// One player's wait for one race. It greets the league, times its places, and keeps asking.
///
/// A timing is waited for only if the client knows of no place. Others are made in the background.
pub struct Seeker {
    client: Client,
    key: SecretKey,
    entry: Entry,
    /// The delays that the entry came with.
    given: BTreeMap<String, u16>,
    /// Whether any place has answered, if the league has some and they have been timed.
    is_answered: Option<bool>,
    /// How many timings it has begun, since its first request for a race.
    timings: Option<u32>,
    /// While the last step has failed.
    pause: Option<Pause>,
    has_rested: bool,
    waiting: Option<u32>,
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
    /// A delay that the entry has already stands in place of what is measured. If it has all, nothing is timed.
    pub fn new(client: &Client, key: &SecretKey, entry: Entry) -> Seeker {
        Seeker {
            client: client.clone(),
            key: key.clone(),
            given: entry.delays.clone(),
            entry,
            is_answered: None,
            timings: None,
            pause: None,
            has_rested: false,
            waiting: None,
        }
    }

    /// How many were [waiting](crate::Wait::waiting), if the last step was told.
    pub fn waiting(&self) -> Option<u32> {
        self.waiting
    }

    /// Replaces the entry's `address`, from the next step on.
    pub fn set_address(&mut self, address: String) {
        self.entry.address = address;
    }

    /// The player's own two relays, if the league has any, with logins that outlast the next race. Call it before each step.
    ///
    /// It asks the league only now and then, or if one of them is newly among the `unusable` addresses.
    /// After a failure, the next call or step begins with a pause.
    pub async fn relays(&mut self, unusable: &[String]) -> Result<Vec<Relay>, Error> {
        self.rest().await;
        let relays = self.lease(unusable).await;
        if relays.is_err() {
            (self.pause, self.has_rested) = (Some(self.pause.take().unwrap_or_default()), false);
        }
        relays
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
        (self.has_rested, self.waiting) = (false, None);
        let answer = self.ask().await;
        self.pause = answer.is_err().then(|| self.pause.take().unwrap_or_default());
        match answer {
            Ok(None) if self.is_answered == Some(false) => Ok(Step::HeldUp(Error::NoRelay)),
            Ok(call) => Ok(call.map_or(Step::Waiting, |it| Step::Called(it, self.entry.life))),
            Err(error) if error.is_passing() => Ok(Step::HeldUp(error)),
            Err(error) if error.is("too_far") && self.may_be_mistimed() => Ok(Step::HeldUp(error)),
            Err(error) => Err(error),
        }
    }

    fn may_be_mistimed(&self) -> bool {
        self.entry.delays.len() > self.given.len() && self.timings <= Some(DOUBTS)
    }

    async fn take_bearings(&mut self) -> Result<(), Error> {
        let sites = self.client.about().await?.relays;
        if sites.iter().all(|it| self.given.contains_key(&it.name)) {
            self.is_answered = sites.first().map(|_| true);
            return Ok(());
        }
        if self.is_answered.is_none() && self.client.bearings().delays(&sites).is_empty() {
            let (at_ms, delays) = (unix_ms(), delays_to(&sites).await);
            self.client.bearings().handle_timing(delays, at_ms);
        }
        let mut bearings = self.client.bearings();
        let age = match self.timings {
            _ if self.is_answered == Some(false) => TIME_AGAIN.1,
            Some(count) => TIME_AGAIN.0.min(TIME_AGAIN.1 * (1 << count.min(16))),
            None => TIME_AGAIN.0,
        };
        let has_begun = bearings.time_again(&sites, age);
        self.timings = self.timings.map(|it| it + u32::from(has_begun));
        let mut measured = bearings.delays(&sites);
        self.is_answered = Some(!measured.is_empty());
        measured.retain(|it| !self.given.contains_key(&it.0));
        measured.truncate(MOST_DELAYS.saturating_sub(self.given.len()));
        self.entry.delays = self.given.clone().into_iter().chain(measured).collect();
        Ok(())
    }

    async fn lease(&mut self, unusable: &[String]) -> Result<Vec<Relay>, Error> {
        self.take_bearings().await?;
        if self.is_answered.is_none() {
            return Ok(Vec::new());
        }
        let (old, home) =
            (self.client.bearings().lease.clone(), self.entry.home().map(String::from));
        let age = |it: &Lease| Duration::from_millis(unix_ms().abs_diff(it.at_ms));
        let held = Vec::from_iter(old.iter().flat_map(|it| &it.relays).map(|it| it.url.clone()));
        if let Some(old) = old.as_ref().filter(|it| age(it) < RELAYS_KEPT && it.told.0 == home)
            && unusable.iter().all(|it| !held.contains(it) || old.told.1.contains(it))
        {
            return Ok(old.relays.clone());
        }
        let request = RelayRequest { entry: self.entry.clone(), held, unusable: unusable.into() };
        let at_ms = unix_ms();
        match (self.client.relays(&self.key, &request).await, old) {
            (Ok(relays), _) => {
                let told = (home, request.unusable);
                self.client.bearings().lease = Some(Lease { relays: relays.clone(), at_ms, told });
                Ok(relays)
            }
            (Err(error), Some(old)) if error.is_passing() && age(&old) < 2 * RELAYS_KEPT => {
                Ok(old.relays)
            }
            (Err(error), _) => Err(error),
        }
    }

    async fn ask(&mut self) -> Result<Option<Signed>, Error> {
        self.take_bearings().await?;
        self.timings.get_or_insert(0);
        let Seeker { client, key, entry, .. } = self;
        match client.queue_or_wait(key, entry).await {
            Err(error) if error.is("missed") => {
                entry.life = fresh_life();
                Ok(None)
            }
            answer => Ok(answer?.map_err(|wait| self.waiting = wait.waiting).ok()),
        }
    }
}
