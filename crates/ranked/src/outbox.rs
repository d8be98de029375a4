//! Hands in each result, record of abandonment and proof of cheating that has no receipt, of this process or an earlier one.
//!
//! It goes by the files, and by what the disk has not taken, so it works while the player looks at the result, queues, or is in the next race.
//! It also asks whether the league still has what it confirmed, since its database may have been restored from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::iter::repeat;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::de::IgnoredAny;
use skidline_league_client::{Client, Doubted, Error, Paper, Pause, Receipts};
use skidline_net::{DataFolder, PHASES, unless_stuck};
use skidline_sync::{Bytes, SecretKey};
use tokio::runtime::Runtime;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::event::{Event, Tell};
use crate::folder::{Folder, PATIENCE};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How soon a renewal that failed is tried again.
const RETRY: Duration = Duration::from_secs(3);
/// Between the links of one earlier race and the next, so that most of what a player may send is left for its queueing.
const RELINKING: Duration = Duration::from_secs(1);
/// How long a player who has closed is kept waiting for its links.
const LAST_TRY: Duration = Duration::from_secs(2);

pub struct Outbox {
    folder: PathBuf,
    races: UnboundedSender<PathBuf>,
    task: JoinHandle<()>,
    /// Until its first race. After that the checks of receipts keep a connection open.
    cold: Option<Client>,
    /// Its own, as are its connections. It waits for the disk, and no call to a race must wait for that.
    runtime: Runtime,
}

impl Outbox {
    pub fn open(
        runtime: Runtime,
        client: Client,
        folder: &Folder,
        has_paper: Arc<Notify>,
    ) -> Outbox {
        let (races, expected) = unbounded_channel();
        runtime.spawn(relink(client.clone(), folder.key.clone(), folder.races.clone()));
        let cold = Some(client.clone());
        let courier = Courier {
            client,
            key: folder.key.clone(),
            tell: folder.tell.clone(),
            expected,
            own: BTreeMap::new(),
            backlog: folder.races.iter().cloned().collect(),
            renewals: BTreeSet::new(),
            dealt_with: BTreeSet::new(),
            linking: JoinSet::new(),
            confirmed: Receipts::default(),
            doubted: BTreeMap::new(),
        };
        let task = runtime.spawn(courier.run(has_paper));
        Outbox { folder: folder.path().into(), races, task, cold, runtime }
    }

    /// This race is about to be run, for about so long.
    pub fn expect(&mut self, race: &str, length: Duration) {
        if let Some(client) = self.cold.take() {
            // Or TCP and TLS would add two round trips to its receipt, and to the next race's call.
            self.runtime.spawn(async move {
                sleep(length).await;
                let _only_to_connect = client.get::<IgnoredAny>("/v1/league").await;
            });
        }
        let _lives_as_long_as_this = self.races.send(self.folder.join(race));
    }

    /// Waits until all is confirmed, or until the player `gives_up`. What is left goes the next time.
    pub fn see_out(self, runtime: &Runtime, gives_up: impl Fn() -> bool) {
        drop(self.races);
        let patience = async {
            while !gives_up() {
                sleep(LOOK_EVERY).await;
            }
        };
        runtime.block_on(async {
            tokio::select! { _ = self.task => {}, () = patience => {} }
        });
        self.runtime.shutdown_background();
    }
}

/// Tells a paper from a later one in its folder, without reading it.
type Stamp = (PathBuf, SystemTime, u64);

/// A race's folder, and the path and the identity of one of its papers.
type Name = (PathBuf, PathBuf, Bytes<32>);

/// It knows each race by its folder. New papers go first, then those of earlier processes, and last the renewals.
struct Courier {
    client: Client,
    key: SecretKey,
    tell: Tell,
    expected: UnboundedReceiver<PathBuf>,
    /// The races of this process, each with the files that it had when they were last dealt with, if the disk said.
    /// A slow disk may take a paper long after its race is over.
    own: BTreeMap<PathBuf, Option<Vec<Stamp>>>,
    /// Other races that may have something to hand in.
    backlog: BTreeSet<PathBuf>,
    /// Those with a paper that the league has, and whose receipt no longer holds.
    renewals: BTreeSet<PathBuf>,
    dealt_with: BTreeSet<Name>,
    /// Each offers the links of one race. They run apart, so that no paper waits for them.
    linking: JoinSet<()>,
    confirmed: Receipts<Name>,
    /// The papers whose receipt no longer holds, and whether the league has lost each.
    doubted: BTreeMap<Name, bool>,
}

