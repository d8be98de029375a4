//! Whether the league still has what it confirmed, since its database may have been restored from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skidline_sync::SecretKey;

use crate::{Client, Error, Folio, MOST_RECEIPTS, Reached, Receipt, Signed};

/// How often a player who is online should [`check`](Receipts::check).
pub const CHECK_EVERY: Duration = Duration::from_secs(30);

/// One player's receipts, each under a name of the caller's for its paper.
pub struct Receipts<K>(BTreeMap<K, Kept>);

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
        Receipts(BTreeMap::new())
    }
}

impl<K: Ord + Clone> Receipts<K> {
    /// Keeps a receipt whose signature has been checked.
    pub fn keep(&mut self, paper: K, receipt: Signed) {
        if let Ok(Receipt { race, folio, .. }) = serde_json::from_str(&receipt.text) {
            self.0.insert(paper, Kept { signed: receipt, race, folio, cover: None });
        }
    }

    /// Gives the papers to hand in again, and forgets their receipts. After an error it has forgotten none.
    ///
    /// While the league has lost nothing, this is one short request however many receipts there are.
    pub async fn check(
        &mut self,
        client: &Client,
        key: &SecretKey,
    ) -> Result<Vec<Doubted<K>>, Error> {
        let mut in_doubt = self.ask_about(Vec::from_iter(self.0.keys().cloned()), client).await?;
        // A cover that is gone says nothing of the folios that it stood for.
        let mut was_covered = false;
        self.0
            .iter_mut()
            .filter(|it| in_doubt.binary_search(it.0).is_ok())
            .for_each(|it| was_covered |= it.1.cover.take().is_some());
        if was_covered {
            in_doubt = self.ask_about(in_doubt, client).await?;
        }
        let mut doubted = Vec::new();
        for some in in_doubt.chunks(MOST_RECEIPTS) {
            let receipts = Vec::from_iter(some.iter().map(|it| self.0[it].signed.clone()));
            let lost = client.lost(key, &receipts).await?;
            let is_lost = |paper| lost.contains(&self.0[paper].race);
            doubted
                .extend(some.iter().map(|it| Doubted { paper: it.clone(), is_lost: is_lost(it) }));
        }
        doubted.iter().for_each(|it| _ = self.0.remove(&it.paper));
        Ok(doubted)
    }

    /// Those of `papers` whose cover, or else whose folio, the league's database has not reached.
    async fn ask_about(&mut self, mut papers: Vec<K>, client: &Client) -> Result<Vec<K>, Error> {
        let asked = |it: &Kept| it.cover.or(it.folio);
        let books =
            BTreeSet::from_iter(papers.iter().filter_map(|it| Some(asked(&self.0[it])?.book)));
        let mut reached = BTreeMap::new();
        for books in Vec::from_iter(books).chunks(MOST_RECEIPTS) {
            let Reached { folios, cover } = client.folios(books).await?;
            reached.extend(folios.into_iter().map(|it| (it.book, (it.number, cover))));
        }
        papers.retain(|paper| {
            let Some(kept) = self.0.get_mut(paper) else { return false };
            let holds = |it: Folio| reached.get(&it.book).filter(|last| last.0 >= it.number);
            let Some(&(_, cover)) = asked(kept).and_then(holds) else { return true };
            kept.cover = cover.or(kept.cover);
            false
        });
        Ok(papers)
    }
}
