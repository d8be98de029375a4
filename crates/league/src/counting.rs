//! Taking results, records of abandonment and proofs of cheating: each is verified once, and confirmed only when it is on the disk.

mod book;
mod copies;
mod gathering;
mod ledger;
mod probe;
mod verdict;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::repeat;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use anyhow::Result;
use skidline_league_client::{RaceState, Reached, Receipt, unix_ms};
use skidline_sync::{Abandonment, Bytes, LateProof, PublicKey, RaceResult, Roster, Seats};
use tokio::sync::{Mutex as Turns, OwnedSemaphorePermit, Semaphore};

use crate::Settings;
use crate::batch::{Batcher, By, HELD_AT_MOST, Lane, in_turn};
use crate::database::{Absence, Database, list};
use crate::leases::{Known, Leases};
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::tables::{Paper, Race};
use crate::uptime::Uptime;
pub use copies::{merge as merge_copies, signers};
use ledger::long::{self, Draft};
use ledger::{Case, Filed, Filing, Motion};
use probe::Probe;
pub use verdict::Gist;

/// How often a filing finds its rows taken, at least, before its player is turned away.
const FEWEST_TRIES: u32 = 8;

/// Where the requests about one race meet, for as long as they keep coming.
#[derive(Default)]
struct Desk {
    bundles: Mutex<Vec<Arc<gathering::Bundle>>>,
    /// The race as this copy last filed it.
    filed: Turns<Option<Race>>,
}

/// A seat of a race. Only its roster and its names are sure to be up to date.
#[derive(Clone)]
pub struct Seated {
    pub race: Arc<Race>,
    keys: Arc<[PublicKey]>,
    seat: usize,
    /// The batch of the backlog that has its call, or 0.
    owed: u64,
    has_result: bool,
    /// It has just been read from the database.
    is_fresh: bool,
}

pub struct Counter {
    pub probe: Probe,
    lookups: Batcher<String, Option<Race>>,
    filings: Batcher<Filing, Filed>,
    long_races: Batcher<String, Option<Case>>,
    /// One draft at a time, until it is filed, since each may hold a core and many megabytes.
    drafter: Arc<Semaphore>,
    hearing_ms: i64,
    books: Batcher<Vec<Bytes<8>>, Reached>,
    desks: Mutex<HashMap<String, Weak<Desk>>>,
    /// How many of all those are in hand.
    bundles: AtomicU64,
    verifiers: Arc<Semaphore>,
    leases: Arc<Leases>,
    absence: Absence,
    /// These two bound what waits for the database to be back.
    kept: Semaphore,
    catching_up: Semaphore,
    metrics: Metrics,
}

impl Counter {
    pub fn new(
        settings: &Settings,
        leases: &Arc<Leases>,
        database: &Database,
        metrics: &Metrics,
    ) -> Counter {
        let lookups = Lane { name: "lookups", pace_ms: 15, most: 1000 };
        let filings = Lane { name: "filings", pace_ms: 20, most: 200 };
        let long_races = Lane { name: "long races", pace_ms: 0, most: 1 };
        let (hearing_ms, its) = (settings.hearing_ms(), metrics.clone());
        let (books, book) =
            (Lane { name: "books", pace_ms: 50, most: 5000 }, book::Book::default());
        let room = leases.room.clone();
        let file = move |database, filings| {
            ledger::file(database, filings, hearing_ms, (book.clone(), room.clone()), its.clone())
        };
        let covers = book::Book::default();
        let look_at_books = move |database, lists| book::look_up(database, lists, covers.clone());
        Counter {
            probe: Probe::new(database, metrics),
            lookups: Batcher::wide(2, lookups, database, metrics, look_up),
            filings: Batcher::wide(3, filings, database, metrics, file),
            long_races: Batcher::new(long_races, database, metrics, long::read),
            drafter: Arc::new(Semaphore::new(1)),
            hearing_ms,
            books: Batcher::new(books, database, metrics, look_at_books),
            desks: Mutex::default(),
            bundles: AtomicU64::new(0),
            verifiers: Arc::new(Semaphore::new(
                std::thread::available_parallelism().map_or(1, usize::from),
            )),
            leases: leases.clone(),
            absence: database.absence.clone(),
            kept: Semaphore::new(gathering::MOST_KEPT),
            catching_up: Semaphore::new(gathering::CATCHING_UP),
            metrics: metrics.clone(),
        }
    }

    /// What to answer if the database lacks this race. Ask before looking.
    pub fn if_absent(&self, id: &str) -> Refusal {
        if self.leases.copies.may_owe(id) { Refusal::Unavailable } else { Refusal::Unknown("race") }
    }

    async fn look_up(&self, by: By, id: &str) -> Result<Race, Refusal> {
        let if_absent = self.if_absent(id);
        // That is no outage, since anyone can make up a name. A race that is saved late is marked by itself.
        self.lookups.ask_by(by, id.into()).await?.ok_or(if_absent)
    }