impl Courier {
    async fn run(mut self, has_paper: Arc<Notify>) {
        let (mut pause, mut is_told) = (Pause::default(), false);
        let mut renew_at = Instant::now();
        loop {
            let is_last_look = self.expected.is_closed();
            let failure = self.deliver_all().await.err();
            if let Some(error) = failure.as_ref().filter(|_| !is_told) {
                let news = format!("The result is kept until the league has confirmed it: {error}");
                (self.tell)(Event::Note(news));
                is_told = true;
            }
            let _is_soon_tried_again = self.check().await;
            // One at each look, which leaves most of what a player may send for its queueing.
            if Instant::now() >= renew_at
                && let Some(race) = self.renewals.pop_last()
                && self.deliver(&race).await.is_err()
            {
                self.renewals.insert(race);
                renew_at = Instant::now() + RETRY;
            }
            if failure.is_some() {
                tokio::select! { () = pause.take() => {}, () = has_paper.notified() => {} }
            } else if is_last_look && self.backlog.is_empty() {
                return drop(timeout(LAST_TRY, self.linking.join_all()).await);
            } else {
                (pause, is_told) = (Pause::default(), false);
                let _is_due = timeout(LOOK_EVERY, has_paper.notified()).await;
            }
        }
    }

    /// Hands in all that it can. This and the rest fail only if something must be tried again.
    async fn deliver_all(&mut self) -> Result<(), Error> {
        let (mut outcome, mut looked_at) = (self.deliver_own().await, Instant::now());
        for race in self.backlog.clone() {
            match self.deliver(&race).await {
                Ok(()) => drop(self.backlog.remove(&race)),
                // Once is enough to find the league down. Any other answer may be about this race alone.
                Err(error @ Error::Unreachable(_)) => return Err(error),
                failure => outcome = failure,
            }
            if looked_at.elapsed() >= LOOK_EVERY {
                outcome = self.deliver_own().await.and(outcome);
                looked_at = Instant::now();
            }
        }
        outcome
    }

    async fn deliver_own(&mut self) -> Result<(), Error> {
        while let Ok(race) = self.expected.try_recv() {
            self.own.insert(race, Some(Vec::new()));
        }
        let mut outcome = Ok(());
        let races = Vec::from_iter(self.own.keys().rev().cloned());
        // Before the disk is asked for anything.
        for race in &races {
            outcome = self.deliver_unsaved(race).await.and(outcome);
        }
        let its = races.clone();
        let all = unless_stuck(PATIENCE, move || {
            Ok(Vec::from_iter(its.iter().map(|it| stamps(it).ok())))
        });
        for (race, stamps) in
            races.into_iter().zip(all.unwrap_or_default().into_iter().chain(repeat(None)))
        {
            let delivered =
                if stamps == self.own[&race] { Ok(()) } else { self.deliver(&race).await };
            match delivered {
                Ok(()) => drop(self.own.insert(race, stamps)),
                Err(error @ Error::Unreachable(_)) => return Err(error),
                failure => outcome = failure,
            }
        }
        outcome
    }

    async fn deliver(&mut self, race: &Path) -> Result<(), Error> {
        self.deliver_unsaved(race).await?;
        let data = DataFolder::new(race);
        self.hand_in_each(race, Paper::saved(&data, &name(race), Some(&data))).await
    }

    async fn deliver_unsaved(&mut self, race: &Path) -> Result<(), Error> {
        let papers = Paper::unsaved(&DataFolder::new(race), &name(race));
        self.hand_in_each(race, papers.into_iter().map(Ok).collect()).await
    }

