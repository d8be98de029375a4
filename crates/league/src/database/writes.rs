//! Inserts into several tables, which PostgreSQL takes in one round trip.

use std::ops::DerefMut;

use anyhow::Result;
use serde_json::Value;
use sqlx::AnyConnection;

use super::{Connection, Table, overwrite, rows};

/// None of them may depend on another.
pub struct Writes {
    is_sqlite: bool,
    statements: Vec<(String, Vec<Value>)>,
}

impl Writes {
    /// As [`Connection::insert`].
    pub fn insert<T: Table>(mut self, rows: &[T], on_conflict: &str) -> Result<Writes> {
        if !rows.is_empty() {
            let before = self.statements.iter().map(|it| it.1.len()).sum();
            let (source, parameters) = rows::source(rows, self.is_sqlite, before)?;
            let (name, columns, key) = (T::NAME, rows::names::<T>(), T::KEY);
            let sql = format!(
                "INSERT INTO {name} ({columns}) {source} ON CONFLICT ({key}) DO {on_conflict}"
            );
            self.statements.push((sql, parameters));
        }
        Ok(self)
    }

    /// As [`Connection::put`].
    pub fn put<T: Table>(self, rows: &[T]) -> Result<Writes> {
        self.insert(rows, &overwrite(T::REST.iter().copied()))
    }
}

impl<C: DerefMut<Target = AnyConnection>> Connection<C> {
    pub fn writes(&self) -> Writes {
        Writes { is_sqlite: self.is_sqlite, statements: Vec::new() }
    }

    /// Use it in a transaction.
    pub async fn write_all(&mut self, Writes { statements, .. }: Writes) -> Result<()> {
        if self.is_sqlite || statements.len() < 2 {
            for (sql, parameters) in statements {
                self.run(&sql, parameters).await?;
            }
            return Ok(());
        }
        let parts = statements.iter().enumerate().map(|(at, it)| format!("w{at} AS ({})", it.0));
        let sql = format!("WITH {} SELECT", Vec::from_iter(parts).join(", "));
        self.run(&sql, statements.into_iter().flat_map(|it| it.1)).await
    }
}
