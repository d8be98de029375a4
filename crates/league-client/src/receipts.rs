//! Whether the league still has what it confirmed, since its database may have been restored from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skidline_sync::SecretKey;

use crate::{Client, Error, Folio, MOST_RECEIPTS, Receipt, Signed};

/// How often a player who is online should [`check`](Receipts::check).
pub const CHECK_EVERY: Duration = Duration::from_secs(30);

/// One player's receipts, each under a name of the caller's for its paper.
pub struct Receipts<K>(BTreeMap<K, (Signed, String, Option<Folio>)>);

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
            self.0.insert(paper, (receipt, race, folio));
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
        let books = BTreeSet::from_iter(self.0.values().filter_map(|it| Some(it.2?.book)));
        let mut reached = BTreeMap::new();
        for books in Vec::from_iter(books).chunks(MOST_RECEIPTS) {
            reached.extend(client.folios(books).await?.into_iter().map(|it| (it.book, it.number)));
        }
        let holds = |it: Folio| reached.get(&it.book).is_some_and(|&last| last >= it.number);
        let in_doubt = Vec::from_iter(self.0.iter().filter(|it| !it.1.2.is_some_and(holds)));
        let mut doubted = Vec::new();
        for some in in_doubt.chunks(MOST_RECEIPTS) {
            let lost =
                client.lost(key, &Vec::from_iter(some.iter().map(|it| it.1.0.clone()))).await?;
            doubted.extend(some.iter().map(|&(paper, (_, race, _))| Doubted {
                paper: paper.clone(),
                is_lost: lost.contains(race),
            }));
        }
        doubted.iter().for_each(|it| _ = self.0.remove(&it.paper));
        Ok(doubted)
    }
}
