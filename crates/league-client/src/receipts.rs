//! Whether the league still has what it confirmed, since its database may have been restored from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skidline_sync::{Bytes, SecretKey};

use crate::platform::Instant;
use crate::pouch::Heard;
use crate::{Client, Error, Folio, MOST_RECEIPTS, Reached, Receipt, Signed};

/// How often a player who is online, in a race or not, should [`check`](Receipts::check).
pub const CHECK_EVERY: Duration = Duration::from_secs(30);
/// The oldest that [`Client::recent_folios`] can be: a copy keeps them for a second, and a proxy for one that it may round up.
pub const RECENT: Duration = Duration::from_secs(3);
const FIRST_RETRY: Duration = Duration::from_secs(3);

/// One player's receipts, each under a name of the caller's for its paper.
pub struct Receipts<K> {
    kept: BTreeMap<K, Kept>,
    /// Those that a check was about to ask about when it failed. The next goes on from there, so it gets by on any allowance.
    in_doubt: Vec<K>,
    /// How many it has ever kept.
    count: u64,
    check_at: Instant,
    /// How soon a check that fails is made again. It grows, or an outage would bring ten times the checks.
    retry: Duration,
    /// Whether the league's last answer left none in doubt.
    have_held: bool,
}

struct Kept {
    /// How many were kept before it.
    number: u64,
    signed: Signed,
    race: String,
    folio: Option<Folio>,
    /// What is asked about in its place, so that checks don't grow with the books of years.
    cover: Option<Folio>,
}

/// A paper to hand in again.
pub struct Doubted<K> {
    pub paper: K,
    /// Otherwise the league has it, perhaps from a rival, and only its receipt is of a database that is gone.
    pub is_lost: bool,
}

impl<K> Default for Receipts<K> {
    fn default() -> Self {
        let (kept, in_doubt, count, have_held) = Default::default();
        Receipts { kept, in_doubt, count, check_at: Instant::now(), retry: FIRST_RETRY, have_held }
    }
}

impl<K: Ord + Clone> Receipts<K> {
    /// Keeps a receipt whose signature has been checked.
    pub fn keep(&mut self, paper: K, receipt: Signed) {
        if let Ok(Receipt { race, folio, .. }) = serde_json::from_str(&receipt.text) {
            self.in_doubt.retain(|it| *it != paper);
            self.kept.insert(
                paper,
                Kept { number: self.count, signed: receipt, race, folio, cover: None },
            );
            self.count += 1;
        }
    }

    /// Call it often. It has each request for a race ask about these receipts, and [checks](Receipts::check) them itself only
    /// if that leaves one in doubt, or it is [due](Receipts::due). It also sends a report that has waited for long enough.
    pub async fn check_if_due(
        &mut self,
        client: &Client,
        key: &SecretKey,
    ) -> Result<Vec<Doubted<K>>, Error> {
        if client.pouch.is_report_due() {
            let _it_is_kept = client.run_errands(key).await;
        }
        if let Some(Heard { reached, receipts, at }) = client.pouch.take_heard() {
            let mut asked = self.kept.values_mut().filter(|it| it.number < receipts);
            self.have_held = asked.all(|it| it.holds_by(&reached));
            self.check_at = if self.have_held { at + CHECK_EVERY } else { at };
        }
        let mut doubted = Ok(Vec::new());
        if Instant::now() >= self.check_at {
            let checked = self.check_cheaply(client, key).await;
            let (wait, retry) = match checked {
                // There may be more. The pause leaves most of what a player may send for its queueing.
                Ok((ref doubted, _)) if doubted.len() == MOST_RECEIPTS => {
                    (FIRST_RETRY, FIRST_RETRY)
                }
                Ok((_, age)) => (CHECK_EVERY - age, FIRST_RETRY),
                Err(_) => (self.retry, CHECK_EVERY.min(2 * self.retry)),
            };
            (self.check_at, self.retry) = (Instant::now() + wait, retry);
            doubted = checked.map(|it| it.0);
        }
        client.pouch.ask_about(books(self.kept.values()), self.count);
        doubted
    }