    /// The race as the database has it, and the seat that `key` has in it.
    pub async fn seat_in(&self, id: &str, key: &PublicKey) -> Result<(Race, usize), Refusal> {
        let race = self.look_up(By::Player, id).await?;
        let seat = seat_of(&race.keys().or(Err(Refusal::Unavailable))?, key)?;
        Ok((race, seat))
    }

    /// The same, but from memory if this copy has called the race.
    pub async fn roster_of(&self, id: &str, key: &PublicKey) -> Result<Seated, Refusal> {
        if let Some(Known { race, keys, owed, has_result, .. }) = self.leases.room.race(id) {
            let seat = seat_of(&keys, key)?;
            return Ok(Seated { race, keys, seat, owed, has_result, is_fresh: false });
        }
        let race = Arc::new(self.look_up(By::Player, id).await?);
        let keys: Arc<[_]> = race.keys().or(Err(Refusal::Unavailable))?.into();
        let (seat, has_result) = (seat_of(&keys, key)?, race.result.is_some());
        Ok(Seated { race, keys, seat, owed: 0, has_result, is_fresh: true })
    }

    /// Copies are filed together. One that this leaves out is verified and filed by itself, if it has anything new.
    pub async fn take_result(
        self: &Arc<Self>,
        id: &str,
        by: &PublicKey,
        result: RaceResult,
    ) -> Result<Receipt, Refusal> {
        let (desk, identity) = (self.desk(id), result.id());
        let seated = self.roster_of(id, by).await?;
        let (signers, votes) = (copies::signers(&result), copies::votes(&result));
        let has_it_all = |race: &Race| {
            let kept = race.folio.iter().flat_map(|it| &it.signers).chain(repeat(&Seats::NONE));
            race.has_filed(identity)
                && race.folio.as_ref().is_some_and(|it| it.votes == Some(votes))
                && signers.iter().zip(kept).all(|(&its, &kept)| (its - kept).is_empty())
        };
        let mut race = seated.race.clone();
        if seated.has_result && !seated.is_fresh {
            race = self.look_up(By::Player, id).await?.into();
        }
        if !has_it_all(&race) {
            race = match self.gather((&desk, &seated), &result, (identity, votes)).await? {
                Some(filed) => filed,
                None => self.look_up(By::Player, id).await?.into(),
            };
        }
        if has_it_all(&race) {
            return Ok(receipt(&race, identity));
        }
        // What is on the desk now was filed since that look, so it is no older than this request.
        let mut filed = desk.filed.lock().await;
        if let Some(race) = filed.as_ref().filter(|it| has_it_all(it)) {
            return Ok(receipt(race, identity));
        }
        let paper = self.verify(&race, move |roster| verdict::of_result(&result, roster)).await?;
        let race = Box::pin(self.file(id, Motion::Take(paper.into(), seated.seat))).await?;
        Ok(receipt(filed.insert(race), identity))
    }

    pub async fn take_record(
        &self,
        id: &str,
        by: &PublicKey,
        record: Abandonment,
    ) -> Result<Receipt, Refusal> {
        let (race, by) = self.seat_in(id, by).await?;
        let paper =
            self.verify(&race, move |roster| verdict::of_record(&record, by, roster)).await?;
        let identity = paper.gist.record().and_then(|it| it.id).ok_or(Refusal::Unavailable)?;
        Ok(Receipt { is_for_a_record: true, ..self.take(paper, by, identity).await? })
    }

    /// `identity` is that of the file as it came.
    pub async fn take_proof(
        &self,
        id: &str,
        by: &PublicKey,
        (proof, identity): (LateProof, Bytes<32>),
    ) -> Result<Receipt, Refusal> {
        let (race, by) = self.seat_in(id, by).await?;
        let paper = self.verify(&race, move |roster| verdict::of_proof(&proof, roster)).await?;
        self.take(paper, by, identity).await
    }

    async fn take(&self, paper: Paper, by: usize, identity: Bytes<32>) -> Result<Receipt, Refusal> {
        let (id, cheaters) = (paper.race.clone(), paper.gist.cheaters());
        let race = self.file(&id, Motion::Take(paper.into(), by)).await?;
        Ok(Receipt {
            cheaters: cheaters.iter().map(|it| it.index()).collect(),
            ..receipt(&race, identity)
        })
    }

    /// The last folio of each of these books that the database has.
    pub async fn folios(&self, books: Vec<Bytes<8>>) -> Result<Reached, Refusal> {
        self.books.ask(books).await
    }

    /// Rates the abandoned races for which there has been time to hear every side.
    pub async fn close_hearings(
        self: &Arc<Self>,
        database: &Database,
        uptime: Uptime,
    ) -> Result<()> {
        let sql =
            "SELECT * FROM races WHERE state = 'reported' AND due <= $1 ORDER BY due LIMIT 500";
        let due: Vec<Race> = database.connect().await?.select(sql, [unix_ms().into()]).await?;
        // One that fails is due again later.
        self.file_each(due, Motion::Close(uptime)).await;
        Ok(())
    }

