//! The book in which a copy numbers its commits: see [`Folio`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use skidline_league_client::Folio;
use skidline_sync::Bytes;

use crate::database::{Database, Transaction, list};

/// With its last folio, while that is known to have been committed.
#[derive(Clone, Default)]
pub struct Book(Arc<Mutex<Option<Folio>>>);

impl Book {
    /// Writes the next folio. It goes on only from just where it was, or a database that had gone back would reach an old number anew.
    pub async fn turn(&self, transaction: &mut Transaction) -> Result<Folio> {
        let last = self.last().take();
        if let Some(Folio { book, number }) = last {
            let sql = "UPDATE books SET number = number + 1 WHERE book = $1 AND number = $2 RETURNING book, number";
            let parameters = [book.to_string().into(), number.into()];
            if let Some(next) = transaction.select(sql, parameters).await?.pop() {
                return Ok(next);
            }
        }
        let first = Folio { book: skidline_net::fresh_life(), number: 1 };
        transaction.put(&[first]).await?;
        Ok(first)
    }

    pub fn has_committed(&self, folio: Folio) {
        *self.last() = Some(folio);
    }

    fn last(&self) -> MutexGuard<'_, Option<Folio>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// For each list of books, the last folios of those that there are.
pub async fn look_up(database: Database, lists: Vec<Vec<Bytes<8>>>) -> Result<Vec<Vec<Folio>>> {
    let books = list(BTreeSet::from_iter(lists.iter().flatten()));
    let sql = "SELECT * FROM books WHERE book IN LIST($1)";
    let folios: Vec<Folio> = database.connect().await?.select(sql, [books]).await?;
    let folios = BTreeMap::from_iter(folios.into_iter().map(|it| (it.book, it)));
    let of = |books: &Vec<_>| books.iter().filter_map(|it| folios.get(it).copied()).collect();
    Ok(lists.iter().map(of).collect())
}