    /// With how old the answer may be. An old one only ever says that all is well, since it may be from before a receipt.
    async fn check_cheaply(
        &mut self,
        client: &Client,
        key: &SecretKey,
    ) -> Result<(Vec<Doubted<K>>, Duration), Error> {
        let books = books(self.kept.values());
        if self.have_held && (1..=MOST_RECEIPTS).contains(&books.len()) {
            match client.recent_folios(&books).await {
                Ok(reached) if self.kept.values_mut().all(|it| it.holds_by(&reached)) => {
                    return Ok((Vec::new(), RECENT));
                }
                Err(error) if error.is_passing() => return Err(error),
                _ => self.have_held = false,
            }
        }
        let doubted = self.check(client, key).await?;
        self.have_held = doubted.is_empty();
        Ok((doubted, Duration::ZERO))
    }

    /// When they are to be checked, if no request for a race comes first.
    pub fn due(&self) -> Instant {
        self.check_at
    }

    /// Gives up to [`MOST_RECEIPTS`] papers to hand in again, and forgets their receipts. If it gives that many, there may
    /// be more. After an error it has forgotten none.
    ///
    /// While the league has lost nothing, this is one short request however many receipts there are.
    pub async fn check(
        &mut self,
        client: &Client,
        key: &SecretKey,
    ) -> Result<Vec<Doubted<K>>, Error> {
        if self.in_doubt.is_empty() {
            self.in_doubt = self.most_in_doubt(client).await?;
        }
        let receipts = Vec::from_iter(self.in_doubt.iter().map(|it| self.kept[it].signed.clone()));
        let lost =
            if receipts.is_empty() { Vec::new() } else { client.lost(key, &receipts).await? };
        let forget = |paper| {
            let is_lost = lost.contains(&self.kept.remove(&paper)?.race);
            Some(Doubted { paper, is_lost })
        };
        Ok(self.in_doubt.drain(..).filter_map(forget).collect())
    }

    /// As many of those whose folio the league's database has not reached as one request can hold.
    async fn most_in_doubt(&mut self, client: &Client) -> Result<Vec<K>, Error> {
        let mut in_doubt =
            self.ask_about(Vec::from_iter(self.kept.keys().cloned()), client).await?;
        // A cover that is gone says nothing of the folios that it stood for.
        let mut was_covered = false;
        self.kept
            .iter_mut()
            .filter(|it| in_doubt.binary_search(it.0).is_ok())
            .for_each(|it| was_covered |= it.1.cover.take().is_some());
        if was_covered {
            in_doubt = self.ask_about(in_doubt, client).await?;
        }
        // One with no folio is of an earlier release, and most likely not lost, so those wait their turn.
        in_doubt.sort_by_key(|it| self.kept[it].folio.is_some());
        Ok(in_doubt.split_off(in_doubt.len().saturating_sub(MOST_RECEIPTS)))
    }

    /// Those of `papers` whose cover, or else whose folio, the league's database has not reached.
    async fn ask_about(&mut self, mut papers: Vec<K>, client: &Client) -> Result<Vec<K>, Error> {
        for books in books(papers.iter().map(|it| &self.kept[it])).chunks(MOST_RECEIPTS) {
            let reached = client.folios(books).await?;
            papers.retain(|it| self.kept.get_mut(it).is_some_and(|it| !it.holds_by(&reached)));
        }
        Ok(papers)
    }
}

impl Kept {
    fn asked(&self) -> Option<Folio> {
        self.cover.or(self.folio)
    }

    /// Whether a database that has come so far has its paper. If so, it takes any cover.
    fn holds_by(&mut self, Reached { folios, cover }: &Reached) -> bool {
        let is_reached =
            |it: Folio| folios.iter().any(|last| last.book == it.book && last.number >= it.number);
        let holds = self.asked().is_some_and(is_reached);
        self.cover = cover.filter(|_| holds).or(self.cover);
        holds
    }
}

fn books<'a>(receipts: impl Iterator<Item = &'a Kept>) -> Vec<Bytes<8>> {
    Vec::from_iter(BTreeSet::from_iter(receipts.filter_map(|it| Some(it.asked()?.book))))
}
