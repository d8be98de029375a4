//! A race's seats hand in its result at about the same time, each with other signatures. Those are joined, and then verified and
//! filed as one. Those that come too late for that are the next bundle, so a league that is slow makes no more filings than one that is quick.
//!
//! A copy with an `--outage` also keeps what the database can't take, and files it once that is back. Its players may queue meanwhile.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use skidline_league_client::RaceState;
use skidline_sync::{Bytes, RaceResult, Seats};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::ledger::Motion;
use super::{Counter, Desk, Gist, Seated, copies, verdict};
use crate::batch::{BACK_ROOM, By};
use crate::rating::Note;
use crate::refusal::Refusal;
use crate::tables::{Paper, Race};

/// How long its players wait for a filing, and so for their new ratings, before they may queue without those.
const PATIENCE: Duration = Duration::from_millis(200);
/// Only liars make a longer log, and it would take long to join.
const LONGEST_LOG: usize = 64;
/// The results that a copy keeps through an outage, which are about a gigabyte.
pub const MOST_KEPT: usize = 200_000;
/// How many of those are being filed at once. New results wait behind no more.
pub const CATCHING_UP: usize = 600;
/// How often one is tried with the database there. Its players hand it in again in any case.
const TRIES: usize = 5;

/// How long the first copy waits for the rest, unless every signature has come. The more `bundles` are in hand, the further apart they come.
fn gathering(bundles: u64) -> Duration {
    Duration::from_millis((80 + 2 * bundles).min(2000))
}

/// Copies of one result that differ only in their signatures.
pub struct Bundle {
    id: (Bytes<32>, Bytes<16>),
    /// With the seat that brought each, until they are taken.
    copies: Mutex<Option<Vec<(usize, RaceResult)>>>,
    is_whole: Notify,
    outcome: watch::Sender<Option<Outcome>>,
    /// Whose signatures its copies have between them, as [`copies::signers`] gives them.
    signers: Mutex<Vec<Seats>>,
}

#[derive(Clone)]
enum Outcome {
    /// The race as it then was.
    Filed(Arc<Race>),
    /// Each copy must find out by itself what is wrong.
    Refused,
    Unavailable,
}

impl Bundle {
    fn copies(&self) -> MutexGuard<'_, Option<Vec<(usize, RaceResult)>>> {
        self.copies.lock().expect("nothing panics while it is held")
    }

    /// Says whether the copy is now part of it, or adds nothing to it.
    fn add(&self, by: usize, copy: &RaceResult, seats: usize) -> bool {
        let (mut copies, its) = (self.copies(), copies::signers(copy));
        let signers = &mut *self.signers.lock().expect("nothing panics while it is held");
        signers.resize(its.len(), Seats::NONE);
        let Some(copies) = copies.as_mut() else {
            return signers.iter().zip(its).all(|(&all, its)| (its - all).is_empty());
        };
        if copies.iter().all(|it| it.0 != by) {
            copies.push((by, copy.clone()));
            signers.iter_mut().zip(its).for_each(|(all, its)| *all = *all | its);
        }
        if copies.len() == seats || signers.iter().all(|it| it.len() == seats) {
            self.is_whole.notify_one();
        }
        true
    }
}

impl Counter {
    /// Files the `result` with its like, and gives the race as it then is. That may still lack some of this copy.
    pub(super) async fn gather(
        self: &Arc<Self>,
        (desk, seated): (&Arc<Desk>, &Seated),
        result: &RaceResult,
        id: (Bytes<32>, Bytes<16>),
    ) -> Result<Option<Arc<Race>>, Refusal> {
        if result.log.len() > LONGEST_LOG || result.old.is_some() {
            return Ok(None);
        }
        let mut outcome = {
            let mut bundles = desk.bundles.lock().expect("nothing panics while it is held");
            let add = |it: &&Arc<Bundle>| it.add(seated.seat, result, seated.keys.len());
            let mut alike = bundles.iter().filter(|it| it.id == id);
            let before = alike.clone().next_back().map(|it| it.outcome.subscribe());
            match alike.find(add) {
                Some(bundle) => bundle.outcome.subscribe(),
                // Each seat can make up any number.
                None if bundles.len() >= 2 * seated.keys.len() => return Ok(None),
                None if before.as_ref().is_some_and(|it| it.borrow().is_some()) => {
                    return Err(self.filings.turn_away(By::Player));
                }
                None => {
                    let (is_whole, outcome, signers) = Default::default();
                    let copies = Mutex::new(Some(Vec::new()));
                    let bundle = Arc::new(Bundle { id, copies, is_whole, outcome, signers });
                    add(&&bundle);
                    bundles.push(bundle.clone());
                    let outcome = bundle.outcome.subscribe();
                    BACK_ROOM.spawn(self.clone().see_through(
                        desk.clone(),
                        (before, bundle),
                        seated.clone(),
                    ));
                    outcome
                }
            }
        };
        let outcome = outcome.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        match outcome.unwrap_or(Outcome::Refused) {
            Outcome::Filed(race) => Ok(Some(race)),
            Outcome::Refused => Ok(None),
            Outcome::Unavailable => Err(self.filings.turn_away(By::Player)),
        }
    }

