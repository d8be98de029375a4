//! The book in which a copy numbers its commits: see [`Folio`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use skidline_league_client::{Folio, Reached};
use skidline_sync::Bytes;
use tokio::sync::{Mutex, MutexGuard};

use crate::database::{Database, Transaction, list};

/// A player who asks about more books than this is given a cover for them, which costs its batch a commit.
const FEW: usize = 4;

/// With its last folio, while that is known to have been committed.
#[derive(Clone, Default)]
pub struct Book(Arc<Mutex<Option<Folio>>>);

/// A folio that is yet to be committed. No other transaction turns the book meanwhile.
pub struct Turn<'a> {
    pub folio: Folio,
    last: MutexGuard<'a, Option<Folio>>,
}

impl Book {
    /// Writes the next folio. It goes on only from just where it was, or a database that had gone back would reach an old number anew.
    pub async fn turn(&self, transaction: &mut Transaction) -> Result<Turn<'_>> {
        let mut last = self.0.lock().await;
        if let Some(Folio { book, number }) = last.take() {
            let sql = "UPDATE books SET number = number + 1 WHERE book = $1 AND number = $2 RETURNING book, number";
            let parameters = [book.to_string().into(), number.into()];
            if let Some(folio) = transaction.select(sql, parameters).await?.pop() {
                return Ok(Turn { folio, last });
            }
        }
        let folio = Folio { book: skidline_net::fresh_life(), number: 1 };
        transaction.put(&[folio]).await?;
        Ok(Turn { folio, last })
    }
}

impl Turn<'_> {
    pub fn has_committed(mut self) -> Folio {
        *self.last.insert(self.folio)
    }
}

/// Answers each list of books. `own` is a book for covers alone, since a book has one writer.
pub async fn look_up(
    database: Database,
    lists: Vec<Vec<Bytes<8>>>,
    own: Book,
) -> Result<Vec<Reached>> {
    let books = [list(BTreeSet::from_iter(lists.iter().flatten()))];
    let sql = "SELECT * FROM books WHERE book IN LIST($1)";
    let (folios, cover): (Vec<Folio>, _) = if lists.iter().all(|it| it.len() <= FEW) {
        let mut connection = database.connect().await?;
        connection.vouch().await?;
        (connection.select(sql, books).await?, None)
    } else {
        let mut transaction = database.begin().await?;
        let folios = transaction.select(sql, books).await?;
        let cover = own.turn(&mut transaction).await?;
        transaction.commit().await?;
        (folios, Some(cover.has_committed()))
    };
    let folios = BTreeMap::from_iter(folios.into_iter().map(|it| (it.book, it)));
    let answer = |books: &Vec<_>| Reached {
        folios: books.iter().filter_map(|it| folios.get(it).copied()).collect(),
        cover: cover.filter(|_| books.len() > FEW),
    };
    Ok(lists.iter().map(answer).collect())
}