    /// Rates anew some of the races whose hearing had a part of `outage` in it, and was ended as if it had none. Says whether it has tried all.
    pub async fn review_hearings(
        self: &Arc<Self>,
        database: &Database,
        outage: Range<i64>,
    ) -> Result<bool> {
        let sql = "SELECT * FROM races WHERE state = 'abandoned' AND due >= $1 AND id < $2 AND lost = $3 ORDER BY due LIMIT 500";
        let parameters =
            [outage.start.into(), Race::id_at(outage.end).into(), Race::NOT_LOST.into()];
        let races: Vec<Race> = database.connect().await?.select(sql, parameters).await?;
        let is_done = races.len() < 500;
        self.file_each(races, Motion::Review).await;
        Ok(is_done)
    }

    async fn file_each(self: &Arc<Self>, races: Vec<Race>, motion: Motion) {
        let file = |race: Race| {
            let (counter, motion) = (self.clone(), motion.clone());
            async move { counter.file(&race.id, motion).await }
        };
        tokio::task::JoinSet::from_iter(races.into_iter().map(file)).join_all().await;
    }

    async fn file(&self, race: &str, motion: Motion) -> Result<Race, Refusal> {
        let (mut tries, began, mut pins) = (0, Instant::now(), Arc::<[_]>::from([]));
        // A draft may take seconds, so the time alone is no measure of how long its rows have been held.
        while tries < FEWEST_TRIES || began.elapsed() < HELD_AT_MOST {
            tries += 1;
            let filing = |draft| Filing {
                race: race.into(),
                motion: motion.clone(),
                draft,
                pins: pins.clone(),
            };
            let mut filed = self.filings.ask_by(motion.by(), filing(None)).await?;
            if matches!(filed, Filed::Long) {
                let (_turn, draft) = self.draft(race, motion.clone()).await?;
                filed = self.filings.ask_by(motion.by(), filing(Some(draft.into()))).await?;
            }
            match filed {
                Filed::Done(race) => return Ok(*race),
                Filed::Refused(refusal) => return Err(refusal),
                Filed::Bars(keys) => {
                    drop(pins);
                    let Ok(Some(new)) = self.leases.pin(keys).await else { break };
                    pins = new.into();
                }
                // The ledger can't tell a row that is locked from one that is gone.
                Filed::Busy if tries == 3 => drop(self.look_up(motion.by(), race).await?),
                Filed::Busy | Filed::Long => {}
            }
        }
        Err(self.filings.turn_away(motion.by()))
    }

    async fn draft(
        &self,
        race: &str,
        motion: Motion,
    ) -> Result<(OwnedSemaphorePermit, Draft), Refusal> {
        let turn = self.drafter.clone().acquire_owned().await.or(Err(Refusal::Unavailable))?;
        let case = self.long_races.ask_by(motion.by(), race.into()).await?;
        let case = case.ok_or(Refusal::Unavailable)?;
        let hearing_ms = self.hearing_ms;
        let work = move || (turn, Draft::of(case, &motion, hearing_ms));
        tokio::task::spawn_blocking(work).await.or(Err(Refusal::Unavailable))
    }

    /// Off the threads that serve, and no more at once than there are cores.
    async fn verify<T: Send + 'static>(
        &self,
        race: &Race,
        check: impl FnOnce(&Roster) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (verifiers, roster) = (self.verifiers.clone(), race.roster.clone());
        self.metrics.verified.inc();
        in_turn(verifiers, move || {
            check(&serde_json::from_str(&roster).or(Err(Refusal::Unavailable))?)
        })
        .await?
    }

    fn desk(&self, id: &str) -> Arc<Desk> {
        let mut desks = self.desks.lock().expect("nothing panics while it is held");
        if desks.len() == desks.capacity() {
            desks.retain(|_, desk| desk.strong_count() > 0);
            let in_use = desks.len();
            desks.reserve(in_use);
        }
        desks.get(id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let desk = Arc::default();
            desks.insert(id.into(), Arc::downgrade(&desk));
            desk
        })
    }
}

fn seat_of(keys: &[PublicKey], key: &PublicKey) -> Result<usize, Refusal> {
    keys.iter().position(|it| it == key).ok_or(Refusal::NoSeat)
}

fn receipt(race: &Race, paper: Bytes<32>) -> Receipt {
    debug_assert!(race.state != RaceState::Open, "nothing is confirmed before it is filed");
    let Race { state, result, since, .. } = *race;
    let folio = race.folio.as_ref().map(|it| it.folio);
    let (race, cheaters) = (race.id.clone(), Vec::new());
    Receipt { race, paper, is_for_a_record: false, state, result, since, cheaters, folio }
}

async fn look_up(database: Database, ids: Vec<String>) -> Result<Vec<Option<Race>>> {
    let sql = "SELECT * FROM races WHERE id IN LIST($1)";
    let mut connection = database.connect().await?;
    let races: Vec<Race> = connection.select(sql, [list(BTreeSet::from_iter(&ids))]).await?;
    let races = BTreeMap::from_iter(races.iter().map(|race| (&race.id, race)));
    // Only these may be answered with no filing, by a receipt or as unknown.
    if ids.iter().any(|id| races.get(id).is_none_or(|it| it.result.is_some())) {
        connection.vouch().await?;
    }
    Ok(ids.iter().map(|id| races.get(id).map(|&race| race.clone())).collect())
}