    /// It goes on though its players hang up. It stays open for as long as the bundle `before` it is being filed.
    async fn see_through(
        self: Arc<Self>,
        desk: Arc<Desk>,
        (before, bundle): (Option<watch::Receiver<Option<Outcome>>>, Arc<Bundle>),
        seated: Seated,
    ) {
        let mut is_in_an_outage = false;
        self.bundles.fetch_add(1, Relaxed);
        match before {
            Some(mut before) => {
                let outcome = before.wait_for(Option::is_some).await;
                is_in_an_outage = outcome.is_ok_and(|it| matches!(*it, Some(Outcome::Unavailable)));
            }
            None if seated.has_result => {}
            None => {
                _ = timeout(gathering(self.bundles.load(Relaxed)), bundle.is_whole.notified()).await
            }
        }
        let copies = bundle.copies().take().unwrap_or_default();
        let outcome = async {
            if is_in_an_outage {
                return Outcome::Unavailable;
            }
            let Some((by, paper)) = self.verify_together(&seated.race, copies).await else {
                return Outcome::Refused;
            };
            Box::pin(self.file_bundle(&bundle, &seated, by, paper.into())).await
        };
        let outcome = outcome.await;
        self.bundles.fetch_sub(1, Relaxed);
        desk.bundles
            .lock()
            .expect("nothing panics while it is held")
            .retain(|it| !Arc::ptr_eq(it, &bundle));
        bundle.outcome.send_replace(Some(outcome));
    }

    /// One paper of all the copies that are good, and a seat that has brought one.
    async fn verify_together(
        &self,
        race: &Race,
        copies: Vec<(usize, RaceResult)>,
    ) -> Option<(usize, Paper)> {
        let check = move |roster: &_| {
            let join = |copies: &[(usize, RaceResult)]| {
                let [(by, first), rest @ ..] = copies else { return None };
                let mut all = first.clone();
                rest.iter().for_each(|it| _ = copies::merge(&mut all, &it.1));
                Some((*by, verdict::of_result(&all, roster).ok()?))
            };
            Ok(join(&copies).or_else(|| {
                let is_good = |it: &(_, RaceResult)| it.1.verify(roster).is_ok();
                join(&Vec::from_iter(copies.into_iter().filter(is_good)))
            }))
        };
        self.verify(race, check).await.ok().flatten()
    }

    async fn file_bundle(
        &self,
        bundle: &Bundle,
        seated: &Seated,
        by: usize,
        paper: Arc<Paper>,
    ) -> Outcome {
        let (id, copies) = (&seated.race.id, &self.leases.copies);
        let file = || async {
            match self.file(id, Motion::Take(paper.clone(), by)).await {
                Ok(race) => Outcome::Filed(race.into()),
                Err(Refusal::Unavailable) => Outcome::Unavailable,
                Err(_) => Outcome::Refused,
            }
        };
        if !copies.outlasts {
            return file().await;
        }
        // A race that has only just been called may be owed for a moment, which is no outage.
        let saved = copies.backlog.until_saved(seated.owed);
        if copies.backlog.saved() >= seated.owed
            || !self.absence.is_away() && timeout(5 * PATIENCE, saved).await.is_ok()
        {
            let mut filing = pin!(file());
            let outcome = match timeout(PATIENCE, &mut filing).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    self.free(seated, &paper);
                    filing.await
                }
            };
            if !matches!(outcome, Outcome::Unavailable) {
                return outcome;
            }
        }
        self.free(seated, &paper);
        bundle.outcome.send_replace(Some(Outcome::Unavailable));
        let Ok(_place) = self.kept.try_acquire() else { return Outcome::Unavailable };
        self.metrics.unfiled.inc();
        let (_turn, mut outcome) = (self.catching_up.acquire().await, Outcome::Unavailable);
        for _ in 0..TRIES {
            copies.backlog.until_saved(seated.owed).await;
            self.absence.until(false).await;
            outcome = file().await;
            if !matches!(outcome, Outcome::Unavailable) {
                break;
            }
            sleep(5 * PATIENCE).await;
        }
        self.metrics.unfiled.dec();
        outcome
    }

    /// The race has a result, so its keys wait no longer. One that it may bar waits for the filing.
    fn free(&self, seated: &Seated, paper: &Paper) {
        if let Gist::Result(RaceState::Finished | RaceState::Void, fates) = &paper.gist {
            let seats = seated.keys.iter().zip(fates).filter(|it| it.1.note == Note::None);
            self.leases.room.free(&seated.race.id, seats.map(|it| it.0));
        }
    }
}

#[cfg(test)]
mod tests;
