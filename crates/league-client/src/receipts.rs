//! Whether the league still has what it confirmed, since its database may have been restored from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skidline_sync::SecretKey;

use crate::{Client, Error, Folio, MOST_RECEIPTS, Reached, Receipt, Signed};

/// How often a player who is online should [`check`](Receipts::check).
pub const CHECK_EVERY: Duration = Duration::from_secs(30);

/// One player's receipts, each under a name of the caller's for its paper.
pub struct Receipts<K> {
    kept: BTreeMap<K, Kept>,
    /// Those that a check was about to ask about when it failed. The next goes on from there, so it gets by on any allowance.
    in_doubt: Vec<K>,
}

struct Kept {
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
        Receipts { kept: BTreeMap::new(), in_doubt: Vec::new() }
    }
}

impl<K: Ord + Clone> Receipts<K> {
    /// Keeps a receipt whose signature has been checked.
    pub fn keep(&mut self, paper: K, receipt: Signed) {
        if let Ok(Receipt { race, folio, .. }) = serde_json::from_str(&receipt.text) {
            self.in_doubt.retain(|it| *it != paper);
            self.kept.insert(paper, Kept { signed: receipt, race, folio, cover: None });
        }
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
        let asked = |it: &Kept| it.cover.or(it.folio);
        let books =
            BTreeSet::from_iter(papers.iter().filter_map(|it| Some(asked(&self.kept[it])?.book)));
        for books in Vec::from_iter(books).chunks(MOST_RECEIPTS) {
            let Reached { folios, cover } = client.folios(books).await?;
            // At once, so that a check which is cut short leaves less for the next.
            papers.retain(|paper| {
                let Some(kept) = self.kept.get_mut(paper) else { return false };
                let holds = |it: Folio| {
                    folios.iter().any(|last| last.book == it.book && last.number >= it.number)
                };
                let is_held = asked(kept).is_some_and(holds);
                kept.cover = cover.filter(|_| is_held).or(kept.cover);
                !is_held
            });
        }
        Ok(papers)
    }
}