    async fn hand_in_each(
        &mut self,
        race: &Path,
        papers: Vec<Result<Paper, Error>>,
    ) -> Result<(), Error> {
        let mut outcome = Ok(());
        for paper in papers {
            match async { self.hand_in(race, paper?).await }.await {
                Err(error @ Error::Unreachable(_)) => return Err(error),
                Err(error) if error.is_passing() => outcome = Err(error),
                Err(error @ Error::Unsaved(..)) => {
                    (self.tell)(Event::Warning(format!("the league's receipt {error}")))
                }
                Err(error) => (self.tell)(Event::Warning(format!(
                    "{} is not confirmed, and is tried again when you next join: {error}",
                    race.display()
                ))),
                Ok(()) => {}
            }
        }
        outcome
    }

    /// Sends nothing if there is a receipt for it that holds.
    async fn hand_in(&mut self, race: &Path, paper: Paper) -> Result<(), Error> {
        let its = (race.to_owned(), paper.path().to_owned(), paper.id());
        if !self.dealt_with.insert(its.clone()) {
            return Ok(());
        }
        let is_lost = self.doubted.get(&its).copied();
        if is_lost.is_none()
            && let Some(receipt) = paper.receipt(&self.client.league())
        {
            self.confirmed.keep(its, receipt);
            return Ok(());
        }
        let sent =
            self.client.send_paper(&self.key, &name(race), &DataFolder::new(race), &paper).await;
        if sent.as_ref().is_err_and(Error::is_passing) {
            self.dealt_with.remove(&its);
        }
        let (receipt, signed) = sent?;
        let saved = paper.save_receipt(&signed);
        if is_lost != Some(false) {
            let (race, paper, state) = (name(race), paper.kind(), receipt.state);
            tracing::info!(target: PHASES, race, "Confirmed");
            (self.tell)(Event::Confirmed { race, paper, state });
        }
        self.doubted.remove(&its);
        self.confirmed.keep(its, signed);
        self.offer_links(race);
        saved
    }

    fn offer_links(&mut self, race: &Path) {
        let (client, key) = (self.client.clone(), self.key.clone());
        let race = race.to_owned();
        while self.linking.try_join_next().is_some() {}
        self.linking.spawn(async move { offer_links(&client, &key, &race).await });
    }

    /// Finds papers whose receipt no longer holds.
    async fn check(&mut self) -> Result<(), Error> {
        let doubted = self.confirmed.check_if_due(&self.client, &self.key).await?;
        for Doubted { paper, is_lost } in doubted {
            if is_lost {
                let race = name(&paper.0);
                let news = format!("The league has lost race {race}, so it is handed in again.");
                (self.tell)(Event::Note(news));
                self.backlog.insert(paper.0.clone());
            } else {
                self.renewals.insert(paper.0.clone());
            }
            self.dealt_with.remove(&paper);
            self.doubted.insert(paper, is_lost);
        }
        Ok(())
    }
}

/// A link has no receipt by which to find its loss. So each process offers those of earlier races again, the newest first.
async fn relink(client: Client, key: SecretKey, races: Vec<PathBuf>) {
    for race in races.iter().rev() {
        offer_links(&client, &key, race).await;
        sleep(RELINKING).await;
    }
}

async fn offer_links(client: &Client, key: &SecretKey, race: &Path) {
    let (data, race, mut pause) = (DataFolder::new(race), name(race), Pause::default());
    while client.offer_saved_links(key, &race, &data).await.is_err_and(|it| it.is_passing()) {
        pause.take().await;
    }
}

fn name(race: &Path) -> String {
    race.file_name().unwrap_or_default().to_string_lossy().into()
}

/// A partial file counts for nothing: its writer is this process, which has the paper.
fn stamps(race: &Path) -> io::Result<Vec<Stamp>> {
    let stamp = |path: PathBuf| {
        let file = path.metadata()?;
        Ok((path, file.modified()?, file.len()))
    };
    let is_whole = |path: &PathBuf| path.extension().is_none_or(|it| it != "partial");
    DataFolder::new(race).paper_paths()?.into_iter().filter(is_whole).map(stamp).collect()
}
